"""A client with a checkpoint meets a chain that has lost that block, and has gone on."""

import shutil
import time

import pytest

from keyturn import Checkpoint, NodeError
from local_network import LocalNetwork


def test_a_remembered_anchor_does_not_vouch_for_a_history_that_lacks_its_checkpoint(tmp_path):
    network, home = LocalNetwork(tmp_path, "--validators=1"), tmp_path / "net/node0"
    backup = shutil.copytree(home, tmp_path / "backup")
    with network.running():
        network.run("transfer", "--from=test:0", "--to=test:1", "--amount=1")
        with network.client(remember=False) as client:
            lost = client.tip()
        checkpoint = Checkpoint(lost.height, lost.hash)
        for _ in range(2):
            with network.client(checkpoint=checkpoint) as client:
                client.tip()
    for path in list(home.rglob("*")):
        if (old := backup / path.relative_to(home)).is_file():
            path.write_bytes(old.read_bytes())
        elif path.is_file():
            path.unlink()
    # An operator's false word makes the backup vote again, as a volume's snapshot would.
    network.run("record", "declare-unused", "--home", home)
    with network.running():
        with network.client(remember=False) as client:
            while client.tip().height <= lost.height:
                time.sleep(0.05)
        client = network.client(checkpoint=checkpoint)
        with client, pytest.raises(NodeError, match="lacks the checkpoint"):
            client.tip()
