"""`terms check` says `ready` while the issuer has locked a payer, and the attempt is then rejected.

Promise: docs/clearing.md, the states of terms: `ready` means that "an attempt would settle now", and `blocked` that
  "a party is suspended, or the settler is frozen or lacks money". clients/python/README.md: `check_terms` returns the
  state "as `keyturn terms check` does", and "`client.account(id).frozen` is a node's word that it is frozen".
  docs/specification/register.md: "An account is frozen also if it was locked before this block", and "no hold that it
  has made can be accepted".
Steps: a payer holds its leg of two sets of terms, each with its own settler. The issuer locks the second settler, and
  all clients check those terms. It then locks the payer, all clients check the first terms, and their settler tries.
Expected: no client says `ready` of terms that cannot settle.
Seen: with a locked payer, the command line, the gateway and Python all say `ready`, and the command exits with 0. The
  attempt is rejected as `locked`. With a locked settler, the command line says `blocked` and Python says `ready`.
  Python's `account(id).frozen` is False for a locked account with post-quantum keys.
--control locks nobody.
"""

import json
import os
import subprocess

from bank import Gateway
from net import CONTROL, main

PYTHON = """
import sys, keyturn
genesis = keyturn.Genesis.load(sys.argv[1])
client, terms = keyturn.Client(genesis, [sys.argv[2]], remember=False), keyturn.TermsFile.load(sys.argv[3], genesis)
print(client.check_terms(terms).state, client.account(terms.settler).frozen)
"""


def story(net):
    net.init(1, "--block-ms", 100, "--epoch-blocks", 10, "--accounts", 10)
    net.up()
    net.must("localnet", "issuer", "--dir", "net")
    ids, wrong = {}, []
    for name in "payer", "first", "second":
        ids[name] = net.must("account", "new", name, "--suite", "hybrid")["id"]
        net.must("account", "open", name, "--from", "test:1", "--amount", 1000, *net.network)
    for settler in "first", "second":
        (net.dir / "legs.csv").write_text(f"from,to,amount\n{ids['payer']},{ids[settler]},100\n")
        net.must(
            "terms",
            "draw",
            "legs.csv",
            "--name",
            f"CYCLE-{settler}",
            "--settler",
            settler,
            "--out",
            f"{settler}.json",
            *net.network,
        )
        net.must(
            "terms", "hold", f"{settler}.json", "--from", "payer", "--seconds", 600, *net.network
        )
    gateway = Gateway(net, 0, "first")

    for locked, settler in ("second", "second"), ("payer", "first"):
        if not CONTROL:
            net.must("account", "lock", locked, "--from", "test:0", *net.network)
        net.blocks(3)
        file = net.dir / f"{settler}.json"
        command = [os.environ["KEYTURN_PYTHON"], "-c", PYTHON, net.genesis, net.url(0), file]
        state, frozen = subprocess.run(
            command, capture_output=True, check=True, text=True
        ).stdout.split()
        states = {
            "the command line": net.cli("terms", "check", file, *net.network)[1].get("state"),
            "the gateway": gateway.call("/v1/terms/check", json.loads(file.read_text()))[1].get(
                "state"
            ),
            "Python": state,
        }
        status, tried = net.cli(
            "terms", "settle", file, "--from", settler, "--timeout", 10, *net.network
        )
        cause = (
            tried.get("stopped")
            or [it["reason"] for it in tried.get("unpaid", [])]
            or tried.get("error")
        )
        print(
            f"locked {locked}: {states}; Python calls the settler frozen: {frozen}; the attempt exits with {status}: {cause}"
        )
        if status and (ready := [name for name, it in states.items() if it == "ready"]):
            wrong.append(
                f"with a locked {'payer' if locked == 'payer' else 'settler'}, `ready` from {', '.join(ready)}"
            )
    return "; ".join(wrong)


main(story)
