"""What release 0.4.1 paid before protocol version 5 is not paid again, though the chain has forgotten it."""

import pickle
import secrets
import shutil
import struct
import time
from dataclasses import replace
from hashlib import sha256
from uuid import UUID

import httpx
import pytest

from keyturn import (
    AlteredDraft,
    Checkpoint,
    Client,
    Draft,
    Invalid,
    NodeError,
    OldVersion,
    Order,
    Pay,
    Payment,
    ReceiptsPruned,
    Timeout,
    Unchecked,
    Verifier,
    Voided,
    Wallet,
    columns,
    decode,
    encode,
)
from keyturn.approving import Approval
from keyturn.lacking import _Page
from keyturn.sent_history import ProvedState, fetch_proved_state
from local_network import Counter, LocalNetwork
from test_odd_answers import DOWN, Archived
from test_payments import wait_for
from test_pruning import prune

UUID_TEXT = "f81d4fae-7dec-11d0-a765-00a0c91e6bf6"
# As the Python client of release 0.1 hashed them.
PADDED = (
    *(
        "INV-0".ljust(9),
        "INV-1".rjust(35),
        "INV-2".ljust(140),
        "INV-3   \n",
        "INV-4   \r\n",
        "  INV-5\r",
    ),
    *("INV-6\r", "INV-7\t", " INV-8 ", "INV-9\n", "\tINV-10", "INV-11 "),
)
ROWS = 256


def hashed(text):
    return sha256(text.encode()).digest()[:16]


def copy(wallet, name):
    return Wallet.load(shutil.copytree(wallet.directory, wallet.directory.with_name(name)))


def keys_alone(wallet):
    return Wallet(wallet.signer(wallet.keys))


def pay_rows(network, wallet, names):
    shop = Wallet.load_test(network.directory / "net", 1).account.hex()
    (file := network.directory / "rows.csv").write_text(
        "to,amount,reference\n" + "".join(f"{shop},1,{it}\n" for it in names)
    )
    network.run("pay", file, "--from", wallet.directory)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """It began with version 2, when `early` paid. The others have paid under version 4."""
    directory = tmp_path_factory.mktemp("network")
    network = LocalNetwork(directory, "--validators=1", version=2, window_blocks=60, release=True)
    with network.running():
        early, late, busy = (network.fund(directory / it) for it in ("early", "late", "busy"))
        network.transfer(early, "FIRST")
        copy(early, "backup")
        network.old = network.transfer(early, "OLD")
        spellings = (*PADDED, ' "QUOTED"', UUID_TEXT.upper())
        pay_rows(network, early, (hashed(it).hex() for it in spellings))
        network.enact("--protocol-version=4")
        network.transfer(early, "NEW")
        network.late = [network.transfer(late, it) for it in ("INV-1", "INV-2")]
        draft = ("payment", "draft", "--from=late", "--to=test:1", "--amount=1", "--valid-hours=1")
        network.run(*draft, "--reference=CHAINED", "--out=chained")
        network.run("payment", "sign", "chained", "--from=late", "--out=chained")
        with network.client(remember=False) as client:
            young = network.fund(directory / "young")
            network.unspent = fetch_proved_state(client._queries, young.account)
            network.transfer(young, "INV-1")
            wait_for(client, 60)
            pay_rows(network, busy, (f"PAY-{number}" for number in range(ROWS)))
            network.upgrade()
            wait_for(client, client.tip().height + network.genesis.window_blocks + 1)
        yield network


@pytest.fixture
def old(network, tmp_path):
    """Gives a copy of a wallet as release 0.4.1 left it, with its record of orders only if that `is_kept`."""

    def load(name, is_kept=False):
        ignore = shutil.ignore_patterns(*(() if is_kept else ("sent",)))
        to = tmp_path / f"{name}-{secrets.token_hex(4)}"
        return Wallet.load(shutil.copytree(network.directory / name, to, ignore=ignore))

    return load


