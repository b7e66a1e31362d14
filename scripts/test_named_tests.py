"""Holds each test or function that the docs name to one in the sources."""

import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[1]
# A test's name is a sentence, so it has more words than a setting or a field.
NAMED = re.compile(r"`([a-z0-9]+(?:_[a-z0-9]+){3,})`")
DEFINED = re.compile(r"\bfn ([a-z0-9_]+)\(")


def test_every_test_that_the_guarantees_name_exists() -> None:
    sources = (REPOSITORY / "crates").rglob("*.rs")
    defined = {name for source in sources for name in DEFINED.findall(source.read_text())}
    named = set(NAMED.findall((REPOSITORY / "docs/guarantees.md").read_text()))
    assert len(named) > 100
    assert sorted(named - defined) == []


def test_every_function_on_a_payments_way_is_in_its_linked_file() -> None:
    page = REPOSITORY / "docs/one-payment.md"
    links = re.findall(r"\[`(?:\w+::)?(\w+)`\]\((\S+?\.rs)\)", page.read_text())
    assert len(links) > 20
    for name, path in links:
        assert re.search(rf"\bfn {name}\b", (page.parent / path).read_text()), f"{name} in {path}"
