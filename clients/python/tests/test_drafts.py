"""Joint accounts and drafts on a real network, in Python and through the command line."""

import json
import re
import runpy
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import combinations
from pathlib import Path

import httpx
import pytest

from keyturn import (
    AlteredDraft,
    Draft,
    Invalid,
    Joint,
    NodeError,
    Payment,
    Timeout,
    TooFewSignatures,
    Voided,
    Wallet,
    WrongHolder,
)
from local_network import Counter, LocalNetwork, Why, on_open_network
from test_payments import wait_for


@pytest.fixture(scope="module")
def network(tmp_path_factory, open_because):
    network = LocalNetwork(
        tmp_path_factory.mktemp("network"),
        "--validators=1",
        window_blocks=100,
        open_because=open_because,
    )
    with network.running():
        yield network


@pytest.fixture
def holders(tmp_path):
    suites = {"ann": "classical", "bob": "hybrid", "cy": "lattice"}
    return [Wallet.create(tmp_path / name, suite) for name, suite in suites.items()]


@pytest.fixture
def treasury(network, holders, tmp_path):
    """Any two of the holders, with a balance of 1,000."""
    wallet = Wallet.create_joint(tmp_path / "treasury", 2, [holder.keys for holder in holders])
    network.run("account", "open", wallet.directory, "--from=test:0", "--amount=1000")
    return wallet


@pytest.fixture
def sign(network):
    def sign(draft, *wallets):
        for wallet in wallets:
            draft = Draft.from_text(draft.sign(wallet, network.genesis).to_text())
        return draft

    return sign


def rows(shop, count, name="PAY"):
    return [Payment(shop, 1, f"{name}-{number}") for number in range(count)]


def run_readme(heading, names):
    """Runs the first example under that heading."""
    readme = (Path(__file__).parents[1] / "README.md").read_text().split(heading)[1]
    Path("readme.py").write_text(re.search(r"```python\n(.*?)```", readme, re.DOTALL)[1])
    return runpy.run_path("readme.py", names)