@pytest.mark.parametrize("version", [4, 5])
def test_nothing_is_signed_or_sent_until_the_version_is_raised(tmp_path, version):
    network = LocalNetwork(tmp_path, "--validators=1", version=version, release=True)
    with network.running(), network.client(transport=(counter := Counter())) as client:
        bank, shop = network.fund(tmp_path / "bank"), Wallet.load_test(tmp_path / "net", 1).account
        paid, rows = network.transfer(bank, "TAX"), [Payment(shop, 1, "FEE")]
        draft = ("payment", "draft", "--from=bank", "--to=test:1", "--amount=1", "--valid-hours=1")
        network.run(*draft, "--reference=RENT", "--out=draft")
        network.run("payment", "sign", "draft", "--from=bank", "--out=signed")
        unsigned, signed = (Draft.load(tmp_path / it) for it in ("draft", "signed"))
        for use in (
            lambda: client.pay(bank, *rows[0]),
            lambda: client.pay(bank, shop, 1, client.new_reference(bank)),
            lambda: client.pay_many(bank, rows),
            lambda: client.pay_atomically(bank, rows),
            lambda: client.draft(bank, rows),
            lambda: client.sign_draft(unsigned, bank),
            lambda: client.submit_draft(signed),
            lambda: client.submit(signed.transfers()[0]),
        ):
            with pytest.raises(OldVersion, match=r"0\.4\.1"):
                use()
        with pytest.raises(OldVersion if version == 5 else Voided):
            unsigned.sign(bank, network.genesis)
        assert counter.posted == []
        assert [it.height for it in client.look_up(bank.account, "TAX")] == [paid["height"]]
        network.enact("--protocol-version=6")
        assert [client.pay(bank, shop, 1, it).earlier for it in ("TAX", "FEE")] == [True, False]
        network.upgrade()


def test_no_copy_of_a_wallet_repeats_a_payment_whatever_since_says(network, old, shop):
    for wallet in (old("backup", is_kept=True), old("early"), keys_alone(old("early"))):
        with network.client(remember=False) as client:
            since = client.tip().height + 1
            assert client.pay(wallet, shop, 1, "OLD", since=since).height == network.old["height"]
            assert client.pay(wallet, shop, 1, "NEW", since=since).earlier
            assert (
                client.draft(wallet.account, [Payment(shop, 1, "OLD")], since=since).payments == ()
            )


def test_only_what_came_before_version_4_takes_the_statement(network, old, shop):
    with network.client(transport=(counter := Counter())) as watched:
        assert watched.pay(old("early"), shop, 1, "NEW").earlier
    assert (counter.count("/statement"), counter.count("/sent") > 0) == (1, True)


@pytest.mark.parametrize("lie", ["hidden", "late", "reference", "endless"])
def test_a_false_list_of_orders_repeats_nothing(network, old, shop, lie):
    class Liar(Counter):
        def handle_request(self, request):
            response = super().handle_request(request)
            if not request.url.path.endswith("/sent"):
                return response
            page = decode(_Page, response.read())
            first, last = page.orders
            false = {
                "hidden": replace(page, orders=(last,)),
                "late": replace(page, orders=(replace(first, height=last.height), last)),
                "reference": replace(page, orders=(replace(first, reference=bytes(16)), last)),
                "endless": replace(page, through=0, orders=()),
            }
            return httpx.Response(200, content=encode(false[lie]))

    with network.client(transport=(liar := Liar())) as deceived:
        assert deceived.pay(old("late"), shop, 1, "INV-1").height == network.late[0]["height"]
    assert (liar.count("/sent") > 0, liar.posted) == (True, [])


class Dripper(httpx.HTTPTransport):
    """Lists a made-up order every half second."""

    pages = 0

    def handle_request(self, request):
        if not request.url.path.endswith("/sent"):
            return super().handle_request(request)
        time.sleep(0.5)
        self.pages, height = self.pages + 1, int(request.url.params["from"])
        order = secrets.token_bytes(48) + struct.pack("<QB", height, 0)
        return httpx.Response(200, content=struct.pack("<QQI", 0, height, 1) + order)


def test_made_up_orders_do_not_keep_a_call_past_its_timeout(network, old, shop):
    with (
        network.client(timeout_s=10, transport=(liar := Dripper())) as lone,
        pytest.raises(Timeout),
    ):
        lone.pay(old("busy"), shop, 1, "NEW")
    assert 0 < liar.pages < 25


def test_a_false_seal_of_the_first_handover_gets_into_no_receipts_file(network, client, bank, shop):
    class Liar(Counter):
        def handle_request(self, request):
            response = super().handle_request(request)
            if not request.url.path.startswith("/v1/handovers") or self.count("/v1/handovers") > 1:
                return response
            return httpx.Response(200, content=response.read().replace(seal, seal[::-1]))

    tip = client.tip()
    handover, checkpoint = client.verifier.schedule.handovers[0], Checkpoint(tip.height, tip.hash)
    seal = handover.seal.signers[0].signatures
    with network.client(transport=Liar(), checkpoint=checkpoint, remember=False) as deceived:
        receipt = deceived.pay(bank, shop, 1, "INV-1")
        assert Verifier(network.genesis, checkpoint).verify(receipt.proof).header == receipt.header


