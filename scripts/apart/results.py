"""What machines leave behind: folders of text files, or one small archive of them."""

import io
import json
import re
import tarfile
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path, PurePosixPath
from typing import Any

from .plan import PLAN_FILE, Plan, RunError

ERRORS = "errors.txt"
SUFFIX = ".tar.xz"
MAX_ARCHIVE_BYTES = 400_000
# A node's line for one block: when it was logged, its height, and its steps.
TIMELINE = re.compile(r"(?m)^(\S+) DEBUG height=(\d+) (.*)$")

# Each file's text, by its name.
Folder = dict[str, str]


@dataclass(frozen=True)
class Run:
    plan: Plan
    # Of all machines.
    folders: list[Folder]

    def every(self, name: str) -> list[Any]:
        return [json.loads(each[name]) for each in self.folders if each.get(name)]

    def having(self, name: str) -> list[Folder]:
        return [each for each in self.folders if name in each and "machine.json" in each]

    @cached_property
    def verdict(self) -> dict[str, Any]:
        """It is empty if the judge did not get to one."""
        return next(filter(None, map(verdict_in, self.folders)), {})


def verdict_in(folder: Folder) -> dict[str, Any]:
    said = json.loads(folder.get("verdict.json") or "{}")
    return said if "audit" in said else {}


def read_folders(root: Path) -> dict[str, Folder]:
    folders: dict[str, Folder] = defaultdict(dict)
    for file in root.rglob("*"):
        if file.is_file() and not file.name.endswith(SUFFIX):
            place = "/".join(file.relative_to(root).parts[:-1])
            folders[place][file.name] = file.read_text(errors="replace")
    return folders


def write_archive(folders: dict[str, Folder], directory: Path, name: str, host: str) -> None:
    """Logs are thinned until it is small enough."""
    for lines, every in ((4000, 1), (400, 1), (40, 1), (40, 3), (40, 11), (40, 101)):
        packed = io.BytesIO()
        with tarfile.open(fileobj=packed, mode="w:xz") as archive:
            for place, folder in folders.items():
                for file, text in folder.items():
                    data = (thinned(text, lines, every) if file.endswith(".log") else text).encode()
                    member = tarfile.TarInfo(str(PurePosixPath(place, file)))
                    member.size = len(data)
                    archive.addfile(member, io.BytesIO(data))
        if packed.tell() < MAX_ARCHIVE_BYTES:
            break
    directory.mkdir(parents=True, exist_ok=True)
    (directory / f"{name}@{host}{SUFFIX}").write_bytes(packed.getvalue())


def thinned(log: str, most: int, every: int) -> str:
    """Keeps the timeline of one height in `every`, and the first and last of the `most` other lines."""
    lines = log.splitlines(keepends=True)
    heights = [int(found[2]) if (found := TIMELINE.match(line)) else None for line in lines]
    others = [place for place, height in enumerate(heights) if height is None]
    dropped = others[most // 2 : -most // 2]
    for place in dropped:
        lines[place] = f"[{len(dropped)} lines are left out]\n" if place == dropped[0] else ""
    return "".join(line for line, at in zip(lines, heights, strict=True) if (at or 0) % every == 0)


def read_runs(root: Path, directory: Path, names: list[str]) -> dict[str, Run]:
    """The runs below `root`, by name. Folders that are in no archive are of the run in `directory`."""
    found: dict[str, list[Folder]] = defaultdict(list)
    # A later copy of a machine's results may hold the same archive again.
    for file in {file.name: file for file in sorted(root.rglob(f"*@*{SUFFIX}"))}.values():
        name = file.name.rpartition("@")[0]
        if not names or name in names:
            found[name] += read_archive(file)
    if not found and not names:
        found[directory.name] = list(read_folders(root).values())
    runs = {}
    for name in names or sorted(found):
        plans = [folder[PLAN_FILE] for folder in found[name] if PLAN_FILE in folder]
        if len(plans) > 1 or not found[name]:
            raise RunError(f"{root} must hold the results of one judge of {name}")
        runs[name] = Run(Plan.parse(plans[0]) if plans else Plan.read(directory), found[name])
    return runs


def read_archive(file: Path) -> list[Folder]:
    folders: dict[PurePosixPath, Folder] = defaultdict(dict)
    with tarfile.open(file) as archive:
        for member in archive:
            if contents := archive.extractfile(member):
                path = PurePosixPath(member.name)
                folders[path.parent][path.name] = contents.read().decode()
    return list(folders.values())
