"""Holds a record against the rules of PROMISES.md."""
