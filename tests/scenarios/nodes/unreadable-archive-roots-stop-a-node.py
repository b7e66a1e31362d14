"""One bad sector in `data/archive.roots`, which is only a cache, stops a node at every start. Its error names no file.

Promise: history.md: a node "rebuilds damaged indexes", and one that stops "names a file". runbook.md: "A node goes on
voting whatever happens to its archive". known-issues.md lists the files whose bad sector stops a start, and not this one.

Steps: a validator with an archive is stopped. Each read of the first page of `data/archive.roots` then gives EIO,
through a preloaded library. The node is started twice.

Expected: it votes, as it does if that file has a flipped bit or is gone.
Seen: "error: cannot open the archive's roots: Input/output error (os error 5)", at each start.

--control flips a bit of the file in place of failing its reads.
"""

import shutil
import subprocess

from histories import flip_a_bit
from net import CONTROL, Setup, main

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static int is_bad(int file, off64_t at) {
    struct stat it;
    return at < 4096 && !fstat(file, &it) && S_ISREG(it.st_mode) && it.st_ino == strtoull(getenv("BAD_INODE"), 0, 10);
}
ssize_t pread64(int file, void *bytes, size_t count, off64_t at) {
    if (is_bad(file, at)) return errno = EIO, -1;
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(file, bytes, count, at);
}
ssize_t read(int file, void *bytes, size_t count) {
    if (is_bad(file, 0) && is_bad(file, lseek(file, 0, SEEK_CUR))) return errno = EIO, -1;
    return ((ssize_t (*)(int, void *, size_t))dlsym(RTLD_NEXT, "read"))(file, bytes, count);
}
"""


def story(net):
    if not shutil.which("cc"):
        raise Setup("a C compiler is not installed")
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", net.dir / "bad.so", "-ldl"],
        input=SOURCE.encode(),
        check=True,
    )
    net.init(
        1,
        "--block-ms",
        100,
        "--epoch-blocks",
        10,
        "--accounts",
        100,
        "--archive",
        net.dir / "archive",
    )
    net.up()
    net.until("some epochs are archived", lambda: (net.status(0).get("archived") or 0) > 20)
    net.kill(0)
    roots = net.home(0) / "data/archive.roots"
    # While it is open, no new file gets its inode.
    with open(roots):
        if CONTROL:
            flip_a_bit(roots)
        else:
            net.env |= {
                "LD_PRELOAD": str(net.dir / "bad.so"),
                "BAD_INODE": str(roots.stat().st_ino),
            }
        for _ in range(2):
            net.start(0)
            net.until(
                "it votes or ends",
                lambda: net.status(0).get("voting") or net.procs[0].poll() is not None,
            )
            if net.procs[0].poll() is None:
                return None
    return (net.dir / "log0").read_text().splitlines()[-1]


main(story)
