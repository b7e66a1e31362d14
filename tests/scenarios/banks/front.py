"""A real nginx with deploy/nginx.conf, and this run's ports and files in it."""

import os
import shutil
import socket
import subprocess
from pathlib import Path

from certs import SERVER, Issued
from net import BASE, expect

PORT = BASE + 180
NAME, URL = f"https://127.0.0.1:{PORT}", f"https://bank:secret@127.0.0.1:{PORT}"


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def nginx(net, change=lambda text: text):
    """Stands before node 0. Programs that are started later trust its certificate."""
    expect(shutil.which("nginx"), "it needs nginx")
    authority = Issued(net.dir, "authority")
    own = Issued(net.dir, "proxy", authority, SERVER, hosts=["127.0.0.1"])
    net.env["SSL_CERT_FILE"] = str(authority.pem)
    (net.dir / "users").write_text("bank:{PLAIN}secret\n")
    text = (Path(os.environ["KEYTURN_SRC"]) / "deploy/nginx.conf").read_text()
    for old, new in {
        "127.0.0.1:7601": f"127.0.0.1:{BASE + 1}",
        "listen 443": f"listen 127.0.0.1:{PORT}",
        "/etc/keyturn/proxy/certificate.pem": own.pem,
        "/etc/keyturn/proxy/key.pem": own.key_file,
        "/etc/keyturn/proxy/users": net.dir / "users",
    }.items():
        text = text.replace(old, str(new))
    folders = "".join(
        f"{it}_temp_path {net.dir}/{it};"
        for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    outer = f"daemon off; master_process off; pid {net.dir}/nginx.pid; events {{ worker_connections 4096; }}"
    (net.dir / "nginx.conf").write_text(
        f"{outer} http {{ access_log {net.dir}/access.log; {folders}\n{change(text)} }}"
    )
    net.procs["nginx"] = subprocess.Popen(
        ["nginx", "-c", net.dir / "nginx.conf", "-e", net.dir / "nginx.log"]
    )
    net.until("nginx listens", lambda: listens(PORT))
