"""Times single payments that threads make from one wallet, on a running test network."""

import argparse
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from keyturn import Client, Genesis, Wallet

RECEIVERS = 40


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="that of `keyturn localnet up`")
    parser.add_argument("--node", action="append", required=True)
    parser.add_argument("--threads", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=20)
    args = parser.parse_args()
    shops = [Wallet.load_test(args.dir, 1 + it).account for it in range(RECEIVERS)]
    genesis = Genesis.load(args.dir / "genesis.json")
    with TemporaryDirectory() as scratch, Client(genesis, args.node, state_dir=scratch) as client:
        founder = Wallet.load_test(args.dir, 0)
        bank = Wallet.create(Path(scratch, "bank"), "lattice")
        funds = client.account(founder.account).balance // 2
        client.open(founder, bank.keys, funds, secrets.token_hex(16))
        start, used = time.monotonic(), time.process_time()

        def pay_until_the_end(thread: int) -> list[float]:
            waits = []
            while (due := time.monotonic()) < start + args.seconds:
                client.pay(bank, shops[thread % RECEIVERS], 1, secrets.token_hex(16))
                waits.append(time.monotonic() - due)
            return waits

        with ThreadPoolExecutor(args.threads) as threads:
            each = threads.map(pay_until_the_end, range(args.threads))
            waits = sorted(wait for some in each for wait in some)
        count, seconds, used = len(waits), time.monotonic() - start, time.process_time() - used
        if (moved := funds - client.account(bank.account).balance) != count:
            raise SystemExit(f"{count} payments of 1 moved {moved}")
    p50, p99 = (waits[int(count * share)] * 1000 for share in (0.5, 0.99))
    print(f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, {used / count * 1e6:.0f} µs of processor time each")
    print(f"{count / seconds:.0f} payments/s")


if __name__ == "__main__":
    main()
