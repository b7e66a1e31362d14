"""Records golden cases with SLH-DSA: `python record_hash_based.py KEYTURN NEW_DIRECTORY`.

One validator passes through five eras, since each of its last signatures takes 17 KB.
"""

import json
import sys
from pathlib import Path

from record_golden import Recorder, main

FAST, SMALL = "slh-dsa-sha2-128f", "slh-dsa-sha2-128s"


class HashBased(Recorder):
    def start(self) -> None:
        self.run(
            "localnet up --dir net --validators 1 --accounts 3 --epoch-blocks 20 --block-ms 100 "
            "--keep-certificates --protocol-version 5"
        )
        network = json.loads((self.scratch / "net/network.json").read_bytes())
        self.url = network["validators"][0]["api"]
        self.folder.case("genesis", "genesis", (self.scratch / "net/genesis.json").read_bytes())

    def enact(self, change: str) -> None:
        proposal = self.run(f"schedule propose --home net/node0 {change}")["proposal"]
        self.run(f"schedule wait --node {self.url} --proposal {proposal}")

    def record(self) -> None:
        self.start()
        for suite in ("hybrid", "lattice", f"ml-dsa-65+{FAST}", FAST):
            if suite == FAST:
                self.enact("--retire ml-dsa-65")
            self.run(f"localnet migrate --dir net --suite {suite}")
        self.run(f"account new wallet --suite {SMALL}")
        self.run("account open wallet/account.json --from test:0 --amount 5")
        paid = self.proof(
            "payment", "transfer --from wallet --to test:1 --amount 1 --again --receipt"
        )
        self.record_chain()
        self.record_account("payer", paid["sender"])


if __name__ == "__main__":
    main(HashBased, Path(sys.argv[1]), Path(sys.argv[2]))
