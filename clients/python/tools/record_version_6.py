"""Records golden cases of protocol version 6: `python record_version_6.py KEYTURN NEW_DIRECTORY`.

The folder also gets the export of all blocks, whose execution pins that version's rulings.
"""

import json
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from record_golden import Recorder, main


class Version6(Recorder):
    def start(self) -> None:
        self.run(
            "localnet up --dir net --validators 4 --accounts 3 --epoch-blocks 20 --block-ms 400 "
            "--keep-certificates --protocol-version 5"
        )
        network = json.loads((self.scratch / "net/network.json").read_bytes())
        self.url = network["validators"][0]["api"]
        self.folder.case("genesis", "genesis", (self.scratch / "net/genesis.json").read_bytes())

    def until(self, holds: Callable[[Any], object]) -> Any:
        while not holds(view := self.get("/v1/schedule").json()):
            time.sleep(0.05)
        return view

    def approve(self, change: str, confirmation: str = "") -> str:
        """The quorum that approves needs validator 2."""
        made = self.run(f"schedule propose --home net/node0 {change} {confirmation}")
        homes = "--home net/node1 --home net/node2"
        self.run(f"schedule approve {homes} --proposal {made['proposal']} {confirmation}")
        return str(made["proposal"])

    def decline_a_rotation(self) -> None:
        self.run("key rotate --home net/node3 --scheme ed25519")
        self.until(lambda view: view.get("candidate"))
        (self.scratch / "net/node3/keys/ed25519.1.key").unlink()
        self.until(lambda view: view["candidate"]["declined"])
        self.until(lambda view: not view.get("candidate"))

    def cancel_with_replaced_keys(self) -> None:
        keys = self.run("key replace --home net/node2 --out request.json")["keys"]
        proposal = self.approve("--replace-keys request.json", f"--keys {keys}")
        self.run(f"schedule cancel --home net/node2 --proposal {proposal}")
        self.run(f"schedule wait --node {self.url} --proposal {proposal}")

    def overbook_after_the_cut_off(self) -> None:
        """This limit has a common room of one account."""
        self.approve("--max-accounts 7")
        self.until(lambda view: view.get("candidate"))
        for name in ("ann", "bob"):
            self.run(f"account new {name} --suite classical")
            self.run(f"account open {name}/account.json --from test:0 --amount 5")
        self.until(lambda view: "quotas" in (view["pending"]["postponed_because"] or ""))

    def record(self) -> None:
        self.start()
        pay = "transfer --from test:0 --to test:1 --amount 10 --reference {} --receipt"
        self.proof("receipt-version-5", pay.format("before"))
        self.enact("--protocol-version 6")
        self.decline_a_rotation()
        self.cancel_with_replaced_keys()
        self.overbook_after_the_cut_off()
        self.run("transfer --from test:0 --to test:1 --amount 10 --hold 3600 --reference held")
        paid = self.proof("receipt-version-6", pay.format("after"))
        self.record_chain()
        self.record_account("payer", paid["sender"])
        self.run(f"export --node {self.url} --archive {self.folder.directory.resolve()}/archive")


if __name__ == "__main__":
    main(Version6, Path(sys.argv[1]), Path(sys.argv[2]))