def test_a_repeated_list_fetches_no_receipt_until_its_proof_is_used(network, old, shop):
    payments = [Payment(shop, 1, f"PAY-{number}") for number in range(ROWS)]
    with network.client(transport=(counter := Counter())) as client:
        again = client.pay_many(old("busy"), payments)
        assert (counter.posted, counter.count("/v1/transfers/")) == ([], 0)
        assert all(it.earlier and it.settled for it in again)
        assert Verifier(network.genesis).verify(again[7].proof).transfer.order == again[7].order


def test_every_former_spelling_is_found_by_both_clients(network, client, old, shop):
    wallet = old("early")
    balance = client.account(wallet.account).balance
    names = [it.strip() for it in PADDED if it != "\tINV-10"] + ["\tINV-10", "QUOTED", UUID_TEXT]
    assert all(client.pay(wallet, shop, 1, it).earlier for it in (*names, UUID(UUID_TEXT)))
    assert all(it.earlier for it in client.pay_many(wallet, [Payment(shop, 1, it) for it in names]))
    assert all(network.transfer(wallet, it)["earlier"] for it in names)
    assert len(client.look_up(wallet.account, "INV-1")) == 1
    assert client.account(wallet.account).balance == balance


@pytest.mark.parametrize("paid", ["OLD", "INV-2"])
def test_a_paid_row_is_neither_signed_nor_sent(network, client, old, shop, paid):
    wallet = old("early")
    draft = client.draft(wallet, [Payment(shop, 1, it) for it in (paid, "UNPAID")], valid_hours=1)
    (line,) = draft.payments
    forged = replace(draft, payments=(line._replace(reference=paid), line))
    for sign in (
        lambda: forged.sign(wallet, network.genesis),
        lambda: client.sign_draft(forged, wallet),
    ):
        with pytest.raises(Invalid, match="had an outcome"):
            sign()
    with pytest.raises(NodeError, match="would be paid again"):
        client.submit_draft(forged._sign(wallet, network.genesis, Approval))


def test_no_false_proof_gets_a_paid_row_signed_offline(network, client, old, bank, shop):
    """Each shows an account that has sent nothing, so only its own check stops the row."""
    wallet, cold, early = old("young"), old("young"), network.unspent
    draft = client.draft(wallet, [Payment(shop, 1, "UNPAID")], valid_hours=1)
    forged = replace(draft, payments=(draft.payments[0]._replace(reference="INV-1"),))
    honest, strangers = draft.proof, client.draft(bank, [Payment(shop, 1, "UNPAID")]).proof
    assert [it.state.sent_record.count for it in (early, strangers, honest)] == [0, 0, 1]

    summary = replace(early.state.state, log=honest.state.state.log)
    grafted = replace(early.state, state=summary)
    header = replace(honest.block.header, state=summary.root)
    grafted.check(header, wallet.account)
    for proof, error, words in (
        (None, Unchecked, "does not show"),
        (strangers, Unchecked, "not proved"),
        (early, OldVersion, "version 4"),
        (ProvedState(grafted, honest.block), Unchecked, "not proved"),
        (ProvedState(grafted, replace(honest.block, subject=header)), Unchecked, "not proved"),
    ):
        for signer in (wallet, cold):
            with pytest.raises(error, match=words):
                replace(forged, proof=proof).sign(signer, network.genesis)
    # A proof from a later checkpoint shows no version, so only its lack of a log gives it away.
    tip = client.tip()
    checkpoint = Checkpoint(tip.height, tip.hash)
    with network.client(checkpoint=checkpoint, remember=False) as later:
        by_hashes = replace(early, block=later._queries.write_proof(early.block.header))
    with pytest.raises(AlteredDraft, match="before protocol version 5"):
        replace(forged, proof=by_hashes).sign(wallet, network.genesis, checkpoint=checkpoint)
    with pytest.raises(Invalid, match="had an outcome"):
        forged.sign(wallet, network.genesis)
    assert draft.sign(wallet, network.genesis).lacking == 0


