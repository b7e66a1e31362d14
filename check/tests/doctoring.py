"""A copy of a record's calls and books, for a test to change."""

import re
from dataclasses import replace

from faultcheck.judge.books import Books, name_of
from faultcheck.judge.verdicts import apply


def registrar(cases):
    """A decorator that adds a doctor to `cases`, with the rule that it breaks and that rule's words."""

    def breaks(rule, words):
        def register(doctor):
            cases.append((rule, words, doctor))
            return doctor

        return register

    return breaks


def violations(facts, rule, doctor):
    doctor(copy := Copy(facts))
    true, facts.books = facts.books, Books(copy.entries, copy.calls)
    try:
        return apply(rule, facts).violations
    finally:
        facts.books = true


class Copy:
    """The record's calls and its banks' entries, for a test to change."""

    def __init__(self, facts):
        self.books = facts.books
        self.calls = list(facts.record.calls)
        self.entries = {account: list(own) for account, own in facts.books.entries.items()}

    def last(self, route, choice=lambda _: True, status=200):
        fit = (it for it in reversed(self.calls) if (it.route, it.status) == (route, status))
        return next(filter(choice, fit))

    def change(self, call, **fields):
        self.calls[self.calls.index(call)] = replace(call, **fields)

    def answer(self, call, **fields):
        self.change(call, answer=call.answer | fields)

    def drop(self, choice):
        self.calls = [it for it in self.calls if not choice(it)]

    def rewrite(self, route, pattern, replacement):
        call = self.last(route, lambda it: re.search(pattern, it.answer))
        self.change(call, answer=re.sub(pattern, replacement, call.answer, count=1))

    def settled(self):
        """A plain payment's call, and its entry."""
        call = self.last(
            "pay", lambda it: it.answer["outcome"] == "settled" and "hold" not in it.args["body"]
        )
        return call, self.books.outcome(name_of(call, call.args["body"]["reference"]))
