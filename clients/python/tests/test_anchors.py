"""What a client remembers between runs, against nodes that serve written histories."""

import re
import threading
import time
from copy import copy
from dataclasses import replace

import httpx
import pytest

from keyturn import Checkpoint, Client, Fork, Invalid, KeyturnError, Suite, Verifier, encode
from keyturn.anchors import AnchorFile
from keyturn.blocks import Handover, HandoverDiff
from keyturn.encoding import U32
from keyturn.proof_writer import ProofWriter
from written_chain import Chain, found, members

GENESIS = found("anchors")


def history(plan, height, mark=0):
    """`plan` has the suite of each epoch after the first. Each has a committee of its own."""
    chain = Chain(GENESIS)
    for epoch, suite in enumerate(plan, 1):
        chain.plan(10 * epoch, suite)
    chain.grow(4)
    chain.add(state=bytes([mark]) * 32)
    chain.grow(height)
    return chain


TRUE = history(["classical", "hybrid", *["lattice"] * 4], 65)
# Whoever has every classical key can seal these. They part from the true one at height 5.
FORGED = {"short": history(["classical"], 70, 1), "long": history(["classical"] * 8, 90, 1)}


class Nodes(httpx.BaseTransport):
    """Serves each history under its name as the host. A page holds two handovers."""

    def __init__(self, fail_after=None):
        self.asked, self.fail_after = [], fail_after

    def handle_request(self, request):
        chain = FORGED.get(request.url.host, TRUE)
        path = request.url.raw_path.decode()
        self.asked.append(path)
        numbers = [int(number) for number in re.findall(r"[/=](\d+)", path)]
        if "handovers" in path:
            if self.fail_after is not None and numbers[0] >= self.fail_after:
                raise httpx.ReadError("cut off")
            return self.handovers(chain, numbers[0], "diffs" in path, request.url.host)
        if path == "/v1/status":
            return httpx.Response(200, json={"height": max(chain.headers)})
        if path == "/readyz":
            return httpx.Response(200)
        if max(numbers) > max(chain.headers):
            return httpx.Response(404, json={"error": {"code": "not_found", "message": ""}})
        header = chain.headers[numbers[0]]
        if "next-committee" in path:
            committee = chain.committee(header.height + 1)
            return httpx.Response(200, content=encode(header) + encode(committee))
        fields = {"header": header}
        if "evidence" in path:
            fields["evidence"] = chain.evidence(header)
        if "ancestry" in path:
            fields["ancestry"] = chain.ancestry(*numbers)
        return httpx.Response(200, json={name: encode(v).hex() for name, v in fields.items()})

    def handovers(self, chain, after, as_diffs, host):
        items = []
        for new in chain.committees[after + 1 : after + 3]:
            whole, old = chain.handover(new, new.first_height - 1), chain.committees[new.number - 1]
            changed = replace(new, members=tuple(m for m in new.members if m not in old.members))
            items.append(HandoverDiff(whole.header, whole.seal, changed, ()) if as_diffs else whole)
        kind = tuple[HandoverDiff, ...] if as_diffs else tuple[Handover, ...]
        body = encode(len(chain.committees) - 1, U32) + encode(tuple(items), kind)
        return httpx.Response(200, content=body)

    def pages(self):
        return [int(path.split("=")[1]) for path in self.asked if "handovers" in path]


def connect(*hosts, nodes=None, at=None, **options):
    checkpoint = Checkpoint(at, TRUE.hashes[at]) if at else None
    options = {"timeout_s": 300, "patience_s": 300, "checkpoint": checkpoint} | options
    urls = [f"http://{host}" for host in hosts]
    return Client(GENESIS, urls, transport=nodes or Nodes(), **options)


@pytest.fixture
def file(state_dir):
    return AnchorFile(state_dir, GENESIS.hash)


def test_handovers_are_fetched_once_however_many_nodes_and_runs(file):
    first, second = Nodes(), Nodes()
    assert connect("a", "b", "c", nodes=first).tip() == TRUE.headers[65]
    client = connect("a", "b", "c", nodes=second)
    assert [client.header(height) for height in (65, 59, 3)] == [
        TRUE.headers[h] for h in (65, 59, 3)
    ]
    assert (first.pages(), second.pages(), client.anchored) == ([0, 2, 4], [], False)
    eras = [(era.from_height, str(era.suite)) for era in file.read().eras]
    assert eras == [(0, "ed25519"), (20, "ed25519+ml-dsa-65"), (30, "ml-dsa-65")]
    assert len(client.verifier.schedule.handovers) == 6


def test_a_run_that_is_cut_off_keeps_its_progress():
    with pytest.raises(KeyturnError):
        connect("a", nodes=(cut := Nodes(fail_after=4)), timeout_s=2).tip()
    connect("a", nodes=(rest := Nodes())).tip()
    assert (cut.pages()[:2], rest.pages()) == ([0, 2], [4])


