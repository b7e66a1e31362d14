"""A caller whose client certificate has expired still opens new connections to a gateway, and pays.

Promise: docs/gateway.md: "`--client-ca` also requires a certificate of each caller. The gateway reads no list of
revocations, so issue short-lived ones." So the end of a certificate is the one way to shut a caller out.
Steps: a gateway has `--client-ca`. A caller with a certificate of 8 s connects once, and keeps the TLS session, as
curl does by default. After the certificate has ended it makes five payments, 3 s apart, each
over a new connection that resumes the last one's session.
Expected: each of those connections is refused.
Seen: all five settle. Every resumed connection gets new tickets, so this need never end.
`--control` does not resume the session.
"""

import http.client
import json
import socket
import ssl
import subprocess
import time

from certs import CLIENT, SERVER, Issued
from net import BASE, CONTROL, KEYTURN, expect, main

PORT = BASE + 50


def story(net):
    net.init(1, "--block-ms", 100)
    net.up()
    net.must("account", "new", "bank")
    net.do("account", "open", "bank", "--from", "test:0", "--amount", 1000)
    to = net.account("test:1")["id"]
    authority = Issued(net.dir, "authority")
    server = Issued(net.dir, "server", authority, SERVER, hosts=["127.0.0.1"])
    command = [
        KEYTURN,
        "gateway",
        "--from",
        "bank",
        "--listen",
        f"127.0.0.1:{PORT}",
        "--token-file",
        "token",
        *net.network,
    ]
    command += [
        "--tls-certificate",
        server.pem,
        "--tls-key",
        server.key_file,
        "--client-ca",
        authority.pem,
    ]
    net.procs["gateway"] = subprocess.Popen(
        command, cwd=net.dir, env=net.env, stderr=(net.dir / "log").open("w")
    )

    def context(own):
        made = ssl.create_default_context(cafile=authority.pem)
        made.load_cert_chain(own.pem, own.key_file)
        return made

    def call(tls, path, body=None, session=None):
        """The status, the answer and the session, over a new connection. No answer is status 0."""
        try:
            with tls.wrap_socket(
                socket.create_connection(("127.0.0.1", PORT), 40),
                server_hostname="127.0.0.1",
                session=session,
            ) as wire:
                link = http.client.HTTPConnection("127.0.0.1", PORT)
                link.sock = wire
                token = (net.dir / "token").read_text().strip()
                link.request(
                    "POST" if body else "GET",
                    path,
                    body and json.dumps(body),
                    {"Authorization": f"Bearer {token}"},
                )
                reply = link.getresponse()
                return reply.status, json.loads(reply.read()), wire.session
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error), session

    lasting = context(Issued(net.dir, "lasting", authority, CLIENT))
    net.until("the gateway is ready", lambda: call(lasting, "/readyz")[0] == 200)
    short = Issued(net.dir, "short", authority, CLIENT, seconds=8)
    tls = context(short)
    status, answer, session = call(tls, "/readyz")
    expect(status == 200, f"the certificate did not serve in its time: {answer}")
    time.sleep(max(0, short.ends + 3 - time.time()))
    status, answer, _ = call(tls, "/readyz")
    print("a full handshake after its end:", status, answer)
    expect(status != 200, "the certificate has not ended")
    for number in range(5):
        payment = {"reference": f"late-{number}", "to": to, "amount": "100"}
        status, answer, session = call(tls, "/v1/payments", payment, None if CONTROL else session)
        print(
            f"{time.time() - short.ends:.0f} s after its end:",
            status,
            answer["outcome"] if status == 200 else answer,
        )
        time.sleep(3)
    paid = 1000 - int(net.account("bank")["balance"])
    return paid and f"a caller whose certificate had expired paid {paid} over new connections"


main(story)
