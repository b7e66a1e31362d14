"""Records golden cases of protocol version 7: `python record_version_7.py KEYTURN NEW_DIRECTORY`.

The folder also gets the export of all blocks, and `banks/` with what banks keep and exchange.
Each invalid case is a recorded one with one change.
"""

import json
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import httpx

from golden_folder import Folder
from keyturn import Header, decode, encode
from keyturn.envelopes import EnvelopeProof
from keyturn.register import RegisterProof
from record_golden import Recorder, main

CREATED = "<CreDtTm>2027-01-04T09:00:00Z</CreDtTm>"
HEADER = f"<GrpHdr><MsgId>M</MsgId>{CREATED}<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
UETR = "3f2b8c1e-7a45-4d09-9b6e-00000000000"
PASSPHRASE = "golden"


@dataclass(frozen=True)
class Envelopes:
    header: Header
    proofs: tuple[EnvelopeProof, ...]
    no_receipts: bytes


def document(definition: str, body: str, inner: str) -> str:
    space = f"urn:iso:std:iso:20022:tech:xsd:{definition}"
    return f'<Document xmlns="{space}"><{body}>{inner}</{body}></Document>'


def agent(role: str, bic: str) -> str:
    return f"<{role}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{role}>"


def transfer(number: int, *, is_late: bool = False) -> str:
    instant = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>" * is_late
    taken = "<AccptncDtTm>2020-01-04T09:00:00Z</AccptncDtTm>" * is_late
    own = (
        f"<PmtId><EndToEndId>INV-{number}</EndToEndId><UETR>{UETR}{number}</UETR></PmtId>{instant}"
        f'<IntrBkSttlmAmt Ccy="EUR">1.25</IntrBkSttlmAmt>{taken}<ChrgBr>SLEV</ChrgBr>'
        f"<Dbtr><Nm>Ann Lee</Nm></Dbtr>{agent('DbtrAgt', 'ALDRDEFF')}"
        f"{agent('CdtrAgt', 'BRCHFRPP')}<Cdtr><Nm>Café Bleu</Nm></Cdtr>"
    )
    inner = f"{HEADER}<CdtTrfTxInf>{own}</CdtTrfTxInf>"
    return document("pacs.008.001.08", "FIToFICstmrCdtTrf", inner)


def about(message: Any) -> str:
    names = f"<OrgnlMsgId>{message['id']}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>"
    return f"<OrgnlGrpInf>{names}</OrgnlGrpInf>"


def assignment(sender: str, receiver: str) -> str:
    parties = f"<Assgnr>{agent('Agt', sender)}</Assgnr><Assgne>{agent('Agt', receiver)}</Assgne>"
    return f"<Assgnmt><Id>CASE-1</Id>{parties}{CREATED}</Assgnmt>"


class Bank:
    """A running gateway, and a place in its inbox."""

    def __init__(self, recorder: Recorder, name: str, stack: ExitStack) -> None:
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        self.name, self.id = name, recorder.run(f"account show {name}")["id"]
        words = f"gateway --from {name} --listen {address} --token-file {name}.token"
        gateway = subprocess.Popen(
            [recorder.binary, *words.split()], cwd=recorder.scratch, env=recorder.environment
        )
        stack.enter_context(gateway)
        stack.callback(gateway.terminate)
        self.http = httpx.Client(base_url=f"http://{address}", timeout=60, trust_env=False)
        while gateway.poll() is None:
            with suppress(httpx.HTTPError):
                self.http.get("/readyz").raise_for_status()
                break
            time.sleep(0.1)
        token = (recorder.scratch / f"{name}.token").read_text().strip()
        self.http.headers["Authorization"] = f"Bearer {token}"
        self.cursor = self.read("inbox?cursor=now")["cursor"]

    def read(self, path: str) -> Any:
        return self.http.get(f"/v1/iso20022/{path}").raise_for_status().json()

    def send(self, xml: str, expected: str) -> None:
        report = self.http.post("/v1/iso20022", content=xml).text
        assert f">{expected}<" in report, report

    def receive(self, kind: str) -> Any:
        while True:
            page = self.read(f"inbox?cursor={self.cursor}&wait=30")
            self.cursor = page["cursor"]
            for message in page["messages"]:
                if message["kind"] == kind:
                    return message


