"""`account follow` drops the line that release 0.4.1 had kept for its reader, if one follows the changelog's advice.

Promise: docs/integrating.md, "Follow incoming payments": "after a crash no payment is missed". CHANGELOG.md: `account follow`
into a pipe now needs `--after`, so "give the `cursor` of the last line that you have booked, or use `--out FILE`".
"Every release opens all that an earlier one stored."

Steps: with 0.4.1, follow an account into a pipe. The reader takes one payment's line, and both programs are stopped for the
upgrade before it has booked that. Release 0.4.1 keeps such lines in its cursor file as `in_doubt`, and prints them again at
its next start. Start this release with the same cursor file and `--out`.

Expected: the file has that payment. Or the command refuses the cursor, and says that lines are in doubt.
Seen: it exits with 0, and the payment is in no output. The cursor is written anew without the line. For a socket, 0.4.1 keeps
up to 320 KiB of such lines.

--control starts release 0.4.1 again into a pipe, as its user did before the upgrade.
"""

import subprocess

from rolling import CONTROL, NEW, OLD, Setup, main


def story(net):
    net.init(1, "--block-ms", 100, "--epoch-blocks", 10)
    net.up()
    bank = net.bank("bank")
    follow = ["account", "follow", "bank", "--cursor", "bank.cursor", *map(str, net.network)]
    first = subprocess.Popen(
        [OLD, *follow], cwd=net.dir, env=net.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    net.procs["follow"] = first
    first.stdout.readline()
    paid = net.must(
        "transfer",
        "--from",
        "test:1",
        "--to",
        bank,
        "--amount",
        700,
        "--reference",
        "ORDER-77",
        *net.network,
    )
    if paid["id"].encode() not in first.stdout.readline():
        raise Setup("the reader has not got the line")
    net.until("the line is noted", lambda: paid["id"] in (net.dir / "bank.cursor").read_text())
    net.stop("follow")

    net.roll(NEW)
    command = (
        [OLD, *follow, "--once"] if CONTROL else [NEW, *follow, "--once", "--out", "incoming.jsonl"]
    )
    second = subprocess.run(
        command, cwd=net.dir, env=net.env, capture_output=True, text=True, timeout=60, check=False
    )
    lines = second.stdout + "".join(it.read_text() for it in net.dir.glob("incoming.jsonl"))
    print("exit status", second.returncode, second.stderr.strip(), second.stdout.strip()[:100])
    if second.returncode == 0 and paid["id"] not in lines:
        return "the payment that the reader had not booked is in no output"


main(story)
