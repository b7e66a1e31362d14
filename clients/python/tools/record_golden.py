"""Records golden cases from a real network: `python record_golden.py KEYTURN NEW_DIRECTORY`.

Every file is as a node or the command line wrote it. Three validators pass through five eras.
"""

import json
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import httpx

from golden_folder import Folder

ERAS = ("ed25519", "ed25519+ml-dsa-65", "ml-dsa-65", "ml-dsa-65+ml-dsa-87", "ml-dsa-87")


class Recorder:
    def __init__(self, binary: str, scratch: Path, folder: Folder) -> None:
        self.binary, self.scratch, self.folder = binary, scratch, folder
        self.url = ""
        self.headers: dict[str, str] = {}
        self.environment = {"KEYTURN_NETWORK": "net/network.json", "XDG_STATE_HOME": str(scratch)}

    def run(self, command: str) -> Any:
        done = subprocess.run(
            [self.binary, "--json", *command.split()],
            cwd=self.scratch,
            env=self.environment,
            stdout=subprocess.PIPE,
            check=True,
        )
        return json.loads(done.stdout)

    def get(self, path: str) -> httpx.Response:
        return httpx.get(self.url + path, headers=self.headers, trust_env=False).raise_for_status()

    def proof(self, name: str, command: str, **given: object) -> Any:
        """Runs a command whose last option names the proof file to write."""
        result = self.run(f"{command} {name}")
        self.folder.case(name, "proof", (self.scratch / name).read_bytes(), None, **given)
        return result

    def start(self) -> None:
        self.run(
            "localnet up --dir net --validators 3 --accounts 3 --epoch-blocks 20 --block-ms 300 --keep-certificates --protocol-version 1"
        )
        self.url = json.loads((self.scratch / "net/network.json").read_bytes())["validators"][0][
            "api"
        ]
        self.folder.case("genesis", "genesis", (self.scratch / "net/genesis.json").read_bytes())

    def record(self) -> None:
        self.start()
        paid: list[Any] = []
        for suite in ERAS:
            if suite == "ml-dsa-65+ml-dsa-87":
                self.enact("--protocol-version 2")
            if paid:
                self.run(f"localnet migrate --dir net --suite {suite}")
            name = f"receipt-{suite.replace('+', '-')}"
            paid.append(
                self.proof(name, "transfer --from test:0 --to test:1 --amount 10 --receipt")
            )
        self.run("account new wallet")
        opened = self.run("account open wallet/account.json --from test:0 --amount 5")
        rekeyed = self.run("account rekey wallet --without-backup --suite hybrid")
        checkpoint = f"{rekeyed['height']}:{rekeyed['hash']}"
        for name, transfer in (("payment", paid[0]), ("opening", opened), ("rekeying", rekeyed)):
            command = (
                f"checkpoint prove --checkpoint {checkpoint} --transfer {transfer['id']} --out"
            )
            self.proof(f"{name}-by-hashes", command, checkpoint=checkpoint)
        self.record_chain()
        self.record_account("payer", paid[0]["sender"])
        self.record_account("rekeyed", rekeyed["sender"])

    def enact(self, change: str) -> None:
        proposal = self.run(f"schedule propose --home net/node0 {change}")["proposal"]
        self.run(f"schedule approve --home net/node1 --home net/node2 --proposal {proposal}")
        self.run(f"schedule wait --node {self.url} --proposal {proposal}")

    def record_chain(self) -> None:
        known: list[str] = []
        for number, text in enumerate(self.get("/v1/handovers?after=0").json()["handovers"], 1):
            known.append(
                self.folder.case(
                    f"committee-{number}", "handover", bytes.fromhex(text), handovers=known[:]
                )
            )
        starts = [era["from_height"] for era in self.get("/v1/schedule").json()["eras"]]
        for height in starts[1:]:
            evidence = self.get(f"/v1/blocks/{height}/evidence").json()["evidence"]
            self.folder.case(
                f"height-{height}", "evidence", bytes.fromhex(evidence), handovers=known
            )
        runs = self.get(f"/v1/archive/runs?from=0&to={starts[-1] // 20}").content
        self.folder.case("all-eras", "history", runs, handovers=known)

    def record_account(self, name: str, account: str, limit: int = 3) -> None:
        state = self.get(f"/v1/accounts/{account}").json()
        data = bytes.fromhex(state["header"] + state["proof"])
        self.folder.case(name, "account", data, account=account, balance=int(state["balance"]))
        page = self.get(
            f"/v1/accounts/{account}/statement?to={state['height']}&limit={limit}"
        ).json()
        given = {
            "account": account,
            "from": 0,
            "to": state["height"],
            "through": page["through"],
            "opening": int(page["opening_balance"]),
            "closing": int(page["closing_balance"]),
            "entries": len(page["entries"]),
        }
        self.folder.case(name, "page", bytes.fromhex(page["page"]), None, **given)


def main(kind: type[Recorder], binary: Path, directory: Path) -> None:
    folder = Folder(directory)
    with TemporaryDirectory() as scratch:
        recorder = kind(str(binary.resolve()), Path(scratch), folder)
        try:
            recorder.record()
        finally:
            recorder.run("localnet down --dir net")
    folder.finish()


if __name__ == "__main__":
    main(Recorder, Path(sys.argv[1]), Path(sys.argv[2]))
