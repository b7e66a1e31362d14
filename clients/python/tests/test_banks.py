"""What protocol version 7 does to holds: credit transfers, and locked accounts."""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import httpx
import pytest

from keyturn import Conflict, Payment, TermsFile, Wallet
from local_network import LocalNetwork

MESSAGE = (
    '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr>'
    "<MsgId>M-1</MsgId><CreDtTm>2027-01-06T10:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf>"
    "<SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>E-1</EndToEndId>"
    '<UETR>{}</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">7.00</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>'
    "<Dbtr><Nm>Ann</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>ALDEDEFF</BICFI></FinInstnId></DbtrAgt>"
    "<CdtrAgt><FinInstnId><BICFI>BIRCFRPP</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Bob</Nm></Cdtr>"
    "</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"
)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    with LocalNetwork(directory, "--validators=1", closed=True).running() as network:
        network.run("localnet", "issuer", "--dir=net")
        yield network


@pytest.fixture
def gateway(network, bank, tmp_path):
    """Serves `bank` as Alder, and gives a client of it with the wallet of Birch."""
    birch = network.fund(tmp_path / "birch")
    for wallet, bic in (bank, "ALDEDEFF"), (birch, "BIRCFRPP"):
        network.run("member", "add", wallet.directory, "--agent", bic, "--from=test:0")
        network.run("member", "key", "--from", wallet.directory)
    network.run("member", "start", "--from=test:0")
    options = (
        "--network=net/network.json --listen=127.0.0.1:0 --token-file=token --answer-within=600"
    )
    command = [network.binary, "gateway", "--from", bank.directory, *options.split()]
    with subprocess.Popen(
        command, cwd=network.directory, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            found = (re.search(r"serving .*address=(\S+)", line) for line in process.stderr)
            url = f"http://{next(filter(None, found))[1]}"
            token = {"Authorization": f"Bearer {(network.directory / 'token').read_text().strip()}"}
            with httpx.Client(base_url=url, headers=token, trust_env=False, timeout=300) as http:
                yield http, birch
        finally:
            process.kill()


def test_a_credit_transfer_that_has_ended_is_a_hold_like_any_other(network, client, bank, gateway):
    (http, birch), uetr = gateway, str(uuid4())
    with ThreadPoolExecutor() as pool:
        sent = pool.submit(http.post, "/v1/iso20022", content=MESSAGE.format(uetr))
        while "id" not in (made := http.get(f"/v1/payments/{uetr}").json()):
            assert not sent.done() or sent.result().status_code == 504, sent.result().text
            time.sleep(0.1)
        network.run("hold", "accept", made["id"], "--from", birch.directory)
    paid, other = client.pay_many(
        bank, [Payment(birch.account, 700, uetr), (birch.account, 5, "B")]
    )
    assert isinstance(paid, Conflict)
    assert (paid.first.settled, other.settled) == (True, True)
    assert [it.settled for it in client.look_up(bank.account, uetr)] == [True]
    assert client.accept_hold(birch, bytes.fromhex(made["id"])).state == "accepted"


@pytest.mark.parametrize("locked", ["payer", "settler"])
def test_terms_are_not_ready_while_a_party_is_locked(network, client, tmp_path, locked):
    payer, settler = (network.fund(tmp_path / it, "hybrid") for it in ("payer", "settler"))
    legs = [(payer.account, settler.account, 1)]
    terms = TermsFile.draw(client.genesis, "CYCLE", settler.account, legs)
    client.hold_terms(payer, terms, seconds=600)
    with network.observer() as reader:
        assert reader.check_terms(terms).state == "ready"
        network.run("account", "lock", tmp_path / locked, "--from=test:0")
        assert reader.check_terms(terms).state == "blocked"
        assert reader.account(Wallet.load(tmp_path / locked).account).frozen
