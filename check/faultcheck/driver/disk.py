"""An ext4 file system in a sparse image, which can lose power, fill up and fail."""

import errno
import fcntl
import os
import struct
from pathlib import Path

from ..program import Stuck, tool

# Twice what the largest run writes, since the load goes on while a busy machine audits.
IMAGE_BYTES = 4 << 30
LOOP_MAJOR = 7
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Disk:
    def __init__(self, home: Path) -> None:
        self._home = home
        self._image = home.with_suffix(".img")

    async def format(self) -> None:
        if self._home.is_mount():
            await self.remove()
        self._home.mkdir()
        self._image.touch()
        os.truncate(self._image, IMAGE_BYTES)
        await tool("mkfs.ext4", "-q", "-m", 0, "-E", "lazy_journal_init=1", self._image)
        await self._mount()

    async def remove(self) -> None:
        await tool("umount", self._home)
        self._home.rmdir()
        self._image.unlink()

    def shut_down(self) -> None:
        """From now on no write reaches the image, and the journal is not flushed first."""
        directory = os.open(self._home, os.O_RDONLY)
        try:
            # The request acts on whichever file system holds the path, the machine's own too.
            if not self._home.is_mount() or os.major(os.fstat(directory).st_dev) != LOOP_MAJOR:
                raise Stuck(f"{self._home} is not a mounted image")
            fcntl.ioctl(directory, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(directory)

    async def restart(self) -> int:
        """Returns by how many bytes files shrank, which leaves out lost writes in place."""
        before = self._file_sizes()
        await tool("umount", self._home)
        await self._mount()
        after = self._file_sizes()
        return sum(max(0, size - after.get(path, 0)) for path, size in before.items())

    async def flush(self) -> None:
        await tool("sync", "--file-system", self._home)

    async def _mount(self) -> None:
        await tool("mount", "-o", "loop,noinit_itable", self._image, self._home)

    def _file_sizes(self) -> dict[Path, int]:
        return {path: path.stat().st_size for path in self._home.rglob("*") if path.is_file()}


async def prove_power_loss(directory: Path) -> None:
    """Without this, a kernel that keeps unsynced writes would pass every run."""
    disk, path = Disk(directory), directory / "file"
    await disk.format()
    with path.open("wb", buffering=0) as file:
        file.write(b"synced")
        os.fsync(file.fileno())
        file.write(b", and not")
    disk.shut_down()
    await disk.restart()
    if (kept := path.read_bytes()) != b"synced":
        raise Stuck(f"a power loss should have left b'synced', and left {kept!r}")
    await disk.remove()


def fill(ballast: Path) -> None:
    """Takes all the free room of its file system, without writing to the image."""
    with ballast.open("ab") as file:
        step = IMAGE_BYTES
        while step >= 1024:
            try:
                os.posix_fallocate(file.fileno(), ballast.stat().st_size, step)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                step //= 2
