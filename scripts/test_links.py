"""Holds every relative link in the repository's Markdown to a file, and its anchor to a heading."""

import os
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).parents[1]
FENCED_CODE = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
INLINE_CODE = re.compile(r"`[^`\n]*`")
LINK = re.compile(r"\]\(([^)\s]+)\)")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)


def pages(root: Path) -> Iterator[Path]:
    for folder, folders, files in os.walk(root):
        folders[:] = sorted(it for it in folders if it != "target" and not it.startswith("."))
        yield from (Path(folder, name) for name in sorted(files) if name.endswith(".md"))


def prose(page: Path) -> str:
    return FENCED_CODE.sub("", page.read_text())


def anchors(page: Path) -> set[str]:
    """The anchors that GitHub gives a page's headings. A repeated one gets `-1`, `-2` and so on."""
    titles = (LINK.sub("", title).lower() for title in HEADING.findall(prose(page)))
    counts = Counter(re.sub(r"[^\w\- ]", "", title).replace(" ", "-") for title in titles)
    return {f"{name}-{n}" if n else name for name, count in counts.items() for n in range(count)}


def broken_links(root: Path) -> Iterator[str]:
    for page in pages(root):
        for link in LINK.findall(INLINE_CODE.sub("", prose(page))):
            if re.match(r"[a-z]+:", link):
                continue
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                yield f"{page.relative_to(root)}: {link}"


def test_every_link_leads_to_a_file_and_a_heading() -> None:
    broken = list(broken_links(REPOSITORY))
    assert not broken, "these links lead nowhere:\n" + "\n".join(broken)


def test_a_missing_file_or_heading_is_found_and_code_is_left_alone(tmp_path: Path) -> None:
    (tmp_path / "a.md").write_text("# The `load` command, 1\n## Twice\n## Twice\n```\n# No\n```\n")
    (tmp_path / "b.md").write_text(
        "[a](a.md#the-load-command-1) [a](a.md#twice-1) [a](https://example.org) `[a](code)`\n"
        "[a](a.md#no) [`a`](c.md) [a](#twice)\n"
    )
    assert list(broken_links(tmp_path)) == ["b.md: a.md#no", "b.md: c.md", "b.md: #twice"]