class Version7(Recorder):
    def start(self) -> None:
        self.run(
            "localnet up --dir net --validators 3 --accounts 3 --epoch-blocks 20 --block-ms 400 "
            "--keep-certificates --protocol-version 6"
        )
        network = json.loads((self.scratch / "net/network.json").read_bytes())
        self.url = network["validators"][0]["api"]
        self.folder.case("genesis", "genesis", (self.scratch / "net/genesis.json").read_bytes())
        self.banks = Folder(self.folder.directory / "banks")

    def list_banks(self) -> None:
        for name, code in (("alder", "ALDRDEFF"), ("birch", "BRCHFRPP"), ("cedar", "USABA:7")):
            if name == "cedar":
                self.environment["KEYTURN_PASSPHRASE"] = PASSPHRASE
            self.run(f"account new {name} --suite classical")
            self.run(f"account open {name} --from test:0 --amount 1000")
            self.run(f"member add {name} --agent {code} --from test:0")
            self.run(f"member key --from {name}")
        self.run("member start --from test:0")

    def exchange(self, alder: Bank, birch: Bank) -> dict[str, tuple[Bank, Any]]:
        """Each message with its receiver, by its outcome or its kind."""
        got = {}
        declined = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>"
        for number, name, verdict, status in (
            (1, "settled", "<TxSts>ACCP</TxSts>", "ACSC"),
            (2, "declined", declined, "AC04"),
            (3, "expired", None, "AB05"),
        ):
            with ThreadPoolExecutor() as pool:
                paying = pool.submit(alder.send, transfer(number), status)
                got[name] = birch, (message := birch.receive("pacs.008"))
                if verdict:
                    own = f"<TxInfAndSts>{about(message)}{verdict}</TxInfAndSts>"
                    inner = f"<GrpHdr><MsgId>A</MsgId>{CREATED}</GrpHdr>{own}"
                    birch.send(document("pacs.002.001.10", "FIToFIPmtStsRpt", inner), status)
                paying.result()
        alder.send(transfer(4, is_late=True), "AB05")
        self.run("member key --from birch --rotate")
        own = f"<Undrlyg><TxInf><OrgnlUETR>{UETR}1</OrgnlUETR></TxInf></Undrlyg>"
        inner = assignment("ALDRDEFF", "BRCHFRPP") + own
        alder.send(document("camt.056.001.08", "FIToFIPmtCxlReq", inner), "ACTC")
        got["recall"] = birch, birch.receive("camt.056")
        inner = assignment("BRCHFRPP", "ALDRDEFF") + "<Sts><Conf>CNCL</Conf></Sts>"
        birch.send(document("camt.029.001.09", "RsltnOfInvstgtn", inner), "ACTC")
        got["resolution"] = alder, alder.receive("camt.029")
        sum_ = '<RtrdIntrBkSttlmAmt Ccy="EUR">1</RtrdIntrBkSttlmAmt>'
        inner = f"{HEADER}<TxInf><RtrId>R</RtrId>{about(got['settled'][1])}{sum_}</TxInf>"
        birch.send(document("pacs.004.001.09", "PmtRtr", inner), "ACSC")
        got["return"] = alder, alder.receive("pacs.004")
        return got

    def record_letter(self, name: str, bank: Bank, message: Any) -> None:
        height, position = int(message["id"][:16], 16), int(message["id"][16:24], 16)
        answer = self.get(f"/v1/accounts/{bank.id}/envelopes?height={height}").content
        header, [proof] = (it := decode(Envelopes, answer)).header, it.proofs
        self.folder.case(name, "envelope", data := encode(header) + encode(proof))
        statement = self.get(f"/v1/accounts/{bank.id}/statement?from={height}&to={height}").json()
        [entry] = statement["entries"]
        given = {
            "secret": f"{bank.name}.secret",
            "sender": message["from"],
            "receiver": bank.id,
            "position": position,
            "reference": message["reference"],
            "commitment": entry["commitment"],
        }
        text = message["xml"].replace(message["id"], message["sent_as"])
        self.banks.case(name, "letter", data, None, **given, document=text)
        if name == "settled":
            [letter] = proof.envelope.letters
            letters = (replace(letter, ciphertext=letter.ciphertext[::-1]),)
            changed = replace(proof, envelope=replace(proof.envelope, letters=letters))
            forged = encode(header) + encode(changed)
            self.folder.case("changed", "envelope", forged, "path")
            self.banks.case("changed", "letter", forged, "does not open", **given)
            for field, other in (("sender", bank.id), ("reference", "00" * 16)):
                wrong = given | {field: other}
                self.banks.case(f"other-{field}", "letter", data, "does not open", **wrong)
            wrong = given | {"secret": "alder.secret"}
            self.banks.case("other-key", "letter", data, "no such key", **wrong)

    def record_disclosures(self, got: dict[str, tuple[Bank, Any]]) -> None:
        files = {name: bank.read(f"messages/{it['id']}") for name, (bank, it) in got.items()}
        outcomes = {"recall": "delivered", "resolution": "delivered", "return": "settled"}
        for name, file in files.items():
            outcome = outcomes.get(name, name)
            self.banks.case(name, "disclosure", json.dumps(file).encode(), outcome=outcome)
        paid = files["settled"]
        self.folder.case("order", "proof", bytes.fromhex(paid["receipt"]))
        self.folder.case("end", "proof", bytes.fromhex(paid["end"]))
        for name, field, other, problem in (
            ("renamed", "content", paid["content"].replace("Ann", "Bob"), "committed"),
            ("other-kind", "kind", "pacs.004", "committed"),
            ("other-end", "end", files["declined"]["end"], "another hold"),
        ):
            self.banks.case(name, "disclosure", json.dumps(paid | {field: other}).encode(), problem)

    def record_register(self) -> None:
        answer = self.get("/v1/register").json()
        members = {it["agent"]: it["account"] for it in answer["members"]}
        header, proof = bytes.fromhex(answer["header"]), bytes.fromhex(answer["proof"])
        self.folder.case("banks", "register", header + proof, members=members)
        whole = decode(RegisterProof, proof)
        short = replace(whole, register=replace(whole.register, rows=whole.register.rows[1:]))
        self.folder.case("short", "register", header + encode(short), "rows")

    def record_secrets(self) -> None:
        for name in ("alder", "birch", "cedar"):
            data = (self.scratch / name / "member.secret").read_bytes()
            key = self.run(f"member key --from {name}")["message_key"]["bytes"]
            given = {"fingerprint": data.split()[1].decode(), "message_key": key}
            locked = {"passphrase": PASSPHRASE} if name == "cedar" else {}
            self.banks.case(name, "secret", data, None, **given, **locked)
        self.banks.case("other-passphrase", "secret", data, "passphrase", passphrase="silver")
        lines = (self.scratch / "alder/member.secret").read_bytes().split(b"\n")
        lines[3] = lines[3].swapcase()
        self.banks.case("damaged", "secret", b"\n".join(lines), "damaged")

    def record_pass(self, name: str, holder: str) -> None:
        self.run(f"pass new --as {holder} --node {self.url} --days 30 --out {name}.pass")
        data = (self.scratch / f"{name}.pass").read_bytes()
        account = self.run(f"account show {holder}")["id"] if name == "account" else None
        self.banks.case(name, "pass", data, account=account)
        old, new = (it.encode().hex().encode() for it in ("127.0.0.1", "127.0.0.2"))
        self.banks.case(f"{name}-other-node", "pass", data.replace(old, new), "signature")

    def record(self) -> None:
        self.start()
        self.enact("--protocol-version 7")
        self.enact("--asset EUR --decimals 2 --issuer test:0")
        self.list_banks()
        with ExitStack() as stack:
            alder, birch = (Bank(self, name, stack) for name in ("alder", "birch"))
            got = self.exchange(alder, birch)
            for name, (bank, message) in got.items():
                self.record_letter(name, bank, message)
            self.record_secrets()
            self.run("member remove USABA:7 --from test:0")
            self.run("member forget USABA:7 --from test:0")
            self.run("account lock cedar --from test:0")
            self.run("account unlock cedar --from test:0")
            del self.environment["KEYTURN_PASSPHRASE"]
            self.run("reader new regulator")
            self.enact("--close --add-reader regulator/reader.json")
            self.record_disclosures(got)
        self.record_pass("account", "alder")
        self.record_pass("reader", "regulator")
        token = self.run(f"pass token --as regulator --node {self.url}")["token"]
        self.headers["Keyturn-Token"] = token
        paid = "transfer --from test:0 --to test:1 --amount 10 --reference closed --receipt"
        self.proof("receipt-closed", paid)
        self.record_chain()
        self.record_register()
        for bank in (alder, birch):
            self.record_account(bank.name, bank.id, limit=100)
        archive = self.folder.directory.resolve() / "archive"
        self.run(f"export --node {self.url} --archive {archive} --as regulator")
        self.banks.finish()


if __name__ == "__main__":
    main(Version7, Path(sys.argv[1]), Path(sys.argv[2]))