@pytest.mark.parametrize("version", [3, 4])
def test_a_long_history_is_searched_whole(tmp_path, version):
    options = {"version": version, "window_blocks": 100, "release": True}
    network = LocalNetwork(tmp_path, "--validators=1", **options)
    with network.running(), network.client(remember=False) as client:
        bank, shop = network.fund(tmp_path / "bank"), Wallet.load_test(tmp_path / "net", 1).account
        funds = ("--from=test:0", "--to=bank", "--amount=10001", "--reference=FUNDS")
        network.run("transfer", *funds)
        first = network.transfer(bank, "FIRST")
        pay_rows(network, bank, (f"PAY-{number}" for number in range(10_001)))
        last = network.transfer(bank, "LAST")
        network.upgrade()
        wait_for(client, last["height"] + network.genesis.window_blocks + 1)
        since = client.tip().height + 1
        for name, paid in (("FIRST", first), ("LAST", last)):
            again = client.pay(keys_alone(bank), shop, 1, name, since=since)
            assert (again.earlier, again.height) == (True, paid["height"])
        assert client.account(bank.account).balance == 998


def test_an_order_that_its_caller_has_signed_repeats_nothing(network, old, shop):
    wallet = old("late")
    with network.client(transport=(counter := Counter())) as client:
        signer, last_valid = wallet.signer(wallet.keys), client.tip().height + 50
        paid, new = (
            Order(wallet.account, hashed(it), last_valid, Pay(shop, 1)) for it in ("INV-1", "X")
        )
        assert client.submit(paid.sign(signer, network.genesis.hash)).earlier
        with pytest.raises(NodeError, match="would be paid again"):
            client.submit_bulk(Order.bulk([paid, new]).sign(signer, network.genesis.hash))
    assert counter.posted == []


def test_a_long_search_does_not_use_up_the_time_to_send_a_draft(
    network, client, old, shop, monkeypatch
):
    wallet = old("early")
    draft = client.sign_draft(
        client.draft(wallet, [Payment(shop, 1, "SLOW")], valid_hours=1), wallet
    )
    in_columns = columns.in_columns
    monkeypatch.setattr(columns, "in_columns", lambda text: time.sleep(11) or in_columns(text))
    with Client(network.genesis, network.urls, timeout_s=10) as hasty:
        assert len(hasty.submit_draft(draft)) == 1


def test_a_draft_of_version_4_is_void(network, client, old, shop):
    chained, wallet = Draft.load(network.directory / "chained"), old("late")
    for use in (client.check_draft, client.submit_draft):
        with pytest.raises(Voided, match="before protocol version 5"):
            use(chained)
    with pytest.raises(Invalid, match="can be withdrawn"):
        client.draft_cancel(chained)
    paid = client.pay(wallet, shop, 1, "CHAINED")
    assert client.submit_draft(chained) == [paid]


def test_on_a_pruned_node_only_a_wallets_record_or_a_new_reference_pays(tmp_path):
    options = ("--validators=1", "--body-blocks=1")
    network = LocalNetwork(tmp_path, *options, version=4, window_blocks=100, release=True)
    with network.running(), network.client(remember=False) as client:
        bank, shop = network.fund(tmp_path / "bank"), Wallet.load_test(tmp_path / "net", 1).account
        backup = copy(bank, "backup")
        pay_rows(network, bank, "AB")
        prune(network, client)
        network.upgrade()
        for make, sender in (
            (client.pay_many, keys_alone(bank)),
            (client.pay_many, backup),
            (client.draft, bank.account),
        ):
            with pytest.raises(NodeError, match=r"(?s)pruned.*Client\.new_reference"):
                make(sender, [Payment(shop, 1, "A")], since=client.tip().height + 1)
        new = client.new_reference(backup)
        moved = client.pay(backup, shop, 500, new)
        again = client.pay(backup, shop, 500, pickle.loads(pickle.dumps(new)))
        assert (again, moved.earlier, again.earlier) == (moved, False, True)
        move = client.draft_move(backup, shop, 100).sign(backup, network.genesis)
        assert client.submit_draft(move)[0].settled

        with pytest.raises(ReceiptsPruned, match="All payments are settled"):
            client.pay_many(bank, [Payment(shop, 1, name) for name in "ABC"])
        assert client.account(bank.account).balance == 397


def test_earlier_orders_are_read_from_the_archive(network, old, shop):
    first = network.late[0]["height"]
    with network.client(transport=Archived(first + 1), remember=False) as later:
        assert later.pay(old("late"), shop, 1, "INV-1").height == first


def test_a_false_start_of_version_4_does_not_make_the_search_go_round(network, old, shop):
    urls, liar = [*network.urls, DOWN[0]], Archived(network.late[0]["height"] + 1, lies=True)
    with Client(network.genesis, urls, transport=liar, remember=False) as later:
        assert later.pay(old("late"), shop, 1, "INV-1").earlier
