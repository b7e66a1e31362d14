"""Records a real network that crosses into version 4: `python record_version_4.py KEYTURN NEW_DIRECTORY`."""

import sys
from pathlib import Path
from typing import Any

from record_golden import Recorder, main


class Crossing(Recorder):
    def record(self) -> None:
        self.start()
        self.enact("--protocol-version 3")
        pay = "transfer --from test:0 --to test:1 --amount 10 --receipt"
        before = self.proof("receipt-version-3", pay)
        self.enact("--protocol-version 4")
        self.record_account("before-its-first-entry", before["sender"])
        self.proof("receipt-version-4", pay)
        self.record_account("sender", before["sender"])
        self.record_account("receiver", before["receiver"])

        for holder, suite in (("ann", "classical"), ("bob", "hybrid"), ("cy", "lattice")):
            self.run(f"account new {holder} --suite {suite}")
        joint = self.run("account new joint --threshold 2 --holder ann bob cy")["id"]
        self.proof(
            "receipt-joint-opening", "account open joint --from test:0 --amount 50 --receipt"
        )
        rows = "".join(f"{before['receiver']},{n},PAY-{n}\n" for n in (1, 2))
        (self.scratch / "day.csv").write_text(f"to,amount,reference\n{rows}")
        self.approve("day.csv", "ann", "cy")
        self.proof("receipt-long-member", "receipt get --from joint --reference PAY-2 --out")
        self.run("account new board --threshold 1 --holder bob cy")
        rekeyed = self.approve("--new-keys board", "bob", "cy")
        self.proof("receipt-long-rekey", f"receipt get {rekeyed['id']} --out")
        self.record_account("joint", joint)
        self.record_chain()

    def approve(self, what: str, *holders: str) -> Any:
        self.run(f"payment draft {what} --from joint --out draft.json")
        for holder in holders:
            self.run(f"payment sign draft.json --from {holder} --out draft.json")
        return self.run("payment submit draft.json")


if __name__ == "__main__":
    main(Crossing, Path(sys.argv[1]), Path(sys.argv[2]))
