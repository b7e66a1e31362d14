"""The client follows a real network through both migrations."""

import httpx
import pytest

from keyturn import (
    Checkpoint,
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
