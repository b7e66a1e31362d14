"""A test network that starts on release 0.4.1, and can be rolled to the present build and raised."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
import xml.etree.ElementTree as Tree

import net as base
from net import BASE, CONTROL, Setup  # noqa: F401

NEW = os.environ.get("KEYTURN", "keyturn")
OLD = os.environ.get("KEYTURN_041", "keyturn-0.4.1")
PYTHON = os.environ.get("KEYTURN_PYTHON", sys.executable)
PYTHON_041 = os.environ.get("KEYTURN_PYTHON_041", "python3")


class Net(base.Net):
    def __init__(self, folder):
        super().__init__(folder)
        self.build, self.client = {}, OLD

    def cli(self, *args, timeout=150, using=None, env=None):
        command = [using or self.client, *map(str, args), "--json"]
        p = subprocess.run(
            command,
            cwd=self.dir,
            env=self.env | (env or {}),
            capture_output=True,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
            check=False,
        )
        self.stderr = p.stderr.decode()
        try:
            return p.returncode, json.loads(p.stdout)
        except ValueError:
            return p.returncode, {
                "error": {"code": "?", "message": self.stderr[-300:]},
                "text": p.stdout.decode(),
            }

    def spawn(self, name, *command, env=None):
        with open(self.dir / f"log{name}", "a") as log:
            command, env = [*map(str, command)], self.env | (env or {})
            self.procs[name] = subprocess.Popen(
                command, cwd=self.dir, env=env, stdout=log, stderr=log
            )
        return self.procs[name]

    def start(self, *ids):
        for i in ids:
            self.spawn(i, self.build.get(i, OLD), "node", "--home", self.home(i))

    def stop(self, *ids):
        gone = [self.procs.pop(i) for i in ids]
        for p in gone:
            p.terminate()
        return [p.wait() for p in gone]

    def roll(self, build, *ids):
        """Restarts the validators one at a time on `build`."""
        for i in ids or range(self.n):
            self.stop(i)
            self.build[i] = build
            self.start(i)
            self.voting(i)
            self.blocks(3, i)

    def add_settings(self, i, top="", end=""):
        path = self.home(i) / "config.toml"
        path.write_text(f"{top}\n{path.read_text()}\n{end}\n")

    def propose(self, *options, by=None):
        by = by or range(self.n)
        made = self.must("schedule", "propose", "--home", self.home(by[0]), *options)
        for i in by[1:]:
            self.cli("schedule", "approve", "--home", self.home(i), "--proposal", made["proposal"])
        return made["proposal"]

    def enact(self, *options, by=None):
        proposal = self.propose(*options, by=by)
        self.must("schedule", "wait", "--node", self.url((by or [0])[0]), "--proposal", proposal)
        self.blocks(3, (by or [0])[0])

    def bank(self, name, *options, amount=1_000_000):
        """Makes a wallet, opens its account, and gives its id."""
        made = self.must("account", "new", name, *options)
        self.must("account", "open", name, "--from", "test:0", "--amount", amount, *self.network)
        return made["id"]

    def python(self, program, using=None, timeout=150):
        """Runs a program with a Python client in the network's folder, and returns its exit status and output."""
        command = [using or PYTHON, "-c", program]
        p = subprocess.run(
            command,
            cwd=self.dir,
            env=self.env,
            capture_output=True,
            text=True,
            timeout=timeout,
            check=False,
        )
        return p.returncode, (p.stdout + p.stderr).strip()

    def earliest(self, i=0):
        return self.status(i).get("earliest", {}).get("local_bodies", 0)

    def prune(self, *ids, height=None):
        """Sends load between test accounts until these nodes have pruned every block up to `height`."""
        height, end = height or self.height(), time.time() + 200
        while not all(self.earliest(i) > height for i in ids or [0]):
            if time.time() > end:
                raise Setup("the nodes did not prune")
            self.cli(
                "load",
                *self.network,
                "--rate",
                50000,
                "--bulk",
                256,
                "--seconds",
                3,
                "--timeout",
                10,
                "--accounts",
                100,
            )

    def log(self, i):
        return (self.dir / f"log{i}").read_text()


