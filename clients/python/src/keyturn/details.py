"""What a payment may carry from protocol version 5: a memo, and the time of its creation."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Self

from .encoding import U64, ShortBytes
from .errors import Invalid, require

MAX_MEMO_BYTES = 140
MILLISECOND = timedelta(milliseconds=1)
START_OF_1970 = datetime(1970, 1, 1, tzinfo=UTC)


@dataclass(frozen=True)
class Details:
    created_ms: U64 | None = None
    """With the reference, it names a payment of a dated account."""
    memo: ShortBytes = b""

    def __post_init__(self) -> None:
        require(len(self.memo) <= MAX_MEMO_BYTES, f"a memo has at most {MAX_MEMO_BYTES} bytes")

    @property
    def created_text(self) -> str:
        if self.created_ms is None:
            return "none"
        try:
            return (START_OF_1970 + self.created_ms * MILLISECOND).isoformat("T", "milliseconds")
        except OverflowError:
            return f"{self.created_ms} ms after 1970"

    @classmethod
    def of(cls, memo: str | bytes = b"", created: datetime | None = None) -> Self:
        """Text becomes UTF-8, and the time loses what is finer than a millisecond."""
        require(isinstance(memo, str | bytes), f"the memo {memo!r:.40} is neither text nor bytes")
        try:
            data = memo.encode() if isinstance(memo, str) else memo
        except UnicodeError:
            raise Invalid(f"the memo {memo!r:.40} is not Unicode text") from None
        if created is None:
            return cls(None, data)
        require(isinstance(created, datetime), f"created is {created!r:.40}, and no datetime")
        created_ms = since_1970(created) // MILLISECOND
        require(created_ms > 0, f"created is {created}, which is not after 1970")
        return cls(created_ms, data)

    def __bool__(self) -> bool:
        return self.created_ms is not None or self.memo != b""


NO_DETAILS = Details()


def since_1970(moment: datetime) -> timedelta:
    require(moment.utcoffset() is not None, f"{moment} has no time zone")
    return moment - START_OF_1970
