"""No one node holds up or misleads either client, whichever kind of answer it spoils in whichever way.

Each use first runs through a proxy that spoils nothing, which shows the kinds of answer that it needs.
Each kind meets a few of the further faults in each use, and all if KEYTURN_EVERY_FAULT is set.
"""

import json
import os
import secrets
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime
from itertools import product
from pathlib import Path
from queue import Queue

import httpx
import pytest

from keyturn import Client, NodeError, Order, Pay, Payment, Signer, Timeout, Wallet
from keyturn.refusals import LASTING_CODES
from local_network import LocalNetwork
from spoiling import FAULTS, FURTHER_FAULTS, REFUSALS, Spoiler

AT_ONCE = 6
FURTHER_FAULTS_A_ROUTE = len(FURTHER_FAULTS) if "KEYTURN_EVERY_FAULT" in os.environ else 3
USES = []


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """The account of its wallet `old` has paid both before and under protocol version 4."""
    directory = tmp_path_factory.mktemp("network")
    network = LocalNetwork(directory, "--validators=1", version=3, window_blocks=3000, release=True)
    with network.running():
        old = network.fund(directory / "old")
        paying = ("transfer", "--from=old", "--to=old", "--amount=1", "--reference")
        network.run(*paying, "EARLY")
        network.enact("--protocol-version=4")
        network.run(*paying, "LATE")
        shutil.rmtree(old.directory / "sent")
        network.upgrade()
        network.localnet("migrate", "--suite=hybrid")
        yield network


class Scene:
    """A new machine that names `nodes`. Its account has just paid 1 to the shop, from elsewhere."""

    def __init__(self, network, nodes, index, directory):
        self.network, self.nodes, self.directory = (
            network,
            nodes,
            Path(tempfile.mkdtemp(dir=directory)),
        )
        self.client = Client(network.genesis, nodes, state_dir=self.directory, timeout_s=300)
        self.honest = network.client(remember=False)
        funder, self.shop = (
            Wallet.load_test(network.directory / "net", index + it) for it in (0, 100)
        )
        self.bank = Wallet.create(self.directory / "bank", "classical")
        self.honest.open(funder, self.bank.keys, 100, self.honest.new_reference(funder))
        self.to, self.elsewhere = self.shop.account, Wallet(self.bank.signer(self.bank.keys))
        self.paid = self.honest.pay(self.elsewhere, self.to, 1, "PAID")
        self.income = self.honest.account(self.to).balance

    def run(self, command):
        names = {"BANK": self.bank.directory, "SHOP": self.to.hex()}
        words = (
            self.directory / it[2:] if it.startswith("./") else names.get(it, it)
            for it in command.split()
        )
        nodes = ("--node", ",".join(self.nodes), "--timeout=300")
        return self.network.run(*words, *nodes, XDG_STATE_HOME=str(self.directory))

    def has_left(self, balance):
        return self.honest.account(self.bank.account).balance == balance

    def rows(self):
        return [Payment(self.to, 1, name) for name in ("PAID", "NEW-1", "NEW-2")]

    def write_rows(self):
        lines = (f"{to.hex()},{amount},{name}\n" for to, amount, name, *_ in self.rows())
        (self.directory / "rows.csv").write_text("to,amount,reference\n" + "".join(lines))

    def old(self):
        return Wallet.load(shutil.copytree(self.network.directory / "old", self.directory / "old"))

    def joint(self):
        holders = [
            Wallet.create(self.directory / name, "classical").keys for name in ("ann", "bob")
        ]
        return Wallet.create_joint(self.directory / "joint", 2, holders)


def use(function):
    USES.append(pytest.param(function, id=function.__name__))
    return function


@use
def account_show(it):
    shown = it.run("account show SHOP")
    assert (shown["balance"], shown["frozen"]) == (str(it.income), False)


@use
def account_statement(it):
    assert it.run("account statement BANK")["closing_balance"] == "99"


@use
def account_follow(it):
    it.run("account follow BANK --cursor ./cursor --out ./lines --once")
    assert json.loads((it.directory / "lines").read_text())["amount"] == "100"


