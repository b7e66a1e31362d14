"""A real Prometheus with the configuration and the alerts of deploy/, and this run's ports in them."""

import http.client
import json
import os
import shutil
import subprocess
import urllib.parse
from pathlib import Path

from net import BASE, expect

PORT = BASE + 190


class Prometheus:
    def __init__(self, net, node, gateway=None):
        expect(shutil.which("prometheus"), "it needs prometheus")
        deploy = Path(os.environ["KEYTURN_SRC"]) / "deploy"
        shutil.copy(deploy / "alerts.yml", net.dir)
        head, *jobs = (deploy / "prometheus.yml").read_text().split("  - job_name:")
        ports = {"127.0.0.1:7601": node, "127.0.0.1:7650": gateway}
        jobs = [
            job.replace(old, f"127.0.0.1:{new}")
            for job in jobs
            for old, new in ports.items()
            if new and old in job
        ]
        (net.dir / "prometheus.yml").write_text("  - job_name:".join([head, *jobs]))
        command = [
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            f"--web.listen-address=127.0.0.1:{PORT}",
        ]
        net.procs["prometheus"] = subprocess.Popen(command, cwd=net.dir, stderr=subprocess.DEVNULL)
        net.until(
            "Prometheus has scraped twice",
            lambda: len(self.query("count_over_time(up[1m]) >= 2")) == len(jobs),
        )

    def get(self, path):
        link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=10)
        try:
            link.request("GET", f"/api/v1/{path}")
            return json.loads(link.getresponse().read())["data"]
        except (OSError, ValueError, http.client.HTTPException):
            return {}
        finally:
            link.close()

    def query(self, text):
        return self.get("query?" + urllib.parse.urlencode({"query": text})).get("result", [])

    def fired(self):
        """The alerts that have fired since its start."""
        return sorted(
            {
                it["metric"]["alertname"]
                for it in self.query('max_over_time(ALERTS{alertstate="firing"}[1h])')
            }
        )
