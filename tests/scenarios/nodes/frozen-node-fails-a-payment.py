"""With one named node frozen, a payment that meets a moment's refusal of the others never asks them again, and fails.

Promise (docs/integrating.md, "Connect"): "One honest node that is up is enough, and the others can only cost time."

Steps:
1. A client names four validators and a follower. The follower is frozen, as a machine is that has lost its power.
2. The validators restart. `transfer` and `account show` begin while the first two still say `catching_up`.
3. Within a few seconds the validators commit blocks and answer again.

Expected: both commands succeed soon after that, as they do when the follower is dead and refuses connections.
Seen: both wait for the frozen node alone, and then fail, long after the network is well.
With --control, the follower is killed and not frozen.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from net import CONTROL, Setup, main


def story(net):
    net.init(4, "--block-ms", 200, "--accounts", 10)
    net.up()
    net.configure(4, None, range(4))
    net.start(4)
    net.until("the follower is ready", lambda: net.get(4, "/readyz")[0] == 200)
    net.kill(4) if CONTROL else net.pause(4)
    nodes = (*net.network, "--node", ",".join(map(net.url, range(5))))

    def timed(*args):
        status, out = net.cli(*args, *nodes)
        return status, out.get("error"), time.time() - start

    net.kill(0, 1, 2, 3)
    net.start(0, 1)
    net.until("two validators listen", lambda: net.status(0) and net.status(1))
    start = time.time()
    with ThreadPoolExecutor(2) as pool:
        runs = {
            "transfer": pool.submit(
                timed,
                "transfer",
                "--from",
                "test:0",
                "--to",
                "test:1",
                "--amount",
                5,
                "--reference",
                "PAY-1",
            ),
            "account show": pool.submit(timed, "account", "show", "test:1"),
        }
        time.sleep(0.5)
        net.start(2, 3)
        net.until(
            "the validators are ready",
            lambda: all(net.get(i, "/readyz")[0] == 200 for i in range(4)),
        )
        well = time.time() - start
        print(f"all four validators are ready after {well:.1f} s")
    if well > 8:
        raise Setup("the restart took too long")
    wrong = []
    for name, run in runs.items():
        status, error, seconds = run.result()
        print(f"{name}: exit {status} after {seconds:.1f} s {error or ''}")
        if status != 0:
            wrong.append(f"`{name}` fails with `{error['code']}` {seconds - well:.0f} s after")
    return wrong and f"{' and '.join(wrong)} four named nodes were ready"


main(story)