@use
def account_open_and_rekey(it):
    it.joint()
    it.run("account open ./joint --from BANK --amount 9 --reference OPEN")
    assert it.run("account rekey BANK --without-backup --suite lattice")["outcome"] == "settled"
    assert it.has_left(90)


@use
def transfer(it):
    for name in ("PAID", "NEW"):
        it.run(f"transfer --from BANK --to SHOP --amount 1 --reference {name} --receipt ./receipt")
    assert it.has_left(98)


@use
def pay(it):
    it.write_rows()
    assert it.run("pay ./rows.csv --from BANK --results ./results.csv")["earlier"] == 1
    assert it.has_left(97)


@use
def payment_draft_sign_and_submit(it):
    it.write_rows()
    assert it.run("payment draft ./rows.csv --from BANK --out ./draft")["rows"] == 2
    it.run("payment sign ./draft --from BANK --out ./draft")
    report = it.run("payment submit ./draft")
    assert report["settled"] - report["earlier"] == 2
    assert it.has_left(97)


def payment_draft_for_a_signer_with_no_network(it):
    draft, wallet = it.directory / "draft", it.old().directory
    it.run("payment draft --from ./old --to SHOP --amount 1 --reference NEW --out ./draft")
    offline = {"KEYTURN_NETWORK": None, "XDG_STATE_HOME": str(it.directory / "offline")}
    sign = ("payment", "sign", draft, "--from", wallet, "--out", draft)
    it.network.run(*sign, "--genesis=net/genesis.json", **offline)


@use
def payment_draft_of_new_holders(it):
    Wallet.create(it.directory / "new", "hybrid")
    it.run("payment draft --from BANK --new-keys ./new --out ./draft")
    for signer in ("./new", "BANK"):
        it.run(f"payment sign ./draft --from {signer} --out ./draft")
    it.run("payment submit ./draft")
    assert it.honest.account(it.bank.account).keys == Wallet.read_keys(it.directory / "new")


@use
def account_supply_and_statement_of_days(it):
    assert it.run("account supply")["height"] >= it.paid.height
    assert it.run("account statement BANK --from-date 2001-01-01")["closing_balance"] == "99"


@use
def receipt_get(it):
    for which in (it.paid.order.id.hex(), "--from BANK --reference PAID"):
        assert it.run(f"receipt get {which} --out ./receipt")["height"] == it.paid.height


@use
def light_and_checkpoint(it):
    assert it.run("light")["height"] >= it.paid.height
    # By design, `checkpoint take` fails if any node lies.
    taken = it.network.run("checkpoint", "take", "--min-nodes=1")
    proved = it.run(f"checkpoint prove --block 1 --checkpoint {taken['checkpoint']} --out ./proof")
    assert proved["hash"] == it.honest.header(1).hash.hex()


@use
def python_account_and_tip(it):
    assert it.client.account(it.to).balance == it.income
    assert it.client.tip().height >= it.paid.height


@use
def python_statement_and_follow(it):
    assert [entry.change for entry in it.client.statement(it.bank.account).entries] == [100, -1]
    assert next(it.client.follow(it.bank.account)).entry.amount == 100


@use
def python_receipts_and_times(it):
    assert it.client.look_up(it.bank.account, "PAID") == [it.paid]
    assert it.client.verifier.verify(it.client.receipt(it.paid.order.id).proof)
    assert it.client.block_times([1, 2]) == it.honest.block_times([1, 2])


@use
def python_pay_and_pay_many(it):
    assert it.client.pay(it.bank, it.to, 1, "NEW-1").settled
    assert [each.earlier for each in it.client.pay_many(it.bank, it.rows())] == [True, True, False]
    assert it.has_left(97)


@use
def python_open_and_rekey(it):
    assert it.client.open(it.bank, it.joint().keys, 9, it.client.new_reference(it.bank)).settled
    assert it.client.rekey(
        it.bank, Signer.generate("lattice"), "REKEY", without_backup=True
    ).settled
    assert it.has_left(90)


@use
def python_drafts_and_submit(it):
    draft = it.client.sign_draft(it.client.draft(it.bank, it.rows()), it.bank)
    assert [each.settled for each in it.client.submit_draft(draft, it.bank)] == [True, True]
    order = Order(it.bank.account, secrets.token_bytes(16), draft.last_valid, Pay(it.to, 1))
    assert it.client.submit(
        order.sign(it.bank.signer(it.bank.keys), it.network.genesis.hash)
    ).settled
    assert it.has_left(96)


