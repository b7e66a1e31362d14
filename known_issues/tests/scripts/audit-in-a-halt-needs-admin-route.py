"""The chain has halted and a node is restarted. With `admin` set, as the checklist asks, `audit` and `export` through
its API fail after the timeout. --control leaves `admin` out."""

import time

from rig import BASE, CONTROL, main, say


def story(r):
    r.localnet()
    config = r.dir / "net/node0/config.toml"
    if not CONTROL:
        config.write_text(f'admin = "127.0.0.1:{BASE + 20}"\n' + config.read_text())
    r.start(0, 1, 2, 3)
    r.voting(0, 1, 2, 3)
    r.blocks(0, 25)
    r.stop(0, 1, 2, 3)
    r.start(0)
    time.sleep(6)
    say("height", r.height(0))
    audit = r.json(
        "audit", "--genesis", "net/genesis.json", "--node", r.url(0), "--timeout", 10, check=False
    )
    export = r.json("export", "--node", r.url(0), "--archive", "copy", "--timeout", 10, check=False)
    say("audit:", audit.get("error") or audit["ok"])
    say("export:", export)
    if not audit.get("ok") or "error" in export:
        return "audit and export fail on a node that was started in a halt"


main(story)