def test_a_checkpoint_spares_the_handovers_below_it(file):
    assert connect("a", nodes=(nodes := Nodes()), at=45).tip() == TRUE.headers[65]
    assert (nodes.pages(), file.read().checkpoint.height) == ([4], 45)
    connect("a", nodes=(nodes := Nodes()), at=45).tip()
    assert nodes.pages() == []


def test_a_classical_checkpoint_is_too_old_unless_a_forger_hides_the_migration(caplog) -> None:
    for host, at, anchored in (("short", 3, True), ("a", 19, True), ("a", 18, False)):
        client = connect(host, at=at, remember=False)
        client.tip()
        assert client.anchored == anchored
        assert caplog.text.count("Get one of height 19 or later") == (not anchored)
    assert not client.verifier.anchored


@pytest.mark.parametrize("forger", FORGED)
@pytest.mark.parametrize("at", [None, 3], ids=["no checkpoint", "an old checkpoint"])
def test_a_forger_neither_misleads_nor_stops_a_client_that_has_run(file, forger, at):
    assert connect(forger, remember=False, at=at).header(8) == FORGED[forger].headers[8]
    connect("a").tip()
    client = connect(forger, "a", at=at)
    assert (client.tip(), connect(forger, "a", at=at).header(8)) == (
        TRUE.headers[65],
        TRUE.headers[8],
    )
    with pytest.raises(KeyturnError) as error:
        connect(forger, at=at, timeout_s=1).header(8)
    assert not isinstance(error.value, Fork)
    assert file.read().committee == TRUE.committees[-1]


def test_a_node_that_hangs_in_the_handovers_does_not_hold_up_the_next():
    class Hanging(Nodes):
        def handovers(self, chain, after, as_diffs, host):
            if host == "hangs":
                done.wait()
            return super().handovers(chain, after, as_diffs, host)

    done = threading.Event()
    try:
        assert connect("hangs", "a", nodes=Hanging(), patience_s=1).header(65) == TRUE.headers[65]
    finally:
        done.set()


def test_a_node_that_gives_true_handovers_slowly_is_overtaken():
    class Dripping(Nodes):
        def handovers(self, chain, after, as_diffs, host):
            if host == "drips":
                time.sleep(1.5)
                dripped.append(after)
                chain = copy(chain)
                chain.committees = chain.committees[: after + 2]
            return super().handovers(chain, after, as_diffs, host)

    dripped = []
    assert connect("drips", "a", nodes=Dripping(), patience_s=2).header(65) == TRUE.headers[65]
    assert len(dripped) < 4


def test_a_later_checkpoint_replaces_an_anchor_that_it_descends_from(file):
    connect("a").header(15)
    connect("a", at=45).header(45)
    assert (file.read().header.height, file.read().checkpoint.height) == (45, 45)


def test_an_anchor_only_advances(file):
    slow = connect("a")
    connect("a").tip()
    assert slow.header(15) == TRUE.headers[15]
    assert file.read().committee.number == 6


def test_a_checkpoint_that_contradicts_the_anchor_names_the_file(file):
    connect("short").tip()
    client = connect("a", at=45)
    for _ in range(2):
        with pytest.raises(Fork, match=re.escape(f"delete {file.path}")):
            client.tip()


def test_a_damaged_anchor_is_an_error_and_an_unwritable_one_a_warning(file, tmp_path):
    connect("a").tip()
    whole = file.path.read_bytes()
    for damaged in (b"", whole[:-1], whole[:50] + b"\xff" + whole[51:]):
        file.path.write_bytes(damaged)
        with pytest.raises(Invalid, match=re.escape(str(file.path))):
            connect("a")
    with pytest.warns(UserWarning, match="cannot keep an anchor"):
        assert connect("a", state_dir=file.path / "below a file").tip() == TRUE.headers[65]


@pytest.mark.parametrize(
    ("at", "height", "count"), [(None, 35, 3), (3, 35, 3), (25, 45, 3), (45, 35, 0)]
)
def test_a_proof_file_is_the_same_with_or_without_an_anchor(at, height, count):
    def write(client):
        client.header(height)
        queries, header = client._queries, TRUE.headers[height]
        return queries.ask(lambda r: ProofWriter(queries.trust).write(r.node, header, None))

    fresh = write(connect("a", at=at, remember=False))
    connect("a", at=at).tip()
    later = write(connect("a", at=at))
    assert [h.header for h in later.handovers] == [h.header for h in fresh.handovers]
    assert len(later.handovers) == count
    checkpoint = Checkpoint(at, TRUE.hashes[at]) if at else None
    assert Verifier(GENESIS, checkpoint).verify(later) == TRUE.headers[height]


def test_a_difference_adds_changes_and_removes_members():
    old, (one, two, three) = TRUE.committees[0], members(Suite.parse("classical"))
    whole = TRUE.handover(TRUE.committees[1], 9)
    changed = replace(old, members=(replace(one, weight=9), replace(one, id=7)))
    new = HandoverDiff(whole.header, whole.seal, changed, (two.id,)).apply(old).committee
    assert new.members == (changed.members[0], three, changed.members[1])