@on_open_network(Why.JOINT_WALLET)
def test_the_readme_shows_two_of_three_holders_pay(
    network, client, bank, shop, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    names = {"client": client, "genesis": network.genesis, "bank": bank, "supplier": shop}
    treasury = run_readme("## Several holders", names)["treasury"]
    assert client.account(treasury.account).balance == 100


@on_open_network(Why.JOINT_WALLET)
def test_any_two_of_three_holders_pay_once(client, treasury, holders, shop, sign):
    for number, pair in enumerate([*combinations(holders, 2), holders]):
        draft = sign(client.draft(treasury, [Payment(shop, 10, f"INV-{number}")]), *pair)
        (first,), (again,) = client.submit_draft(draft), client.submit_draft(draft)
        assert (first.settled, first.earlier, again, again.earlier) == (True, False, first, True)
        assert client.draft(treasury.account, [Payment(shop, 10, f"INV-{number}")]).payments == ()
    assert client.account(treasury.account).balance == 960


@on_open_network(Why.JOINT_WALLET)
def test_one_holder_a_stranger_or_an_altered_draft_moves_nothing(
    network, client, treasury, holders, bank, shop, sign
):
    draft = client.draft(treasury, rows(shop, 2))
    twice = sign(draft, holders[0], holders[0])
    assert (twice.lacking, twice.signed_by) == (1, [holders[0].account])
    for attempt in (lambda: client.submit_draft(twice), lambda: client.pay(treasury, shop, 1, "A")):
        with pytest.raises(TooFewSignatures):
            attempt()
    with pytest.raises(WrongHolder, match="no holder"):
        sign(twice, bank)

    whole = sign(twice, holders[1])
    (number, signatures), *_ = twice.approvals.items()
    for altered in (
        replace(whole, payments=(whole.payments[0]._replace(amount=2), whole.payments[1])),
        replace(whole, payments=whole.payments[:1]),
        replace(whole, last_valid=whole.last_valid + 1),
        replace(whole, bulk_size=1),
        replace(whole, keys=replace(whole.keys, threshold=1)),
        replace(whole, approvals={number: signatures, (number + 1) % 3: signatures}),
    ):
        for use in (client.submit_draft, lambda it: sign(it, holders[2])):
            with pytest.raises(AlteredDraft, match="changed after"):
                use(altered)
    # A holder who lowers the threshold before anyone signs gets no further.
    alone = sign(replace(draft, keys=replace(draft.keys, threshold=1)), holders[2])
    with pytest.raises(AlteredDraft, match="other keys or holders"):
        client.submit_draft(alone)
    assert client.account(treasury.account).entries == 1


@on_open_network(Why.JOINT_WALLET)
def test_a_holder_sees_what_it_signs(network, client, treasury, holders, shop, sign):
    draft = sign(
        client.draft(treasury, [Payment(shop, 900, " DEPOSIT-17\n")], valid_hours=0.5), holders[1]
    )
    text = " ".join(draft.describe(network.genesis).split())
    for words in (
        f"From the account {treasury.account.hex()}",
        f"to {shop.hex()} 900 DEPOSIT-17 1 payments, 900 in all",
        "2 of 3 present holders, so 1 more must sign",
        f"{holders[0].account.hex()} ed25519 has not signed",
        f"{holders[1].account.hex()} ed25519+ml-dsa-65 has signed",
        f"through height {draft.last_valid}. Its drafter says that this is about 30.0 minutes",
    ):
        assert words in text
    assert 1700 < client.check_draft(draft) <= 1800


@on_open_network(Why.JOINT_WALLET)
def test_a_draft_outlasts_the_window_and_strangers_payments(
    network, client, treasury, holders, shop, sign
):
    draft = sign(client.draft(treasury, rows(shop, 600)), holders[0])
    network.run("transfer", "--from=test:0", "--to", treasury.directory, "--amount=1")
    wait_for(client, draft.unpaid_through + network.genesis.window_blocks + 1)
    draft = sign(draft, holders[2])
    first = client.submit_draft(draft)
    assert all(receipt.settled for receipt in first)
    wait_for(client, first[-1].height + network.genesis.window_blocks + 1)
    with network.client() as other:
        assert other.submit_draft(draft) == first
        # The payments are found by their references too.
        together = Wallet(*(it.signer(it.keys) for it in holders), account=treasury.account)
        assert other.pay_many(together, rows(shop, 600)) == first
        assert other.pay(together, shop, 1, "NEW").settled
    assert client.account(treasury.account).balance == 400


@on_open_network(Why.JOINT_WALLET)
def test_a_paid_draft_is_never_called_void(
    network, client, treasury, holders, shop, sign, tmp_path
):
    draft = sign(client.draft(treasury, rows(shop, 2)), *holders[:2])
    paid = client.submit_draft(draft)
    client.submit_draft(sign(client.draft(treasury, rows(shop, 1, "LATER")), *holders[:2]))
    wait_for(client, paid[0].height + 2 * network.genesis.window_blocks)
    # No signature covers that field.
    for submitted in (draft, replace(draft, unpaid_through=client.tip().height)):
        assert client.submit_draft(submitted) == paid
        submitted.save(file := tmp_path / "draft.json")
        assert network.run("payment", "submit", file)["earlier"] == 2


@on_open_network(Why.JOINT_WALLET)
def test_a_file_goes_on_where_an_outage_stopped_it(network, client, treasury, holders, shop, sign):
    class Outage(Counter):
        """Only the first bulk gets through, though one request may carry several."""

        def handle_request(self, request):
            if request.method != "POST":
                return super().handle_request(request)
            if not self.posted:
                body = json.loads(request.content)
                body["transfers"] = body["transfers"][:1]
                first = httpx.Request("POST", request.url, json=body)
                super().handle_request(first).read()
            raise httpx.ConnectError("the connection was lost")

    draft = client.draft(treasury, rows(shop, 6))
    draft = sign(replace(draft, bulk_size=2), *holders[:2])
    with network.client(transport=Outage(), timeout_s=3) as cut, pytest.raises(Timeout):
        cut.submit_draft(draft)
    wait_for(client, client.tip().height + 2)
    assert client.account(treasury.account).balance == 998
    receipts = client.submit_draft(draft)
    assert [it.earlier for it in receipts if it.settled][2:] == [False] * 4
    assert client.account(treasury.account).balance == 994


def test_an_expired_draft_is_void(client, bank, shop, sign):
    for name, options in (("SHORT", {}), ("LONG", {"valid_hours": 1})):
        draft = client.draft(bank, rows(shop, 2, name), **options)
        draft = sign(replace(draft, last_valid=draft.unpaid_through), bank)
        with pytest.raises(Voided, match="expired"):
            client.submit_draft(draft)


@on_open_network(Why.JOINT_WALLET)
def test_one_holder_cannot_have_another_approve_a_payment_twice(
    client, treasury, holders, shop, sign
):
    ann, bob, cy = holders
    draft = client.draft(treasury, rows(shop, 1))
    client.submit_draft(sign(draft, ann, bob))
    for check in (client.check_draft, lambda it: client.sign_draft(it, cy)):
        with pytest.raises(Invalid, match="have had an outcome"):
            check(draft)
    # Cy cannot tell with no node, and the chain refuses the repeat.
    assert client.submit_draft(sign(replace(draft, last_valid=draft.last_valid + 1), bob, cy))[
        0
    ].earlier
    with pytest.raises(Invalid, match="dated ahead"):
        client.check_draft(replace(client.draft(treasury, rows(shop, 1, "NEW")), last_valid=10**9))
    assert client.account(treasury.account).balance == 999


@on_open_network(Why.JOINT_WALLET)
def test_a_check_that_cannot_be_made_signs_nothing(network, client, treasury, holders, shop):
    draft = client.draft(treasury, rows(shop, 1))
    down = httpx.MockTransport(lambda _: httpx.Response(502))
    with network.client(transport=down, timeout_s=1) as cut, pytest.raises(Timeout):
        cut.sign_draft(draft, holders[0])


def test_of_calls_on_one_machine_that_submit_one_draft_only_one_has_made_it(
    network, client, bank, shop, sign
):
    class Slow(httpx.HTTPTransport):
        def handle_request(self, request):
            time.sleep(1 if request.method == "POST" else 0)
            return super().handle_request(request)

    def submit(_):
        with network.client(transport=Slow()) as own:
            return own.submit_draft(draft)[0].earlier

    draft = sign(client.draft(bank, rows(shop, 1), valid_hours=1), bank)
    with ThreadPoolExecutor(3) as pool:
        assert sorted(pool.map(submit, range(3))) == [False, True, True]


def test_a_draft_is_not_half_paid_after_the_balance_has_fallen(client, bank, shop, sign):
    draft = sign(client.draft(bank, [Payment(shop, 500, "A"), Payment(shop, 500, "B")]), bank)
    client.pay(bank, shop, 1, "OTHER")
    with pytest.raises(Invalid, match="balance is 999"):
        client.submit_draft(draft)


def test_saving_a_draft_replaces_no_key(client, bank, shop):
    with pytest.raises(Invalid, match="no draft"):
        client.draft(bank, rows(shop, 1)).save(bank.directory / "keys/ed25519.0.key")


@on_open_network(Why.JOINT_WALLET)
def test_two_moves_are_two_payments_that_either_client_signs(
    network, client, treasury, holders, shop, sign, tmp_path
):
    first, second = (client.draft_move(treasury, shop, 1) for _ in range(2))
    sign(first, holders[0]).save(file := tmp_path / "draft.json")
    network.run_offline("payment", "sign", file, "--from", holders[1].directory, "--out", file)
    assert client.submit_draft(Draft.load(file))[0].settled
    assert not client.submit_draft(sign(second, *holders[:2]))[0].earlier


def test_a_change_of_keys_has_no_total(client, bank, holders):
    with pytest.raises(Invalid, match="other keys"):
        assert client.draft_rekey(bank, holders[0].keys).total == 0


@pytest.mark.parametrize("steps", ["pcpc", "cpcp"])
@on_open_network(Why.JOINT_WALLET)
def test_a_draft_passes_between_python_and_the_command_line(
    network, client, treasury, holders, shop, tmp_path, sign, steps
):
    """Each of drafting, signing twice and submitting is Python's or the command line's."""
    client.submit_draft(sign(client.draft(treasury, rows(shop, 1, "FIRST")), *holders[:2]))
    file, table = tmp_path / "draft.json", tmp_path / "day.csv"
    table.write_text(
        "to,amount,reference\n" + "".join(f"{shop.hex()},1,PAY-{n}\n" for n in range(257))
    )
    if steps[0] == "p":
        client.draft(treasury, rows(shop, 257)).save(file)
    else:
        network.run("payment", "draft", table, "--from", treasury.directory, "--out", file)
    for step, holder in zip(steps[1:3], holders[1:], strict=True):
        if step == "p":
            client.sign_draft(Draft.load(file), holder).save(file)
        elif steps[0] == "c":
            network.run("payment", "sign", "--from", holder.directory, "--out", file, file)
        else:
            network.run_offline("payment", "sign", "--from", holder.directory, "--out", file, file)
    if steps[3] == "c":
        report = network.run("payment", "submit", file)
        assert report["settled"] - report["earlier"] == 257
    assert {it.earlier for it in client.submit_draft(Draft.load(file))} == {steps[3] == "c"}
    assert client.account(treasury.account).balance == 742


@pytest.mark.parametrize("options", [{}, {"valid_hours": 1}])
def test_a_sole_holder_signs_apart_in_either_client(network, client, bank, shop, tmp_path, options):
    file = tmp_path / "draft.json"
    client.draft(bank.account, rows(shop, 3), **options).save(file)
    network.run("payment", "sign", file, "--from", bank.directory, "--out", file)
    assert all(receipt.settled for receipt in client.submit_draft(Draft.load(file)))
    client.draft(bank, rows(shop, 5), **options).sign(bank, network.genesis).save(file)
    report = network.run("payment", "submit", file)
    assert report["settled"] - report["earlier"] == 2
    assert client.account(bank.account).balance == 995


def test_a_large_draft_that_the_command_line_signed_by_its_digest_is_sent(
    network, client, bank, shop, tmp_path
):
    client.draft(bank, rows(shop, 200), valid_hours=1).save(file := tmp_path / "draft.json")
    network.run("payment", "sign", file, "--from", bank.directory, "--out", file)
    assert all(receipt.settled for receipt in client.submit_draft(Draft.load(file)))


@on_open_network(Why.SETTLED_REKEY)
def test_an_account_becomes_joint_and_two_holders_replace_the_third(
    network, client, bank, holders, shop, sign, tmp_path
):
    ann, bob, cy = holders
    board = Wallet.create_joint(tmp_path / "board", 2, [it.keys for it in holders])
    draft = client.draft_rekey(bank, board.keys)
    with pytest.raises(WrongHolder, match="new holders sign first"):
        sign(draft, bank)
    with pytest.raises(TooFewSignatures, match="1 of the 2 new holders"):
        client.submit_draft(sign(draft, ann))
    assert "all its money go to new keys" in draft.describe(network.genesis)
    assert client.submit_draft(sign(draft, cy, ann, bank))[0].settled
    with pytest.raises(TooFewSignatures):
        client.pay(bank, shop, 1, "ALONE")

    file, dee = tmp_path / "draft.json", Wallet.create(tmp_path / "dee", "lattice")
    paths = [it.directory for it in (ann, bob, dee)]
    network.run("account", "new", tmp_path / "new", "--threshold=2", "--holder", *paths)
    client.draft_rekey(bank, Wallet.read_keys(tmp_path / "new")).sign(ann, network.genesis).save(
        file
    )
    network.run("payment", "sign", file, "--from", bob.directory, "--out", file)
    sign(Draft.load(file), ann).save(file)
    assert network.run("payment", "submit", file)["outcome"] == "settled"

    draft = client.draft(bank, rows(shop, 1))
    with pytest.raises(WrongHolder):
        sign(draft, cy)
    assert client.submit_draft(sign(draft, dee, bob))[0].settled


@on_open_network(Why.JOINT_WALLET)
def test_an_account_that_passes_to_one_new_holder_can_pay_in_both_clients(
    network, client, treasury, holders, shop, sign, tmp_path
):
    dee, file = Wallet.create(tmp_path / "dee", "lattice"), tmp_path / "draft.json"
    client.submit_draft(sign(client.draft_rekey(treasury, dee.keys), dee, *holders[:2]))
    assert client.submit_draft(sign(client.draft(treasury, rows(shop, 1)), dee))[0].settled
    client.draft(treasury, rows(shop, 2)).save(file)
    network.run("payment", "sign", file, "--from", dee.directory, "--out", file)
    report = network.run("payment", "submit", file)
    assert report["settled"] - report["earlier"] == 1
    with pytest.raises(Invalid, match="may not get weaker"):
        client.draft_rekey(treasury, holders[0].keys)


def test_a_frozen_joint_account_claims_new_holders(tmp_path, holders):
    network = LocalNetwork(tmp_path, "--validators=1", open_because=Why.JOINT_CLAIM)
    with network.running(), network.client() as client:
        # One classical holder is enough for the freeze.
        old = Wallet.create_joint(tmp_path / "old", 2, [it.keys for it in holders])
        new, file = Joint.of(2, [it.keys for it in holders[1:]]), tmp_path / "grants.csv"
        network.run("account", "open", old.directory, "--from=test:0", "--amount=10")
        row = ",".join(it.hex() for it in (old.account, old.keys.fingerprint, new.fingerprint))
        file.write_text(f"holder,old_keys,new_keys\n{row}\n")
        network.enact("--classical-accounts=frozen")
        with pytest.raises(NodeError, match="frozen"):
            client.draft_rekey(old, new)
        network.enact("--grant-keys", file)
        draft = client.draft_rekey(old, new, grants=file).sign(holders[1], network.genesis)
        draft.save(file := tmp_path / "draft.json")
        network.run("payment", "sign", file, "--from", holders[2].directory, "--out", file)
        assert client.submit_draft(Draft.load(file))[0].settled
        assert client.account(old.account).keys == new


@pytest.mark.parametrize(
    ("change", "problem"),
    [
        ({"format": 5}, "format 5 is unknown"),
        ({"format": 2}, "has no `after`"),
        ({"cancel": True}, "needs protocol version 5"),
        ({"bulk_size": 0}, "bulk_size"),
        ({"after": "00"}, "32 bytes"),
        ({"last_valid": "7"}, "whole number"),
        ({"approvals": {"3": []}}, "no holder"),
        ({"approvals": {"01": []}}, "no holder"),
        ({"payments": [{"line": 1, "to": "00" * 32, "amount": "-1", "reference": "A"}]}, "amount"),
        ({"payments": [{"line": 1, "to": "00" * 32, "amount": "1", "reference": "A\nB"}]}, "ASCII"),
        ({"payments": [{"line": 1, "to": "00" * 32, "amount": "1", "reference": "A"}] * 2}, "same"),
    ],
)
def test_a_bad_file_is_refused_with_its_cause(holders, tmp_path, change, problem):
    keys = Wallet.create_joint(tmp_path / "joint", 2, [it.keys for it in holders]).keys
    heights = {"since": 0, "unpaid_through": 1, "last_valid": 2}
    draft = Draft(
        network=bytes(32), sender=bytes(32), keys=keys, after=bytes(32), bulk_size=1, **heights
    )
    assert Draft.from_text(draft.to_text()) == draft
    with pytest.raises(Invalid, match=problem):
        Draft.from_text(json.dumps(json.loads(draft.to_text()) | change))


def test_a_checked_short_draft_does_not_keep_a_long_one_from_being_signed(
    network, client, bank, shop
):
    while client.tip().height <= network.genesis.window_blocks // 8:
        time.sleep(0.05)
    short, long = (
        client.draft(bank, [Payment(shop, 7, "RENT")], valid_hours=hours).sign(
            bank, network.genesis
        )
        for hours in (None, 1)
    )
    assert not client.submit_draft(long)[0].earlier
    assert client.submit_draft(short)[0].earlier


def test_of_two_drafts_that_share_a_row_only_one_reports_it_as_its_own(network, client, bank, shop):
    draft = client.draft(bank, [Payment(shop, 1, name) for name in ("RENT", "TAX")])
    drafts = [
        it.sign(bank, network.genesis)
        for it in (draft, replace(draft, payments=draft.payments[::-1]))
    ]
    with ThreadPoolExecutor() as pool:
        results = [it for each in pool.map(client.submit_draft, drafts) for it in each]
    assert sum(not it.earlier for it in results) == 2
