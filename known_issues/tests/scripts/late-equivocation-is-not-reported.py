"""A validator's two processes both sign, and the second one's votes come a moment after the block has committed. The honest
nodes get both, but none reports an equivocation.

Four validators; node 4 is a copy of 3 that cannot reach it. Both start together, as in known bug 16. What node 4 sends
takes 300 ms. --control makes all links about alike, so that both come before the commit. Needs `cc`."""

import re
import shutil
import time
from pathlib import Path

from ktnet import Links, Net, SetupFailed, get, main


def trial(control):
    with Net(4, "--accounts", 10, "--epoch-blocks", 7200, log="info,timeline=debug") as net:
        shutil.copytree(net.home(3), net.home(4))
        path = f"{net.home(4)}/config.toml"
        text = (
            Path(path)
            .read_text()
            .replace(f'p2p = "127.0.0.1:{net.base + 6}"', f'p2p = "127.0.0.1:{net.base + 8}"')
        )
        Path(path).write_text(text.replace(f':{net.base + 7}"', f':{net.base + 9}"'))
        net.n = 5
        links = Links(net)
        links.set(3, 4, cut=1)
        links.set(4, 3, cut=1)
        net.start(0, 1)
        time.sleep(4)
        net.start(3, 4)
        time.sleep(1.5)
        for honest in range(3):
            links.set(3, honest, ms=300)
            links.set(4, honest, ms=300)
        end = time.time() + 6
        while not (net.status(3).get("voting") and net.status(4).get("voting")):
            if time.time() > end:
                raise SetupFailed("only one copy votes")
            time.sleep(0.02)
        net.start(2)
        for honest in range(3):
            links.set(3, honest, ms=50 if control else 0)
            links.set(4, honest, ms=60 if control else 300)
            for other in range(3):
                links.set(honest, other, ms=40 if control and other != honest else 0)
        end = time.time() + 20
        while time.time() < end and net.status(3).get("voting") and net.status(4).get("voting"):
            time.sleep(0.5)
        time.sleep(5)
        proposed = {
            i: {
                re.search(r"height=(\d+)", line)[1]
                for line in net.text(f"node{i}.log").splitlines()
                if "sent_proposal" in line
            }
            for i in (3, 4)
        }
        both, reasons = (
            sorted(proposed[3] & proposed[4]),
            [net.status(i).get("reason", "voting")[:60] for i in (3, 4)],
        )
        reported = [len(get(net.api(i) + "/v1/equivocations")["equivocations"]) for i in range(3)]
        net.say(f"both proposed at {both}; they say {reasons}; reported by the honest: {reported}")
        if not any(reported) and len(both) < 3:
            raise SetupFailed("the copies did not both propose often enough")
        return (
            not any(reported)
            and f"both copies proposed at {len(both)} heights, and no honest node reports it"
        )


main(trial)
