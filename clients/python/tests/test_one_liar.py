"""No one node holds up or misleads either client, whichever kind of answer it spoils in whichever way.

Each use first runs through a proxy that spoils nothing, which shows the kinds of answer that it needs.
"""

import json
import secrets
import tempfile
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from queue import Queue

import pytest

from keyturn import Client, Order, Pay, Payment, Signer, Wallet
from local_network import LocalNetwork
from spoiling import FAULTS, Spoiler

AT_ONCE = 6
USES = []


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    network = LocalNetwork(tmp_path_factory.mktemp("network"), "--validators=1", window_blocks=3000)
    with network.running():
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
        lines = (f"{to.hex()},{amount},{name}\n" for to, amount, name in self.rows())
        (self.directory / "rows.csv").write_text("to,amount,reference\n" + "".join(lines))

    def joint(self):
        holders = [
            Wallet.create(self.directory / name, "classical").keys for name in ("ann", "bob")
        ]
        return Wallet.create_joint(self.directory / "joint", 2, holders)


def use(function):
    USES.append(pytest.param(function, id=function.__name__))


@use
def account_show(it):
    assert it.run("account show SHOP")["balance"] == str(it.income)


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
    assert it.run("account rekey BANK --suite lattice")["outcome"] == "settled"
    assert it.has_left(90)


@use
def transfer(it):
    for name in ("PAID", "NEW"):
        it.run(f"transfer --from BANK --to SHOP --amount 1 --reference {name} --receipt ./receipt")
    assert it.has_left(98)


@use
def pay(it):
    it.write_rows()
    assert it.run("pay ./rows.csv --from BANK --results ./results.csv")["paid_now"] == "2"
    assert it.has_left(97)


@use
def payment_draft_sign_and_submit(it):
    it.write_rows()
    assert it.run("payment draft ./rows.csv --from BANK --out ./draft")["rows"] == 2
    it.run("payment sign ./draft --from BANK --out ./draft")
    assert it.run("payment submit ./draft")["paid_now"] == "2"
    assert it.has_left(97)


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
    assert it.client.rekey(it.bank, Signer.generate("lattice"), "REKEY").settled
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


@pytest.mark.parametrize("work", USES)
def test_one_node_that_spoils_an_answer_costs_only_time(network, tmp_path, work):
    def play(liar, index):
        url = network.urls[0]
        with Spoiler(url, behind=liar) as far, Spoiler(url, behind=liar) as further:
            scene = Scene(network, [liar.url, far.url, further.url], index, tmp_path)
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
        except Exception as error:
            error.add_note(f"The spoiled answer and the fault: {case}")
            raise
        finally:
            accounts.put(index)

    accounts = Queue()
    for index in range(AT_ONCE):
        accounts.put(index)
    with Spoiler(network.urls[0]) as honest:
        play(honest, 0)
    with ThreadPoolExecutor(AT_ONCE) as pool:
        spoiled = list(pool.map(spoil, product(sorted(honest.earlier), FAULTS)))
    # A client need not ask every node for everything.
    assert sum(spoiled) >= len(FAULTS)


def test_a_new_holder_is_taken_though_one_of_two_nodes_is_down(network, bank, tmp_path):
    with Spoiler(network.urls[0]) as down:
        nodes = [down.url, network.urls[0]]
    with Client(network.genesis, nodes, timeout_s=60) as client:
        assert client.draft_rekey(bank, Wallet.create(tmp_path / "new", "hybrid").keys).rekey
