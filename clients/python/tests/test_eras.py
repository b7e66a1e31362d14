"""The client follows a real network through both migrations."""

import shutil
import time
from dataclasses import replace

import httpx
import pytest

from keyturn import (
    Checkpoint,
    Client,
    Genesis,
    HeaderRun,
    Invalid,
    NodeError,
    Verifier,
    decode_frames,
    verify_history,
)


def test_receipts_history_and_checkpoints_span_three_eras(network, client, bank, shop, tmp_path):
    receipts = [client.pay(bank, shop, 1, "classical")]
    for suite in ("hybrid", "lattice"):
        network.localnet("migrate", "--suite", suite)
        receipts.append(client.pay(bank, shop, 1, suite))
    schedule, last = client.verifier.schedule, receipts[-1].height
    suites = [str(schedule.committee(receipt.height).suite) for receipt in receipts]
    assert suites == ["ed25519", "ed25519+ml-dsa-65", "ml-dsa-65"]
    assert suites == [str(suite) for _, suite in schedule.eras()]

    # The first block's own certificate may be pruned by now, which leaves its seal.
    assert client.header(1).parent == network.genesis.hash
    url = f"{network.urls[0]}/v1/archive/runs?from=0&to={last // network.genesis.epoch_blocks}"
    runs = decode_frames(HeaderRun, httpx.get(url, trust_env=False, timeout=300).content)
    head = verify_history(network.genesis, runs, schedule.handovers)
    assert head == client.header(head.height)
    assert head.height >= schedule.newest.first_height

    checkpoint = Checkpoint(receipts[1].height, receipts[1].proof.header.hash)
    with pytest.raises(Invalid, match="at or below the checkpoint"):
        Verifier(network.genesis, checkpoint).verify(receipts[0].proof)
    for receipt, proved_by in zip(receipts, ("hashes", "hashes", "certificate"), strict=True):
        with network.client(checkpoint=checkpoint) as anchored:
            (tmp_path / "proof").write_bytes(anchored.receipt(receipt.order.id).proof.to_bytes())
        verified = network.run("receipt", "verify", tmp_path / "proof", "--checkpoint", checkpoint)
        assert verified["proved_by"] == proved_by

    with (
        network.client(checkpoint=Checkpoint(checkpoint.height, bytes(32))) as elsewhere,
        pytest.raises(NodeError, match="checkpoint"),
    ):
        elsewhere.account(bank.account)

    # Every node has written the same checkpoint, which counts once it lies beside the genesis.
    written = [network.directory / f"net/node{index}/genesis.checkpoint" for index in range(4)]
    give_up = time.monotonic() + 180
    while not all(file.exists() for file in written) and time.monotonic() < give_up:
        time.sleep(0.05)
    assert len({file.read_bytes() for file in written}) == 1
    shutil.copy(written[0], tmp_path)
    genesis = Genesis.load(shutil.copy(network.directory / "net/genesis.json", tmp_path))
    assert genesis.checkpoint.height + 1 == schedule.eras()[1][0]
    with pytest.raises(Invalid, match="at or below the checkpoint"):
        Verifier(genesis).verify(receipts[0].proof)
    assert Verifier(genesis).verify(receipts[2].proof).outcome.settled
    with Client(genesis, network.urls, timeout_s=300) as anchored:
        anchored.speak_for(bank)
        assert Verifier(genesis).verify(anchored.receipt(receipts[0].order.id).proof)
    assert verify_history(genesis, runs, schedule.handovers) == head
    forged = replace(receipts[0].proof, subject=replace(genesis.checkpoint_header, round=99))
    (tmp_path / "genesis.checkpoint").write_bytes(forged.to_bytes())
    with pytest.raises(Invalid, match="lacks the checkpoint"):
        verify_history(Genesis.load(tmp_path / "genesis.json"), runs, schedule.handovers)
    (tmp_path / "genesis.checkpoint").write_bytes(b"damaged")
    with pytest.raises(Invalid, match=r"genesis\.checkpoint"):
        Genesis.load(tmp_path / "genesis.json")
