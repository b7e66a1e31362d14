"""A transaction's name makes one payment however it is spelt, as in the Rust client."""

import json
import time
from datetime import UTC, datetime, timedelta
from hashlib import sha256

import pytest

from keyturn import Conflict, Invalid, NodeError, TermsFile, Wallet, respelling
from keyturn.references import other_spellings, rare_spellings, right_spelling
from local_network import REPOSITORY, LocalNetwork

CASES = json.loads((REPOSITORY / "golden/spellings.json").read_bytes())
RIGHT = "AAAADEFFXXX/TX-1"
OTHERS = ["AAAADEFF/TX-1", "aaaadeff/TX-1", "AaaaDEffxxx/TX-1", "AAAADEFFXXX/ TX-1"]


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """Of the last protocol version on which an earlier release can pay."""
    with LocalNetwork(tmp_path_factory.mktemp("network"), version=6).running() as network:
        yield network


def hashed(text):
    return sha256(text.encode()).digest()[:16]


def claim(client, bank, text):
    """As a gateway does, before it pays a transaction."""
    client.pay(bank, bank.account, 0, hashed(text), memo="pacs.008")


@pytest.mark.parametrize("case", CASES, ids=lambda case: ascii(case["text"]))
def test_a_text_has_the_right_spelling_and_the_others_that_its_case_lists(case):
    assert right_spelling(case["text"]) == case["right"]
    assert sorted(other_spellings(case["text"])) == sorted(map(hashed, case["others"]))


def test_another_spelling_is_refused_until_the_right_one_has_paid(client, bank, shop):
    for text in OTHERS:
        with pytest.raises(Invalid, match=RIGHT):
            client.pay(bank, shop, 5, text)
        with pytest.raises(Invalid, match=RIGHT):
            client.pay_many(bank, [(shop, 1, "rent"), (shop, 5, text)])
    assert client.account(bank.account).balance == 1000
    claim(client, bank, OTHERS[0])
    assert client.look_up(bank.account, OTHERS[0]) == client.look_up(bank.account, RIGHT) == []
    paid = client.pay(bank, shop, 5, RIGHT).order
    for text in OTHERS:
        assert client.pay(bank, shop, 5, text).order == paid
        assert [it.order for it in client.look_up(bank.account, text)] == [paid]
    assert client.account(bank.account).balance == 995


def test_what_an_earlier_release_paid_under_another_spelling_is_not_paid_again(client, bank, shop):
    for number, agent in enumerate(["AAAADEFF", "aaaadeff", "aaaadeffxxx"]):
        paid = client.pay(bank, shop, 5, hashed(f"{agent}/{number}")).order
        for text in (f"{agent}/{number}", f"AAAADEFFXXX/{number}"):
            assert client.pay(bank, shop, 5, text).order == paid
    assert client.account(bank.account).balance == 985


def test_the_rare_spellings_have_each_mix_of_cases_and_a_few_spaces():
    rare = set(rare_spellings(RIGHT))
    assert len(rare) == 256 + 2048 + 4 * 16 - 1
    texts = ["AaaaDEff/TX-1", "aAAADEFFxXx/TX-1", "aaaadeff   / TX-1", '"AAAADEFF/TX-1"']
    assert rare >= set(map(hashed, texts))
    assert len(set(rare_spellings("AAAADE2F123/TX-1"))) == 128 + 2 * 16 - 1
    assert rare_spellings("alder/TX-1") == []


@pytest.fixture(params=[100, 0], ids=["in the statement", "by their hashes"])
def either_search(request, monkeypatch):
    monkeypatch.setattr(respelling, "_ENTRIES_A_NAME", request.param)


@pytest.mark.usefixtures("either_search")
def test_what_was_paid_in_mixed_case_or_with_spaces_is_not_paid_again(client, bank, shop):
    for number, start in enumerate(["AaaaDEff/", "aAAADEFFxXx/", "AAAADEFF /", "aaaadeffxxx/   "]):
        paid = client.pay(bank, shop, 5, hashed(f"{start}{number}")).order
        for text in (f"AAAADEFFXXX/{number}", f"aaAAdeff/{number}"):
            assert client.pay(bank, shop, 5, text).order == paid
            assert client.pay_many(bank, [(shop, 5, text)])[0].order == paid
            assert [it.order for it in client.look_up(bank.account, text)] == [paid]
    client.pay(bank, shop, 5, "AAAADEFFXXX/new")
    assert client.account(bank.account).balance == 975


