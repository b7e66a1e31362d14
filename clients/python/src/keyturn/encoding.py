"""The canonical encoding (Borsh), derived from the type annotations of dataclasses.

`tuple[T, ...]` is a list, `T | None` an option, and a union of dataclasses has its variants
in the order written. An option that is `Marked` takes no byte when it is absent. A dataclass with
a `TAG` starts with those bytes, and they alone tell it from the other type of a union.

A field that is `LATER` is left out of a value's early form. A class that has both forms chooses
between them by its own `to_bytes` and `read_from`.
"""

from binascii import unhexlify
from collections.abc import Callable
from dataclasses import dataclass, fields, is_dataclass
from enum import IntEnum
from functools import cache, reduce
from itertools import groupby
from operator import or_
from struct import Struct
from types import NoneType, UnionType
from typing import Annotated, Any, Self, TypeVar, Union, cast, get_args, get_origin, get_type_hints

from .errors import Invalid, require

T = TypeVar("T")

U8 = Annotated[int, 1]
U16 = Annotated[int, 2]
U32 = Annotated[int, 4]
U64 = Annotated[int, 8]
Hash = Annotated[bytes, 32]
ShortBytes = Annotated[bytes, "with a length of one byte"]

FORMAT_VERSION = 1
LATER = {"later": True}
"""The metadata of a field that protocol version 5 added. In the early form it has its default."""

_CUT_SHORT = "the encoding is cut short"
_NUMBER_LAYOUTS = {1: "B", 2: "H", 4: "I", 8: "Q"}


@dataclass(frozen=True)
class Marked:
    """Annotates a field that a later version added. It is there if these bytes stand in its place."""

    mark: bytes
    absent: object = None
    """The value that takes no bytes."""


class Decoder:
    __slots__ = ("at", "data")

    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    @property
    def left(self) -> int:
        return len(self.data) - self.at

    def take(self, count: int) -> bytes:
        start = self.at
        end = self.at = start + count
        if end > len(self.data):
            raise Invalid(_CUT_SHORT)
        return self.data[start:end]

    def read(self, kind: type[T], *, early: bool = False) -> T:
        return cast(T, _codec(cast(Any, kind), early).read(self))

    def is_at(self, mark: bytes, offset: int = 0) -> bool:
        return self.data.startswith(mark, self.at + offset)

    def skip(self, mark: bytes) -> bool:
        is_next = self.data.startswith(mark, self.at)
        self.at += len(mark) if is_next else 0
        return is_next

    def number(self, width: int) -> int:
        return int.from_bytes(self.take(width), "little")

    def sized(self) -> bytes:
        return self.take(self.number(4))

    def variant(self, count: int) -> int:
        try:
            index = self.data[self.at]
        except IndexError:
            raise Invalid(_CUT_SHORT) from None
        if index >= count:
            raise Invalid(f"the encoding has the unknown variant {index}")
        self.at += 1
        return index


class ShortText(str):
    """One that is encoded as `ShortBytes`."""

    __slots__ = ()

    def to_bytes(self) -> bytes:
        return encode(self.encode(), ShortBytes)

    @classmethod
    def read_from(cls, decoder: Decoder) -> Self:
        return cls(decoder.take(decoder.number(1)).decode("latin-1"))


@dataclass(frozen=True, slots=True)
class _Codec:
    write: Callable[[Any], bytes]
    read: Callable[[Decoder], Any]
    layout: str = ""
    """Its format for `struct`, if it has one. Neighbours of that kind are read in one step."""


def encode(value: object, kind: object = None, *, early: bool = False) -> bytes:
    """Encodes a dataclass, or any value whose annotation is `kind`."""
    return _codec(kind or type(value), early).write(value)


def decode(kind: type[T], data: bytes) -> T:
    """Decodes exactly `data`, or raises `Invalid`."""
    reader = Decoder(data)
    value = _codec(cast(Any, kind)).read(reader)
    require(reader.left == 0, "the encoding has trailing bytes")
    return cast(T, value)


def decode_frames(kind: type[T], data: bytes) -> list[T]:
    """Decodes items that each follow their length, as a node's archive routes send them."""
    reader = Decoder(data)
    items = []
    while reader.left:
        items.append(decode(kind, reader.sized()))
    return items


def from_hex(text: object) -> bytes:
    try:
        return unhexlify(cast(str, text))
    except (TypeError, ValueError):
        raise Invalid(f"{text!r:.40} is not hex") from None


@cache
def _codec(kind: Any, early: bool = False) -> _Codec:
    origin, arguments = get_origin(kind), get_args(kind)
    if kind == ShortBytes:
        return _Codec(lambda it: len(it).to_bytes() + it, lambda it: it.take(it.number(1)))
    if origin is Annotated and isinstance(marked := arguments[1], Marked):
        present = [it for it in get_args(arguments[0]) if it is not NoneType]
        return _marked(
            marked, _codec(reduce(or_, present) if marked.absent is None else arguments[0])
        )
    if origin is Annotated:
        return _number(arguments[1]) if arguments[0] is int else _array(arguments[1])
    if origin is tuple:
        return _list(_codec(arguments[0], early))
    if origin in (Union, UnionType):
        if NoneType in arguments:
            return _option(_codec(arguments[0]))
        return _plain_or_tagged(*arguments) if _tag(arguments[-1]) else _variants(arguments, early)
    if kind is bytes:
        return _Codec(_sized, Decoder.sized)
    if kind is str:
        return _Codec(_write_text, _read_text)
    if kind is bool:
        return _Codec(lambda value: bytes([value]), lambda reader: reader.variant(2) == 1)
    if hasattr(kind, "read_from") and not (early and is_dataclass(kind)):
        return _Codec(kind.to_bytes, kind.read_from)
    return _enumeration(kind) if issubclass(kind, IntEnum) else _record(kind, early)


