"""What can befall the files under `data/` of a node that is not running."""

import os
from pathlib import Path
from random import Random

from ..record import FRAME_HEAD_BYTES, PREAMBLE_BYTES

RECORD = "signing.record"


def damage(data: Path, random: Random) -> None:
    """Changes a byte in each file that a node is documented to do without."""
    after_genesis = sorted(data.glob("snapshots/*"))[1:]
    rebuilt = {*data.glob("index/*"), *data.rglob("*.cache")}
    for path in [data / RECORD, *after_genesis[-1:], *sorted(rebuilt)]:
        _change_a_byte(path, random)


def tear(data: Path, random: Random) -> None:
    """Ends the newest bodies and certificates with an unfinished write, and cuts the record anywhere."""
    for folder in ("bodies", "certificates"):
        for newest in sorted(data.glob(f"{folder}/*"))[-1:]:
            content = newest.read_bytes()
            newest.write_bytes(content + content[random.randint(0, len(content)) :])
    os.truncate(data / RECORD, random.randint(0, (data / RECORD).stat().st_size))


def damage_an_old_body(data: Path, random: Random) -> None:
    """Changes a byte of a finished epoch's bodies, or cuts off their last."""
    path = random.choice(sorted(data.glob("bodies/*"))[:-1])
    if random.random() < 0.5:
        _change_a_byte(path, random)
    else:
        os.truncate(path, path.stat().st_size - 1)


def damage_an_old_seal(data: Path, random: Random) -> None:
    """Changes a byte of the first epoch's headers or seal."""
    path = min(data.glob("sealed/*.sealed"))
    content = bytearray(path.read_bytes())
    content[PREAMBLE_BYTES + FRAME_HEAD_BYTES + random.randrange(256)] ^= 0xFF
    path.write_bytes(content)


def _change_a_byte(path: Path, random: Random) -> None:
    if content := bytearray(path.read_bytes()):
        content[random.randrange(len(content))] ^= 0xFF
        path.write_bytes(content)
