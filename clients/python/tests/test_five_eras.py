"""A real network leaves lattices behind, under load and while its validators are killed."""

import json
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from threading import Event

import httpx

from keyturn import (
    Checkpoint,
    HeaderRun,
    VerifiedReceipt,
    Verifier,
    Wallet,
    decode_frames,
    verify_history,
)
from local_network import LocalNetwork

FAST, SMALL = "slh-dsa-sha2-128f", "slh-dsa-sha2-128s"
ERAS = ["ed25519", "ed25519+ml-dsa-65", "ml-dsa-65", f"ml-dsa-65+{FAST}", FAST]


def keep_loading(network, done: Event) -> list[dict]:
    """Returns every row that was sent."""
    rows = []
    for seed in count(1):
        history = network.directory / f"history-{seed}"
        network.run(
            "load",
            "--rate=50",
            "--seconds=5",
            "--timeout=300",
            "--seed",
            seed,
            "--history",
            history,
        )
        rows += map(json.loads, history.read_text().splitlines())
        if done.is_set():
            break
    return rows


def anchored_by_each(
    network: LocalNetwork, checkpoint: Checkpoint, paid: VerifiedReceipt, state: Path
) -> dict[str, bool]:
    """Whether each kind of verifier calls itself anchored, once it has verified `paid`."""
    with network.client(checkpoint=checkpoint, state_dir=state) as first:
        verifier = Verifier(network.genesis, checkpoint)
        verifier.verify(first.receipt(paid.order.id).proof)
    with network.client(checkpoint=checkpoint, state_dir=state) as restarted:
        verifiers = {"first run": first, "restarted": restarted, "offline": verifier}
    verdicts = {name: it.anchored for name, it in verifiers.items()}
    for command in (
        ("receipt", "get", paid.order.id.hex(), f"--out={state}/receipt"),
        ("receipt", "verify", f"{state}/receipt"),
        ("audit", "--genesis", "net/genesis.json", "--node", network.urls[0]),
    ):
        name = " ".join(command[:2])
        report = network.run(*command, "--checkpoint", checkpoint, XDG_STATE_HOME=str(state / name))
        verdicts[name] = report["anchored"]
    return verdicts


def test_five_eras_lose_nothing_and_both_verifiers_follow_them(
    network, client, bank, shop, tmp_path, caplog
):
    receipts, done = [client.pay(bank, shop, 1, "era-0")], Event()
    with ThreadPoolExecutor() as pool:
        load = pool.submit(keep_loading, network, done)
        try:
            for index, suite in enumerate(ERAS[1:]):
                if suite == FAST:
                    network.enact("--retire", "ml-dsa-65")
                network.localnet("migrate", "--suite", suite)
                network.localnet("kill", index)
                # Three are left, so the one that was killed in the last era must vote again.
                receipts.append(client.pay(bank, shop, 1, f"era-{index + 1}"))
                network.localnet("up")
            network.localnet("kill", *range(4))
            network.localnet("up")
        finally:
            done.set()
    rows = load.result()
    assert all(row["height"] for row in rows)

    # Each client reads the key files of the other, and each library checks the other's signatures.
    for suite in (SMALL, FAST):
        wallet = network.fund(tmp_path / suite, suite)
        assert client.pay(wallet, shop, 1, "by-python").settled
        network.run("transfer", "--from", tmp_path / suite, "--to=test:1", "--amount=1", "--again")
    network.run(
        "account", "rekey", "--without-backup", tmp_path / "bank", "--suite", f"ed25519+{SMALL}"
    )
    network.party = rekeyed = Wallet.load(tmp_path / "bank")
    last = client.pay(rekeyed, shop, 1, "rekeyed")
    assert last.settled

    schedule = client.verifier.schedule
    assert [str(schedule.committee(receipt.height).suite) for receipt in receipts] == ERAS
    assert all(Verifier(network.genesis).verify(it.proof).outcome.settled for it in receipts)
    with httpx.Client(
        base_url=network.urls[0], headers=network.observers_headers(), trust_env=False, timeout=300
    ) as node:
        for row in rows:
            found = node.get(f"/v1/transfers/{row['id']}").raise_for_status().json()
            assert found["height"] == row["height"]
        epochs = last.height // network.genesis.epoch_blocks
        runs = decode_frames(HeaderRun, node.get(f"/v1/archive/runs?from=0&to={epochs}").content)
    head = verify_history(network.genesis, runs, schedule.handovers)
    assert head.height >= receipts[-1].height

    audit = network.run(
        "audit",
        "--genesis=net/genesis.json",
        "--node",
        network.urls[0],
        "--depth=transfers",
        "--as=net/node0",
    )
    assert audit["ok"]
    assert [era["suite"] for era in audit["eras"]] == ERAS

    # The last block under ML-DSA alone is the oldest checkpoint that still anchors anyone.
    least = audit["eras"][3]["from_height"] - 1
    for height in (*(it.height for it in receipts), least - 1, least):
        state = tmp_path / f"state-{height}"
        checkpoint = Checkpoint(height, client.header(height).hash)
        caplog.clear()
        verdicts = anchored_by_each(network, checkpoint, last, state)
        assert verdicts == dict.fromkeys(verdicts, height >= least), height
        warnings = caplog.text.count(f"Get one of height {least} or later")
        assert warnings == (0 if height >= least else 3)
