"""Writes one folder of golden cases with its manifest."""

import json
from pathlib import Path


class Folder:
    def __init__(self, directory: Path) -> None:
        """The directory must be new, since released cases never change."""
        directory.mkdir(parents=True)
        self.directory = directory
        self._cases: list[dict[str, object]] = []

    def write(self, name: str, data: bytes) -> str:
        with (self.directory / name).open("xb") as file:
            file.write(data)
        return name

    def case(
        self, name: str, kind: str, data: bytes, problem: str | None = None, **given: object
    ) -> str:
        """Adds a case that is valid unless it has a `problem`, and returns its file's name."""
        file = self.write(f"{name}.{'json' if kind == 'genesis' else kind}", data)
        verdict = {"valid": True} if problem is None else {"valid": False, "problem": problem}
        self._cases.append({"file": file, "kind": kind, **verdict, **given})
        return file

    def finish(self) -> None:
        lines = ",\n".join(json.dumps(case) for case in self._cases)
        self.write("manifest.json", f'{{"format": 1, "cases": [\n{lines}\n]}}\n'.encode())
