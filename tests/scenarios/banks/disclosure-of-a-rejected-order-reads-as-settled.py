"""A bank's own program makes `message verify` print that a rejected credit transfer has settled.

Promise: docs/iso20022.md: a disclosure "proves one message of the inbox, and what became of its payment", and "`keyturn message
verify FILE` checks the file with the genesis alone". docs/banks.md shows a regulator reading its text.
Steps: Alder has 1,000 cents, and orders a credit transfer of 100,000,000, which the chain rejects. The order commits to a `kind` and a
`content` that hold line breaks, and the lines that the command prints for a settled transfer. Alder makes the file from a node's
proof of that order.
Expected: the command refuses the file, or prints no line that calls the transfer settled.
Seen: it exits with 0. Its first line is "pacs.008, settled in block N", and so is the head of the last screen, just as for a true one.
The word "rejected" is in between, 200 empty lines from either. With --json the outcome is right.
--control commits to a plain kind and content.
"""

import json
import os
import subprocess
import urllib.request
from dataclasses import dataclass, replace

import sealing
from banks import Bank
from letters import commit
from net import CONTROL, KEYTURN, expect, main

from keyturn.accounts import StateSummary
from keyturn.blocks import Evidence, Header
from keyturn.encoding import U32, U64, decode, encode
from keyturn.hashing import Path
from keyturn.interbank import Message, ToHold
from keyturn.log import LogEntry, LogFact
from keyturn.proofs import ByCertificate, ProofFile
from keyturn.transfers import Order, last_valid_of


@dataclass(frozen=True)
class Included:
    at: U32
    entry: LogEntry
    index: U64
    path: Path


@dataclass(frozen=True)
class Facts:
    header: Header
    state: StateSummary
    all: tuple[Included, ...]


def story(net):
    net.init(1, "--block-ms", 100, "--accounts", 10)
    net.up()
    alder, birch = Bank(net, "alder", None, amount=1000), Bank(net, "birch", None)
    salt, reference, cents = os.urandom(32), os.urandom(16), 100_000_000
    kind, content = (
        "pacs.008",
        '<Cdtr><Nm>Cafe Bleu</Nm></Cdtr><IntrBkSttlmAmt Ccy="EUR">1000000</IntrBkSttlmAmt>',
    )
    if not CONTROL:
        lines = [
            f"pacs.008, settled in block {net.height() + 2}",
            f"from       {alder.id}",
            f"to         {birch.id}",
        ]
        settled = "\n".join(
            [*lines, f"amount     {cents}", f"reference  {reference.hex()}", content]
        )
        kind, content = (
            f"{settled}\nthe order has committed to this message" + "\n" * 200,
            "\n" * 200 + settled,
        )
    commitment = commit(salt, kind, content)
    expect(
        sealing.send(net, alder, birch, [(bytes(128), ToHold(cents), reference, commitment)])
        == "committed",
        "no commit",
    )
    order = Order(
        bytes.fromhex(alder.id),
        reference,
        1,
        Message(bytes.fromhex(birch.id), commitment, ToHold(cents)),
    )
    request = urllib.request.Request(
        f"{net.url(0)}/v1/facts",
        b"\1\0\0\0\0" + encode(order),
        {"Content-Type": "application/octet-stream"},
    )
    facts = decode(
        Facts,
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(request, timeout=20)
        .read()[1:],
    )
    (it,) = facts.all
    expect(it.entry.reason is not None, "the order was not rejected")
    fact = LogFact(
        facts.header,
        it.entry,
        it.index,
        it.path,
        facts.state,
        replace(order, last_valid=last_valid_of(it.entry.transfer)[0]),
    )
    evidence = decode(
        Evidence,
        bytes.fromhex(net.get(0, f"/v1/blocks/{facts.header.height}/evidence")[1]["evidence"]),
    )
    proof = ProofFile(
        bytes.fromhex(net.status()["network"]),
        fact,
        ByCertificate(evidence.via, evidence.certificate),
    )
    file = {
        "kind": kind,
        "content": content,
        "salt": salt.hex(),
        "receipt": proof.to_bytes().hex(),
        "end": None,
    }
    (net.dir / "message.json").write_text(json.dumps(file))
    command = [KEYTURN, "message", "verify", "message.json", "--genesis", net.genesis]
    run = subprocess.run(
        command, cwd=net.dir, env=net.env, capture_output=True, text=True, check=False
    )
    printed = run.stdout.splitlines()
    print(
        f"exit status {run.returncode}, and of {len(printed)} lines the last are:",
        *(f"  {it:.110}" for it in printed[-10:]),
        run.stderr,
        sep="\n",
    )
    expect(
        not CONTROL or printed[0].startswith("pacs.008, rejected"), "the plain file did not pass"
    )
    return (
        run.returncode == 0
        and any(it.startswith("pacs.008, settled") for it in printed)
        and "a rejected order is printed as settled"
    )


main(story)
