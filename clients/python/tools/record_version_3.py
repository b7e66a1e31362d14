"""Records a real network that crosses into version 3: `python record_version_3.py KEYTURN NEW_DIRECTORY`."""

import sys
from pathlib import Path

from keyturn import Client, Genesis, Payment, Wallet
from record_golden import Recorder, main


class Crossing(Recorder):
    def record(self) -> None:
        self.start()
        self.run("localnet migrate --dir net --suite hybrid")
        self.run("account new wallet --suite hybrid")
        self.run("account open wallet/account.json --from test:0 --amount 500")
        pay = "transfer --from wallet --to test:1 --amount 10 --again --receipt"
        before = self.proof("receipt-version-1", pay)
        self.enact("--protocol-version 3")
        self.proof("receipt-version-3", pay)

        wallet, genesis = (
            Wallet.load(self.scratch / "wallet"),
            Genesis.load(self.scratch / "net/genesis.json"),
        )
        payments = [Payment(bytes.fromhex(before["receiver"]), n, f"PAY-{n}") for n in (0, 1, 2)]
        with Client(genesis, [self.url], remember=False) as client:
            client.pay_many(wallet, payments)
        for number in (0, 2):
            self.proof(
                f"receipt-member-{number}",
                f"receipt get --from wallet --reference PAY-{number} --out",
            )

        rekeyed = self.run("account rekey wallet --without-backup --suite lattice")
        self.enact("--classical-accounts frozen --block-ms 200")
        self.run("localnet migrate --dir net --suite lattice")
        last = self.proof("receipt-to-a-frozen-account", pay)
        checkpoint = f"{last['height']}:{last['hash']}"
        for name, transfer in (("version-1", before), ("rekeying", rekeyed)):
            command = (
                f"checkpoint prove --checkpoint {checkpoint} --transfer {transfer['id']} --out"
            )
            self.proof(f"{name}-by-hashes", command, checkpoint=checkpoint)
        self.record_chain()
        self.record_account("short-form", last["sender"])
        self.record_account("frozen", last["receiver"])


if __name__ == "__main__":
    main(Crossing, Path(sys.argv[1]), Path(sys.argv[2]))
