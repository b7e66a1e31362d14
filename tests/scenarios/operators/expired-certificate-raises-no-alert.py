"""A node whose certificate has expired serves no client, and neither its status nor any alert says so.

Promise: closed-networks.md: "give each node the settings `tls_certificate` and `tls_key`". The checklist of operating.md
relies on deploy/alerts.yml: "A `page` alert reaches a person". `keyturn_caught_up` is "1 if this node serves clients".

Steps: a node has a certificate that ends after 40 s, and Prometheus watches it with the files of deploy/. Well before that
end the operator puts a renewed certificate in its place, as a tool for renewals does. No guide asks for more. After the end,
a bank pays.

Expected: the node serves the renewed certificate, or an alert says that clients cannot reach it.
Seen: the payment fails with "certificate expired". The node logs nothing, `keyturn status` is content, and no alert is even
pending. Certificates that were issued for the launch all end on the same day, so all nodes go dark together.

--control: the node is restarted after the renewal.
It needs `faketime`, with which `openssl` dates the short certificate.
"""

import shutil
import time

from ceremony import BASE, CONTROL, main


def story(net):
    net.found(1, accounts=("treasury", "bank"))
    net.certificate("short", days=1, clock=("faketime", "-f", f"-{86400 - 40}"))
    end = time.time() + 40
    shutil.copy(net.dir / "short.pem", net.home(0) / "cert.pem")
    net.up()
    net.pay("before", net.ids["bank"])
    shutil.copy(net.dir / "cert.pem", net.home(0) / "cert.pem")
    if CONTROL:
        net.stop(0)
        net.up()
    net.prometheus(nodes=[BASE + 2])
    time.sleep(max(0, end + 3 - time.time()))
    status, out = net.cli("transfer", "--from", "treasury", "--to", net.ids["bank"], "--amount", 1,
                          "--reference", "after", "--timeout", 10, *net.at())  # fmt: skip
    if status and not net.within(30, net.alerts):
        return f"no alert is pending, and the payment failed: {out['error']['message']}"


main(story)
