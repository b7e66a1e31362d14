"""A node that is set up for a closed network as the guide says refuses its own operator's commands and its Prometheus.

Promise: "give each node the settings `tls_certificate` and `tls_key`" (closed-networks.md, and step 5 of the changelog's
upgrade). operating.md then uses `status --home`, `key register --home` and, in a halt, `resume --home`, with "Restart no
node that votes". deploy/prometheus.yml scrapes "A node's `admin` address if it has one, and else its `api`".

Steps: node 0 gets a certificate for its host name, as a public authority would give. Here that name is `localhost`, so that
it resolves. A client reads through it. The operator then runs `status --home` and `key register --home`. Node 1 has the
default settings, and is scraped at its `api`.

Expected: both commands work, and the metrics come. Or else the guide asks for the setting `admin`.
Seen: both fail with "certificate not valid for name 127.0.0.1", and so do `schedule propose`, `upgrade-check` and
`resume`. Each needs `--node` with the public URL, which no guide says. /metrics gives 401, so closing a running network
blinds every alert of a node that has no `admin`. The verdict goes by the commands alone.

--control gives both nodes the setting `admin`.
"""

import subprocess

from net import BASE, CONTROL, Setup, main

KEY = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def story(net):
    net.init(4)
    for command in (
        f"{KEY} -subj /CN=authority -keyout ca.key -out ca.pem",
        (
            f"{KEY} -subj /CN=node -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE "
            "-addext subjectAltName=DNS:localhost -keyout net/node0/tls.key -out net/node0/tls.pem"
        ),
    ):
        subprocess.run(command, shell=True, cwd=net.dir, check=True, capture_output=True)
    net.setting(0, 'tls_certificate = "tls.pem"\ntls_key = "tls.key"')
    for i in (0, 1) if CONTROL else ():
        net.setting(i, f'admin = "127.0.0.1:{BASE + 50 + i}"')
    net.env["SSL_CERT_FILE"] = str(net.dir / "ca.pem")
    net.start(0, 1, 2, 3)
    net.voting(1, 2, 3)
    net.blocks(30, 1)
    if net.cli(
        "account", "show", "test:0", *net.network, "--node", f"https://localhost:{BASE + 1}"
    )[0]:
        raise Setup("no client reads through TLS")

    wrong = []
    for command in (("status",), ("key", "register", "--scheme", "ml-dsa-65", "--timeout", 15)):
        status, out = net.cli(*command, "--home", net.home(0))
        wrong += [f"`{command[0]}`: {out.get('error')}"] * bool(status)
    print("/metrics gives", net.http(BASE + 51 if CONTROL else BASE + 3, "/metrics")[0])
    return "\n".join(wrong)


main(story)