@use
def python_draft_for_a_signer_with_no_network(it):
    old = it.old()
    assert not it.client.draft(old, it.rows()).sign(old, it.network.genesis).lacking


@use
def python_drafts_of_new_holders_and_of_a_move(it):
    assert it.client.check_draft(it.client.draft_move(it.bank, it.to, 1)) > 0
    new = Wallet.create(it.directory / "new", "hybrid")
    draft = it.client.sign_draft(it.client.draft_rekey(it.bank, new.keys), new)
    assert it.client.submit_draft(it.client.sign_draft(draft, it.bank))[0].settled


@use
def python_header_and_statement_of_days(it):
    assert it.client.header(it.paid.height) == it.paid.header
    since = datetime.fromtimestamp(it.paid.time_ms // 1000, UTC)
    assert it.client.statement(it.bank.account, since).entries[-1].change == -1


def spoil_each(network, directory, work, cases_of, is_harsh):
    """If it `is_harsh`, only one honest node is named, and that falters where the liar lies.

    A liar that keeps silent on a new holder's account then looks just like an honest node that is
    away beside one that hides a rekey. So the client must refuse, and succeed with a further node.
    Silence on its status is the same, since a denial counts only once that has named the network.
    """

    def play(liar, index):
        try:
            play_with(liar, index, honest_nodes=1 if is_harsh else 2)
        except (AssertionError, NodeError) as error:
            silences = {"drip", *REFUSALS} - set(LASTING_CODES)
            routes = ("GET /v1/accounts/*", "GET /v1/status")
            is_away = liar.route in routes and liar.fault in silences
            if not (is_harsh and is_away and "only one node says" in str(error)):
                raise
            play_with(liar, index, honest_nodes=2)

    def play_with(liar, index, honest_nodes):
        with ExitStack() as stack:
            urls = network.urls * honest_nodes
            far = [stack.enter_context(Spoiler(url, liar, falters=is_harsh)).url for url in urls]
            scene = Scene(network, [liar.url, *far], index, directory)
            with scene.client, scene.honest:
                work(scene)

    def spoil(case):
        index = accounts.get()
        try:
            with Spoiler(network.urls[0]) as liar:
                if case[1] == "replay":
                    play(liar, index)
                liar.route, liar.fault = case
                play(liar, index)
                return liar.has_spoiled.is_set()
        except Exception as error:  # noqa: BLE001 (the test fails with all of them)
            failures.append(f"{case}: {error!r}")
        finally:
            accounts.put(index)

    accounts, failures = Queue(), []
    for index in range(AT_ONCE):
        accounts.put(index)
    with Spoiler(network.urls[0]) as honest:
        play(honest, 0)
    cases = list(cases_of(sorted(honest.earlier)))
    with ThreadPoolExecutor(AT_ONCE) as pool:
        spoiled = list(pool.map(spoil, cases))
    assert not failures, "\n".join(failures)
    # A client need not ask every node for everything.
    assert sum(spoiled) >= len({fault for _, fault in cases})


@pytest.mark.parametrize("work", USES)
def test_one_node_that_spoils_an_answer_costs_only_time(network, tmp_path, work):
    spoil_each(network, tmp_path, work, lambda routes: product(routes, FAULTS), is_harsh=False)


@pytest.mark.parametrize("work", USES)
def test_one_node_that_refuses_or_drips_does_not_outlast_one_that_falters(network, tmp_path, work):
    def cases_of(routes):
        first = FURTHER_FAULTS_A_ROUTE * [it.id for it in USES].index(work.__name__)
        places = range(first, first + FURTHER_FAULTS_A_ROUTE)
        return product(routes, (FURTHER_FAULTS[at % len(FURTHER_FAULTS)] for at in places))

    spoil_each(network, tmp_path, work, cases_of, is_harsh=True)


@pytest.mark.parametrize(
    ("work", "route", "fault"),
    [
        (payment_draft_of_new_holders, "GET /v1/accounts/*", "pruned"),
        (payment_draft_of_new_holders, "GET /v1/status", "alter_first"),
        (python_open_and_rekey, "GET /v1/accounts/*", "pruned"),
        (python_open_and_rekey, "GET /v1/accounts/*", "busy"),
        (python_open_and_rekey, "GET /v1/status", "pruned"),
        (python_drafts_and_submit, "POST /v1/transfers", "expired"),
    ],
)
def test_a_lie_that_aims_at_one_step_costs_only_time(network, tmp_path, work, route, fault):
    spoil_each(network, tmp_path, work, lambda _: [(route, fault)] * 3, is_harsh=True)


@pytest.mark.xfail(raises=NodeError, strict=True)
def test_known_limit_a_new_holder_is_taken_though_one_of_two_nodes_is_down(
    network, bank, tmp_path, closed
):
    nodes = [f"http://{closed}", network.urls[0]]
    with Client(network.genesis, nodes, timeout_s=60) as client:
        assert client.draft_rekey(bank, Wallet.create(tmp_path / "new", "hybrid").keys).rekey


def test_a_node_that_is_down_keeps_a_new_holder_out_only_if_one_other_is_named(
    network, bank, tmp_path, closed
):
    keys = Wallet.create(tmp_path / "new", "hybrid").keys
    with Spoiler(network.urls[0]) as third:
        nodes = [f"http://{closed}", network.urls[0]]
        with (
            Client(network.genesis, nodes, timeout_s=60) as client,
            pytest.raises(NodeError, match="only one node says"),
        ):
            client.draft_rekey(bank, keys)
        with Client(network.genesis, [*nodes, third.url], timeout_s=60) as client:
            assert client.draft_rekey(bank, keys).rekey


def test_a_silent_node_keeps_a_new_holder_out_only_if_one_other_is_named(network, bank, tmp_path):
    new = Wallet.create(tmp_path / "new", "hybrid")
    with Spoiler(network.urls[0]) as silent, Spoiler(network.urls[0]) as third:
        silent.route, silent.fault = "GET /v1/accounts/*", "delay"
        draft = ("--from", bank.directory, "--new-keys", new.directory, "--out", tmp_path / "draft")
        command = ("payment", "draft", *draft, "--timeout=50", "--node")
        with pytest.raises(AssertionError, match="only one node says"):
            network.run(*command, f"{silent.url},{network.urls[0]}")
        network.run(*command, f"{silent.url},{network.urls[0]},{third.url}")


@pytest.mark.xfail(raises=AssertionError, strict=True)
def test_known_limit_a_silent_node_does_not_keep_a_new_holder_out(network, bank, tmp_path):
    new = Wallet.create(tmp_path / "new", "hybrid")
    with Spoiler(network.urls[0]) as silent:
        silent.route, silent.fault = "GET /v1/accounts/*", "delay"
        draft = ("--from", bank.directory, "--new-keys", new.directory, "--out", tmp_path / "draft")
        nodes = f"{silent.url},{network.urls[0]}"
        network.run("payment", "draft", *draft, "--timeout=50", "--node", nodes)


def test_a_node_with_no_status_does_not_keep_a_new_holder_out(network, bank, tmp_path):
    with Spoiler(network.urls[0]) as silent:
        silent.route, silent.fault = "GET /v1/status", "gateway"
        with Client(network.genesis, [silent.url, network.urls[0]], timeout_s=60) as client:
            assert client.draft_rekey(bank, Wallet.create(tmp_path / "new", "hybrid").keys).rekey


def test_one_node_of_three_does_not_vouch_for_a_new_holder(network, bank, tmp_path):
    keys = Wallet.create(tmp_path / "new", "hybrid").keys

    class TwoDown(httpx.HTTPTransport):
        def handle_request(self, request):
            if request.url.path.startswith("/down"):
                raise httpx.ConnectError("the connection was refused")
            return super().handle_request(request)

    nodes = [network.urls[0] + path for path in ("", "/down/1", "/down/2")]
    with (
        Client(network.genesis, nodes, timeout_s=5, transport=TwoDown()) as client,
        pytest.raises(Timeout),
    ):
        client.draft_rekey(bank, keys)
