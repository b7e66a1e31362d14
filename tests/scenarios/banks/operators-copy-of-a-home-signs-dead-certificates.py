"""On an operator's machine, `key certify` and `pass new` sign for keys that the chain has dropped, and exit with 0.

Promise: operating.md: after the activation "run `key certify` and `pass new` again". signer.md: `operator.json` is never on the
  node's machine, and with it "every command ... works as it does with key files". It worked on 0.5.0.
Steps: a closed hybrid network has a validator with a signer. Its operator keeps a copy of the home, beside the operator's
  credential. The network drops Ed25519, and the operator certifies a follower and writes a pass from that copy.
Expected: both read. Seen: both are refused, however often they are signed.
--control copies the node's newest anchor to the operator first.
"""

import glob
import os
import shutil
import subprocess
import time

from net import BASE, CONTROL, KEYTURN, main


def story(net):
    net.init(1, "--closed", "--accounts", 4, "--epoch-blocks", 10, "--block-ms", 100)
    net.must("signer", "init", "--dir", "vault", "--address", f"127.0.0.1:{BASE + 20}")
    with open(net.dir / "log-signer", "w") as log:
        net.procs["signer"] = subprocess.Popen(
            [KEYTURN, "signer", "--dir", net.dir / "vault"], env=net.env, stderr=log
        )
    net.until("the signer starts", lambda: "signing" in (net.dir / "log-signer").read_text())
    os.rename(net.home(0) / "keys", net.dir / "old-keys")
    shutil.copy(net.dir / "vault/node.json", net.home(0) / "signer.json")
    net.env["KEYTURN_SIGNER_CREDENTIAL"] = str(net.dir / "vault/operator.json")
    net.must("key", "import", "--home", net.home(0), *glob.glob(f"{net.dir}/old-keys/*.key"))
    net.up()
    net.must("key", "register", "--home", net.home(0), "--scheme", "ml-dsa-65")
    net.enact("--suite", "hybrid")
    net.blocks(12)

    def copy():
        shutil.copytree(
            net.home(0),
            net.dir / "desk",
            ignore=shutil.ignore_patterns("data", "link"),
            dirs_exist_ok=True,
        )

    copy()
    proposal = net.must("schedule", "propose", "--home", "desk", "--suite", "lattice")["proposal"]
    net.must("schedule", "wait", "--node", net.url(0), "--proposal", proposal)
    net.blocks(22)
    if CONTROL:
        copy()
    ports = "--p2p", f"127.0.0.1:{BASE + 2}", "--api", f"127.0.0.1:{BASE + 3}"
    net.must(
        "init",
        "--home",
        net.home(1),
        "--genesis",
        net.genesis,
        "--peers",
        f"127.0.0.1:{BASE}",
        *ports,
    )
    net.must("key", "certify", net.home(1), "--home", "desk")
    net.must("pass", "new", "--as", "desk", *net.at(0), "--out", "lent.pass")
    net.start(1)
    read = net.cli("account", "show", net.account("test:1")["id"], *net.at(0), "--as", "lent.pass")[
        1
    ]
    end = time.time() + 20
    while not (follows := net.status(1).get("caught_up")) and time.time() < end:
        time.sleep(0.2)
    wrong = [f"the new pass gets {read.get('error')}"] * ("balance" not in read)
    return "; ".join(wrong + ["the certified follower is shut out"] * (not follows))


main(story)
