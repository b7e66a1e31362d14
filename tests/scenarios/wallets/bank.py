"""Gateways, for the scripts in this folder."""

import http.client
import json
import re
import subprocess
import time

from net import BASE, KEYTURN, Setup


def now_ms():
    return int(time.time() * 1000)


class Gateway:
    """One `keyturn gateway`. `number` picks its port, and each has a state directory of its own."""

    def __init__(
        self,
        net,
        number,
        wallet,
        *options,
        nodes=None,
        urls=None,
        env=None,
        program=KEYTURN,
        ready="/readyz",
    ):
        self.net, self.port, self.name = net, BASE + 50 + number, f"gateway{number}"
        urls = urls or [*map(net.url, nodes or range(net.n))]
        source = ("--genesis", net.genesis, "--node", ",".join(urls))
        self.command = [program, "gateway", "--from", wallet, "--listen", f"127.0.0.1:{self.port}"]
        self.command += ["--token-file", "token", *map(str, source), *map(str, options)]
        self.env = net.env | {"XDG_STATE_HOME": str(net.dir / f"state-{self.name}")} | (env or {})
        self.ready = ready
        self.start()

    def start(self):
        with open(self.net.dir / f"log-{self.name}", "a") as log:
            self.process = subprocess.Popen(
                self.command, cwd=self.net.dir, env=self.env, stdout=log, stderr=log
            )
        self.net.procs[self.name], self.token = self.process, ""
        self.net.until(
            "the gateway starts", lambda: self.call(self.ready)[0] == 200 or self.has_exited()
        )
        if self.has_exited():
            raise Setup(f"the gateway exited: {self.log()[-400:]}")
        self.token = (self.net.dir / "token").read_text().strip()

    def await_index(self, seconds=25):
        """Waits until it has built its index. It is no fault if it builds none."""
        end = time.time() + seconds
        while time.time() < end and not re.search(
            rb"indexed_height [1-9]", self.call("/metrics")[1]
        ):
            time.sleep(0.2)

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


def short(reply):
    status, answer = reply
    if isinstance(answer, dict):
        return f"{status} {answer.get('outcome') or answer.get('state') or answer.get('error', {}).get('code', '')}"
    return str(status)
