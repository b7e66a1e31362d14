"""Gateways and ISO 20022 messages, for the scripts in this folder."""

import http.client
import json
import subprocess
import time
import uuid
import xml.etree.ElementTree as Tree

from net import BASE, KEYTURN, Setup


def now_ms():
    return int(time.time() * 1000)


class Gateway:
    """One `keyturn gateway`. `number` picks its port, and each has a state directory of its own."""

    def __init__(self, net, number, wallet, *options, nodes=None, env=None):
        self.net, self.port, self.name = net, BASE + 50 + number, f"gateway{number}"
        source = (*net.network, "--node", ",".join(map(net.url, nodes))) if nodes else net.network
        self.command = [KEYTURN, "gateway", "--from", wallet, "--listen", f"127.0.0.1:{self.port}"]
        self.command += ["--token-file", "token", *map(str, source), *map(str, options)]
        self.env = net.env | {"XDG_STATE_HOME": str(net.dir / f"state-{self.name}")} | (env or {})
        self.start()

    def start(self):
        with open(self.net.dir / f"log-{self.name}", "a") as log:
            self.process = subprocess.Popen(
                self.command, cwd=self.net.dir, env=self.env, stdout=log, stderr=log
            )
        self.net.procs[self.name], self.token = self.process, ""
        self.net.until(
            "the gateway starts", lambda: self.call("/readyz")[0] == 200 or self.has_exited()
        )
        if self.has_exited():
            raise Setup(f"the gateway exited: {self.log()[-400:]}")
        self.token = (self.net.dir / "token").read_text().strip()

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def has_exited(self):
        return self.process.poll() is not None

    def log(self):
        return (self.net.dir / f"log-{self.name}").read_text()

    def call(self, path, body=None, headers=None, timeout=70):
        """The status and the answer. No answer is status 0."""
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        data = (
            json.dumps(body)
            if isinstance(body, dict)
            else body.encode()
            if isinstance(body, str)
            else body
        )
        headers = {"Authorization": f"Bearer {self.token}"} | (headers or {})
        try:
            link.request(
                "GET" if body is None else "POST",
                path,
                data,
                {k: v for k, v in headers.items() if v},
            )
            reply = link.getresponse()
            answer = reply.read()
            return reply.status, json.loads(answer) if "json" in reply.getheader(
                "content-type", ""
            ) else answer
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": {"code": "no answer", "message": repr(error)}}
        finally:
            link.close()

    def must(self, path, body=None, **more):
        status, answer = self.call(path, body, **more)
        if status != 200:
            raise Setup(f"{path}: {status} {answer}")
        return answer

    def transfer(self, message):
        """The status, and for a 200 the list of each transaction's status, such as `RJCT AM05`."""
        status, answer = self.call("/v1/iso20022", message)
        if status != 200:
            return status, answer
        found = Tree.fromstring(answer).iterfind(".//{*}TxInfAndSts")
        return 200, [
            f"{it.findtext('{*}TxSts')} {it.findtext('.//{*}Rsn/{*}Cd', '')}".strip()
            for it in found
        ]


def short(reply):
    status, answer = reply
    if isinstance(answer, dict):
        return f"{status} {answer.get('outcome') or answer.get('state') or answer.get('error', {}).get('code', '')}"
    return f"{status} {answer if isinstance(answer, list) else ''}"


def transaction(uetr, amount, agent, name="E2E"):
    return (
        f"<CdtTrfTxInf><PmtId><EndToEndId>{name}</EndToEndId><UETR>{uetr}</UETR></PmtId>"
        f'<IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Ann</Nm></Dbtr>'
        "<DbtrAgt><FinInstnId><BICFI>ALDEDEFF</BICFI></FinInstnId></DbtrAgt>"
        f"<CdtrAgt><FinInstnId><BICFI>{agent}</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Bob</Nm></Cdtr></CdtTrfTxInf>"
    )


def pacs008(*transactions, count=None):
    return (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr>'
        f"<MsgId>{uuid.uuid4().hex}</MsgId><CreDtTm>2027-01-06T10:00:00Z</CreDtTm>"
        f"<NbOfTxs>{count or len(transactions)}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
        f"{''.join(transactions)}</FIToFICstmrCdtTrf></Document>"
    )


def directory(net, name, **agents):
    """Writes a directory, and gives the gateway's options for ISO 20022."""
    (net.dir / name).write_text(
        "agent,account\n" + "".join(f"{bic},{it}\n" for bic, it in agents.items())
    )
    return "--currency", "EUR", "--directory", name
