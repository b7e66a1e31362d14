"""On a node that has any other client, the JSON stream of commits with transfers never gets past a block of over 48 MiB.

Four validators with blocks of 64 MiB take lattice transfers. Afterwards a reader takes the stream from the largest block
at 100 MB/s, five times, while /healthz is probed twice a second. --control leaves the probes out. It needs 1 GB of disk."""

import http.client
import threading
import time
import urllib.error
import urllib.request

from ktnet import Net, SetupFailed, get, main


def trial(control):
    with Net(
        4,
        "--accounts",
        2000,
        "--epoch-blocks",
        7200,
        "--max-block-bytes",
        64 << 20,
        "--block-ms",
        4000,
    ) as net:
        net.start(*range(4))
        net.await_voting()
        net.load(
            "--rate",
            6000,
            "--seconds",
            14,
            "--suite",
            "lattice",
            "--accounts",
            200,
            "--timeout",
            90,
        ).wait(200)
        if net.crashed():
            raise SetupFailed(f"a node has ended: {net.crashed()}")
        size = lambda h: len(
            urllib.request.urlopen(
                f"{net.api(0)}/v1/archive/bodies?from={h}&to={h}", timeout=20
            ).read()
        )
        most, height = max((size(h), h) for h in range(1, net.status(0, 30)["height"] + 1))
        if most < 49 << 20:
            raise SetupFailed(f"the largest block has only {most} bytes")

        def probe():
            while True:
                get(net.api(0) + "/healthz", raw=True)
                time.sleep(0.5)

        if not control:
            threading.Thread(target=probe, daemon=True).start()
        whole = 0
        for _ in range(5):
            stream, got = (
                urllib.request.urlopen(
                    f"{net.api(0)}/v1/commits?from={height}&transfers=true", timeout=20
                ),
                0,
            )
            try:
                while (piece := stream.readline(1 << 20)) and not piece.endswith(b"\n"):
                    got += len(piece)
                    time.sleep(0.01)
                whole += bool(piece)
                net.say("got the block" if piece else "the stream ended", f"after {got >> 20} MiB")
            except (OSError, http.client.HTTPException) as error:
                net.say(f"cut off after {got >> 20} MiB: {type(error).__name__}")
            stream.close()
            time.sleep(0.5)
        net.say(
            f"block {height} has {most >> 20} MiB; evictions: {net.metrics(0)['http_evictions_total']:.0f}"
        )
        return (
            whole < 5 and f"{5 - whole} of 5 readers of the stream were cut off in block {height}"
        )


main(trial)
