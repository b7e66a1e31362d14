"""Once an operator has freed room, both disk alerts are blind for a day, however fast the disk fills again.

Promise: runbook.md, KeyturnDiskNearlyFull: "At the last day's rate, the disk is full within a day. ... A node stops when its disk
is full." It is the only `page` about room.

Steps: a node's home is on a small file system that is nearly full of another program's files. The operator deletes those, as it
would after that alert. The other program goes on writing, and Prometheus watches the node with the files of deploy/.

Expected: an alert about the disk is pending before the disk is full again.
Seen: the disk goes from 10% to 90% full in a minute. All that time `keyturn_disk_left_seconds` is +Inf, and no alert is pending.

--control: the disk is nearly empty at the node's start, and fills in the same way.
It needs `unshare`, with which it mounts a tmpfs in its temporary folder, for itself alone.
"""

import os
import shutil
import subprocess
import sys
import time

from ceremony import BASE, CONTROL, Setup, main

MB = 1 << 20


def story(net):
    home = net.home(0)
    home.mkdir()
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", home], check=False
    ).returncode:
        raise Setup("cannot mount a tmpfs")
    try:
        net.found(1, block_ms=500)
        logs = home / "logs-of-another-program"
        logs.write_bytes(bytes(0 if CONTROL else 185 * MB))
        net.up()
        net.prometheus(nodes=[BASE + 2])
        logs.write_bytes(b"")
        time.sleep(16)
        while shutil.disk_usage(home).used < 180 * MB:
            with open(logs, "ab") as file:
                file.write(bytes(3 * MB))
            time.sleep(1)
            found = net.http(BASE + 199, "/api/v1/alerts")[1]["data"]["alerts"]
            if any(
                "Disk" in (it := each["labels"])["alertname"] and it["severity"] == "page"
                for each in found
            ):
                return None
        metrics = net.http(BASE + 2, "/metrics")[1].decode().splitlines()
        left = next(it for it in metrics if it.startswith("keyturn_disk_left_seconds"))
        return f"the disk is seven seconds from full, no page is pending, and the node says {left}"
    finally:
        net.kill(*list(net.procs))
        subprocess.run(["umount", home], check=False)


if not os.environ.get("IN_NAMESPACE"):
    if subprocess.run(["unshare", "-rm", "true"], check=False).returncode:
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"}
    )
main(story)
