"""Counts a rule's cases and collects its violations."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from keyturn.errors import Invalid

SHOWN_VIOLATIONS = 5
MISSHAPEN = (KeyError, IndexError, TypeError, ValueError, AttributeError)


@dataclass
class Tally:
    title: str
    cases: int = 0
    violations: list[str] = field(default_factory=list)
    note: str = ""
    applies: bool = True
    """False if the run was not set up for this rule, which then needs no case."""

    @contextmanager
    def case(self, subject: object) -> Iterator[None]:
        """An answer of the wrong shape is a violation too."""
        self.cases += 1
        try:
            yield
        except Invalid as error:
            self.violations.append(f"{subject}: {error}")
        except MISSHAPEN as error:
            self.violations.append(f"{subject}: missing or misshapen: {error!r}")

    def __str__(self) -> str:
        unseen = "NO CASE" if self.applies else "not run"
        word = "VIOLATED" if self.violations else "held" if self.cases else unseen
        failed = f", {len(self.violations)} failed" if self.violations else ""
        line = f"{word:9}{self.title} ({self.cases} cases{failed}{self.note and '; '}{self.note})"
        return "\n           ".join([line, *self.violations[:SHOWN_VIOLATIONS]])