def _number(width: int) -> _Codec:
    limit = 256**width

    def write(value: int) -> bytes:
        if type(value) is not int or not 0 <= value < limit:
            raise Invalid(f"{value!r} is not a whole number from 0 to 2^{8 * width} - 1")
        return value.to_bytes(width, "little")

    return _Codec(write, lambda reader: reader.number(width), _NUMBER_LAYOUTS[width])


def _array(length: int) -> _Codec:
    def write(value: bytes) -> bytes:
        if not isinstance(value, bytes) or len(value) != length:
            raise Invalid(f"{value!r:.80} is not {length} bytes")
        return value

    return _Codec(write, lambda reader: reader.take(length), f"{length}s")


_write_length = _number(4).write


def _sized(value: bytes) -> bytes:
    return _write_length(len(value)) + value


def _write_text(value: str) -> bytes:
    try:
        return _sized(value.encode())
    except (AttributeError, UnicodeError):
        raise Invalid(f"{value!r:.80} is not Unicode text") from None


def _read_text(reader: Decoder) -> str:
    try:
        return reader.sized().decode()
    except UnicodeError:
        raise Invalid("a string is not UTF-8") from None


def _list(item: _Codec) -> _Codec:
    layout = Struct(f"<{item.layout}")

    def read(reader: Decoder) -> tuple[Any, ...]:
        count = reader.number(4)
        if item.layout:
            return tuple([it for (it,) in layout.iter_unpack(reader.take(count * layout.size))])
        # Every item takes at least a byte, so a false count ends with the input.
        return tuple([item.read(reader) for _ in range(count)])

    return _Codec(lambda items: _write_length(len(items)) + b"".join(map(item.write, items)), read)


def _option(inner: _Codec) -> _Codec:
    return _Codec(
        lambda value: b"\0" if value is None else b"\1" + inner.write(value),
        lambda reader: inner.read(reader) if reader.variant(2) else None,
    )


def _marked(marked: Marked, inner: _Codec) -> _Codec:
    mark, absent = marked.mark, marked.absent

    def read(reader: Decoder) -> object:
        if not reader.skip(mark):
            return absent
        value = inner.read(reader)
        require(value != absent, "the encoding marks a field that is empty")
        return value

    return _Codec(lambda value: b"" if value == absent else mark + inner.write(value), read)


def _variants(kinds: tuple[type, ...], early: bool) -> _Codec:
    codecs = [_codec(kind, early) for kind in kinds]

    def write(value: object) -> bytes:
        index = kinds.index(type(value))
        return index.to_bytes() + codecs[index].write(value)

    return _Codec(write, lambda reader: codecs[reader.variant(len(kinds))].read(reader))


def _tag(kind: type) -> bytes:
    return getattr(kind, "TAG", b"")


def _plain_or_tagged(plain: type, tagged: type) -> _Codec:
    first, second = _codec(plain), _codec(tagged)
    return _Codec(
        lambda value: (second if isinstance(value, tagged) else first).write(value),
        lambda reader: (second if reader.is_at(_tag(tagged)) else first).read(reader),
    )


def _enumeration(kind: type[IntEnum]) -> _Codec:
    members = list(kind)
    return _Codec(
        lambda value: bytes([value]), lambda reader: members[reader.variant(len(members))]
    )


def _record(kind: Any, early: bool) -> _Codec:
    hints, tag = get_type_hints(kind, include_extras=True), _tag(kind)
    names = [it.name for it in fields(kind) if not (early and "later" in it.metadata)]
    parts = [_codec(hints[name], early) for name in names]
    writers = [(name, part.write) for name, part in zip(names, parts, strict=True)]
    steps: list[Struct | Callable[[Decoder], Any]] = []
    for is_plain, run in groupby(parts, lambda part: bool(part.layout)):
        if is_plain:
            steps.append(Struct("<" + "".join(part.layout for part in run)))
        else:
            steps += (part.read for part in run)
    check = getattr(kind, "__post_init__", None)

    def write(value: object) -> bytes:
        encoded = tag
        for name, write_part in writers:
            encoded += write_part(getattr(value, name))
        return encoded

    def read(reader: Decoder) -> object:
        if tag and not reader.skip(tag):
            raise Invalid("the encoding lacks its tag")
        values: list[Any] = []
        for step in steps:
            if isinstance(step, Struct):
                values += step.unpack(reader.take(step.size))
            else:
                values.append(step(reader))
        # A frozen dataclass's own constructor would take longer than all of the above.
        value = object.__new__(kind)
        value.__dict__.update(zip(names, values, strict=False))
        if check:
            check(value)
        return value

    return _Codec(write, read)
