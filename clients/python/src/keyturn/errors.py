"""What can go wrong. Every error of this package is a `KeyturnError`."""


class KeyturnError(Exception):
    """The base of this package's errors."""


class Invalid(KeyturnError):
    """A value breaks a rule of the specification."""


class Fork(KeyturnError):
    """Two different blocks of one height are both proved. Nothing on this network can be trusted."""


class KeyFileError(KeyturnError):
    """A key file or wallet cannot be used."""


class NodeError(KeyturnError):
    """A node's refusal. It proves nothing: what was sent may still commit."""

    def __init__(self, code: str, message: str) -> None:
        # A task queue pickles an error by its arguments.
        super().__init__(code, message)
        self.code = code

    def __str__(self) -> str:
        return ": ".join(self.args)


class Timeout(KeyturnError):
    """No node gave a good answer in time. What was sent may still commit."""


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise Invalid(problem)
