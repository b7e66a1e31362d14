"""The actions of protocol version 7: messages, their answers, the register and the lock."""

import re
from dataclasses import dataclass
from typing import Self

from .clearing import End
from .encoding import U8, U64, Decoder, Hash, ShortText, encode
from .errors import require
from .hashing import digest

MAX_MESSAGE_KEY_BYTES = 2048
_BIC = "[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{5}"
_MEMBER_ID = "[!-9;-`{-~]{1,35}:[!-`{-~]{1,35}"


class Agent(ShortText):
    """A BIC of eleven letters, or `SYSTEM:ID`, in capitals."""

    __slots__ = ()

    def __new__(cls, text: str) -> Self:
        is_agent = isinstance(text, str) and re.fullmatch(f"{_BIC}|{_MEMBER_ID}", text) is not None
        require(is_agent, f"{text!r:.80} is neither a BIC of eleven letters nor SYSTEM:ID")
        return super().__new__(cls, text)


class ReasonCode(str):
    """Why a hold was declined, such as `AC04`. It may be empty."""

    __slots__ = ()

    def __new__(cls, text: str) -> Self:
        is_code = isinstance(text, str) and re.fullmatch("[A-Z0-9]{0,4}", text) is not None
        require(is_code, f"{text!r:.40} is not up to four capitals and digits")
        return super().__new__(cls, text)

    def to_bytes(self) -> bytes:
        return self.encode().ljust(4, b"\0")

    @classmethod
    def read_from(cls, decoder: Decoder) -> Self:
        return cls(decoder.take(4).rstrip(b"\0").decode("latin-1"))


@dataclass(frozen=True)
class MessageKey:
    scheme: U8
    key: bytes

    def __post_init__(self) -> None:
        require(1 <= len(self.key) <= MAX_MESSAGE_KEY_BYTES, "a message key has 1 to 2,048 bytes")

    @property
    def fingerprint(self) -> bytes:
        return digest("message-key", encode(self))


@dataclass(frozen=True)
class ToPay:
    amount: U64


@dataclass(frozen=True)
class ToHold:
    amount: U64


@dataclass(frozen=True)
class ToTell: ...


@dataclass(frozen=True)
class Message:
    """Commits to a sealed message, whose ciphertext is in an envelope of its block."""

    receiver: Hash
    commitment: Hash
    purpose: ToPay | ToHold | ToTell


@dataclass(frozen=True)
class Accepted: ...


@dataclass(frozen=True)
class Declined:
    code: ReasonCode


@dataclass(frozen=True)
class Answer(End):
    """The specification's `End`, which uses none of its sender's own references."""

    verdict: Accepted | Declined


@dataclass(frozen=True)
class Committed:
    """The annex of a message's entries."""

    commitment: Hash


@dataclass(frozen=True)
class AddAgent:
    agent: Agent
    account: Hash
    may_move: bool


@dataclass(frozen=True)
class RemoveAgent:
    agent: Agent


@dataclass(frozen=True)
class ForgetAgent:
    agent: Agent


@dataclass(frozen=True)
class StartRegister: ...


@dataclass(frozen=True)
class Amend:
    amendment: AddAgent | RemoveAgent | ForgetAgent | StartRegister


@dataclass(frozen=True)
class Publish:
    secret: Hash
    key: MessageKey
    replaces: Hash | None


@dataclass(frozen=True)
class Lock:
    account: Hash
    locked: bool


@dataclass(frozen=True)
class Capsule:
    key: Hash
    """The fingerprint of the message key to which one receiver's messages are sealed."""
    encapsulation: bytes