@pytest.mark.usefixtures("either_search")
@pytest.mark.parametrize("old", ["AAAADEFF/TX-1", "AaaaDEff/TX-1"])
def test_a_dated_payment_under_another_spelling_is_not_paid_again(client, dated, shop, old):
    created, before = datetime.now(UTC), client.account(dated.account).balance
    paid = client.pay(dated, shop, 5, hashed(old), created=created).order
    assert client.pay(dated, shop, 5, RIGHT, created=created).order == paid
    with pytest.raises(NodeError, match=r"^reused"):
        client.pay(dated, shop, 5, RIGHT, created=created + timedelta(seconds=1))
    assert client.account(dated.account).balance == before - 5


@pytest.mark.usefixtures("either_search")
def test_what_was_paid_on_version_6_is_not_paid_again_on_version_7(tmp_path):
    (directory := tmp_path / "raised").mkdir()
    network = LocalNetwork(directory, "--validators=1", version=6, window_blocks=60)
    with network.running(), network.client() as client:
        bank, shop = network.fund(tmp_path / "bank"), Wallet.load_test(directory / "net", 1).account
        starts = ["AaaaDEff/", "AAAADEFF/", "aAAADEFFxXx/", "AAAADEFF /", "aaaadeff/"]
        paid = [client.pay(bank, shop, 5, hashed(f"{it}{n}")).order for n, it in enumerate(starts)]

        def resend(client, numbers):
            for number in numbers:
                for text in (f"AAAADEFFXXX/{number}", f"aaAAdeff/{number}"):
                    assert client.pay(bank, shop, 5, text).order == paid[number]
                    assert client.pay_many(bank, [(shop, 5, text)])[0].order == paid[number]
                    assert [it.order for it in client.look_up(bank.account, text)] == [paid[number]]

        network.enact("--protocol-version=7")
        resend(client, range(2))
        end = client.tip().height + network.genesis.window_blocks
        while client.tip().height <= end:
            time.sleep(0.1)
        assert client.pay(bank, shop, 5, "AAAADEFFXXX/new").settled
        resend(client, range(3))
        with network.client(remember=False) as new:
            resend(new, range(5))
        assert client.account(bank.account).balance == 970


def test_a_claim_stands_for_its_transaction(client, bank, shop):
    claim(client, bank, "alder/TX-1")
    with pytest.raises(NodeError, match=r"^undecided"):
        client.pay(bank, shop, 5, "alder/TX-1")
    paid = client.pay(bank, shop, 5, "ALDER/TX-1", memo="EUR 0.05 BBBBFRPPXXX").order
    with pytest.raises(Conflict) as conflict:
        client.pay(bank, shop, 5, "alder/TX-1")
    assert conflict.value.first.order == paid
    assert [it.order for it in client.look_up(bank.account, "alder/TX-1")] == [paid]


@pytest.mark.parametrize("mark", ["", " #6f1c22ab", " ~" + "5" * 32])
def test_every_spelling_of_a_member_id_meets_its_transaction(client, bank, shop, mark):
    paid = client.pay(bank, shop, 5, "ALDER/TX-1", memo="EUR 0.05 BBBBFRPPXXX" + mark).order
    for text in ("alder/TX-1", "aLDer/TX-1", "ALDER / TX-1"):
        with pytest.raises(Conflict) as conflict:
            client.pay(bank, shop, 5, text)
        assert conflict.value.first.order == paid
        assert client.pay_many(bank, [(shop, 5, text)])[0].first.order == paid
        assert [it.order for it in client.look_up(bank.account, text)] == [paid]
    assert client.account(bank.account).balance == 995


def test_a_text_in_capitals_that_no_transaction_has_is_another_payment(client, bank, shop):
    for number, memo in enumerate(["", "EUR 8 ACME", "INV 5 ACME"]):
        client.pay(bank, shop, 5, f"INV/{number}", memo=memo)
        assert client.look_up(bank.account, f"inv/{number}") == []
        client.pay(bank, shop, 5, f"inv/{number}", memo=memo)
    assert client.account(bank.account).balance == 970


def test_terms_get_no_name_under_which_no_hold_could_be_made(client, bank, shop):
    with pytest.raises(Invalid, match="no BIC"):
        TermsFile.draw(client.genesis, "AAAADEFF", shop, [(bank.account, shop, 1)])