class Gateway:
    """One `keyturn gateway`. `number` picks its port and its state directory, which an upgrade keeps."""

    def __init__(self, net, number, build, wallet, *options, nodes=None):
        self.net, self.port, self.name, self.wallet = (
            net,
            BASE + 50 + number,
            f"gateway{number}",
            wallet,
        )
        self.source, self.options, self.build = (
            net.at(*nodes) if nodes else net.network,
            options,
            build,
        )
        self.state = net.dir / f"state-{self.name}"
        self.start()

    def start(self, build=None, options=None, ready="/readyz"):
        self.build, self.options = build or self.build, self.options if options is None else options
        command = [
            self.build,
            "gateway",
            "--from",
            self.wallet,
            "--listen",
            f"127.0.0.1:{self.port}",
            "--token-file",
            "token",
        ]
        self.process = self.net.spawn(
            self.name,
            *command,
            *self.source,
            *self.options,
            env={"XDG_STATE_HOME": str(self.state)},
        )
        self.token = getattr(self, "token", "")
        self.net.until(
            "the gateway starts",
            lambda: self.call(ready)[0] == 200 or self.process.poll() is not None,
        )
        if self.process.poll() is not None:
            raise Setup(f"the gateway exited: {self.log()[-400:]}")
        self.token = (self.net.dir / "token").read_text().strip()

    def stop(self):
        self.net.stop(self.name)

    def restart(self, build=None, options=None, **more):
        self.stop()
        self.start(build, options, **more)

    def log(self):
        return self.net.log(self.name)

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
        try:
            link.request(
                "GET" if body is None else "POST",
                path,
                data,
                {"Authorization": f"Bearer {self.token}"} | (headers or {}),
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

    def pay(self, reference, to, amount, **more):
        return self.call(
            "/v1/payments", {"reference": reference, "to": to, "amount": str(amount), **more}
        )

    def iso(self, message):
        """The status, and for a 200 the list of each transaction's status, such as `RJCT AM05`."""
        status, answer = self.call("/v1/iso20022", message)
        if status != 200:
            return status, answer
        self.report = answer.decode()
        found = Tree.fromstring(answer).iterfind(".//{*}TxInfAndSts")
        return 200, [
            f"{it.findtext('{*}TxSts')} {it.findtext('.//{*}Rsn/{*}Cd', '')}".strip()
            for it in found
        ]

    def metric(self, name):
        text = self.call("/metrics")[1]
        lines = text.decode().splitlines() if isinstance(text, bytes) else []
        return next((float(it.split()[-1]) for it in lines if name in it and it[0] != "#"), 0)


def short(reply):
    status, answer = reply
    if isinstance(answer, dict):
        return f"{status} {answer.get('outcome') or answer.get('state') or answer.get('error', {}).get('code', '')}".strip()
    return f"{status} {' '.join(answer) if isinstance(answer, list) else ''}".strip()


def agent(role, name):
    """`name` is a BIC, `SYSTEM:ID`, or `:ID` for a member id with no system."""
    system, colon, member = name.partition(":")
    system = f"<ClrSysId><Cd>{system}</Cd></ClrSysId>" if system else ""
    inner = (
        f"<ClrSysMmbId>{system}<MmbId>{member}</MmbId></ClrSysMmbId>"
        if colon
        else f"<BICFI>{name}</BICFI>"
    )
    return f"<{role}><FinInstnId>{inner}</FinInstnId></{role}>"


def transaction(amount, payer, payee, uetr=None, tx=None, name="E2E", more="", creditor="Bob"):
    ids = (f"<TxId>{tx}</TxId>" if tx else "") + (f"<UETR>{uetr}</UETR>" if uetr else "")
    return (
        f"<CdtTrfTxInf><PmtId><EndToEndId>{name}</EndToEndId>{ids}</PmtId>"
        f'<IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt>{more}<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Ann</Nm></Dbtr>'
        f"{agent('DbtrAgt', payer)}{agent('CdtrAgt', payee)}<Cdtr><Nm>{creditor}</Nm></Cdtr></CdtTrfTxInf>"
    )


def document(kind, root, body, count=None):
    more = (
        f"<NbOfTxs>{count}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>" if count else ""
    )
    return (
        f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{kind}"><{root}><GrpHdr><MsgId>{uuid.uuid4().hex}</MsgId>'
        f"<CreDtTm>2027-01-06T10:00:00Z</CreDtTm>{more}</GrpHdr>{body}</{root}></Document>"
    )


def pacs008(*transactions):
    return document(
        "pacs.008.001.08", "FIToFICstmrCdtTrf", "".join(transactions), len(transactions)
    )


def about(message):
    return f"<OrgnlGrpInf><OrgnlMsgId>{message}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"


def pacs002(*ids, status="<TxSts>ACCP</TxSts>"):
    return document(
        "pacs.002.001.10",
        "FIToFIPmtStsRpt",
        "".join(f"<TxInfAndSts>{about(it)}{status}</TxInfAndSts>" for it in ids),
    )


def pacs028(inner):
    return document("pacs.028.001.03", "FIToFIPmtStsReq", f"<TxInf>{inner}</TxInf>")


def pacs004(inner):
    return document("pacs.004.001.09", "PmtRtr", f"<TxInf>{inner}</TxInf>", 1)


def directory(net, name, **agents):
    """Writes a directory, and gives the gateway's options for ISO 20022."""
    (net.dir / name).write_text(
        "agent,account\n" + "".join(f"{bic},{it}\n" for bic, it in agents.items())
    )
    return "--currency", "EUR", "--directory", name


def main(story):
    """`story` returns what went wrong, or nothing."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    net = Net(tempfile.mkdtemp(prefix="keyturn-find-"))
    try:
        wrong = story(net)
        status, verdict = (1, f"BUG: {wrong}") if wrong else (0, "OK: the promise held")
    except Exception as error:  # noqa: BLE001 - whatever went wrong, it is no verdict
        if not isinstance(error, Setup):
            traceback.print_exc()
        status, verdict = 2, f"SET-UP FAILED: {error}"
    finally:
        net.kill(*list(net.procs))
        if "--keep" in sys.argv:
            print(net.dir)
        else:
            shutil.rmtree(net.dir, ignore_errors=True)
    print(verdict)
    sys.exit(status)
