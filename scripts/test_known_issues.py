"""Holds the known issues to the tests that are expected to fail."""

import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[1]
PAGE = (REPOSITORY / "docs/known-issues.md").read_text()
CELLS = re.findall(r"^\|.*\|(.*)\|$", PAGE, re.MULTILINE)
NAMED = {name for cell in CELLS for name in re.findall(r"`(.*?)`", cell)}


def test_the_page_names_exactly_the_tests_that_are_expected_to_fail():
    sources = [*REPOSITORY.glob("crates/**/*.rs"), *REPOSITORY.glob("clients/*/tests/*.py")]
    sources += REPOSITORY.glob("check/tests/*.py")
    pattern = re.compile(r"\b(?:fn |def test_)known_limit_(\w+)\(")
    defined = {name for source in sources for name in pattern.findall(source.read_text())}
    defined |= {it.stem for it in REPOSITORY.glob("tests/scenarios/*/*-*.py")}
    defined -= set((REPOSITORY / "tests/scenarios/fixed.txt").read_text().split())
    assert defined == NAMED
