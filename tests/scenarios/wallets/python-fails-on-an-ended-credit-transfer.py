"""Python says of every credit transfer that has ended, paid ones too, that it "has reserved no money".

Promise: clients/python/README.md: "`client.look_up(sender, reference)` returns every outcome that a reference has had";
  `hold_state` and `accept_hold` "return how the hold stands", and are "as safe to repeat as `pay`"; `pay_many` "returns a
  receipt, a `Conflict` or a `TooOld` for each", and `Invalid` means "a bad argument ... or a list with too small a
  balance or an unknown receiver", of which "none is sent".
Steps: bank A sends a pacs.008 to bank B, which accepts it. Then, in Python: `look_up` its UETR, ask for its `hold_state`,
  repeat `accept_hold`, and give `pay_many` a list with that UETR and one new payment.
Expected: the settled end from the first three, as the command line and the gateway give, and a `Conflict` and a receipt.
Seen: all four raise `Invalid`: "the transfer ... has reserved no money". `pay_many` has by then paid the other row, and
  raises the same at every repeat, so its caller never gets that row's receipt.
--control makes an ordinary hold in place of the pacs.008.
"""

import os
import subprocess
import threading
import uuid

from bank import Gateway
from net import CONTROL, Setup, main

UETR = str(uuid.uuid4())
MESSAGE = (
    '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M-1</MsgId>'
    "<CreDtTm>2027-01-06T10:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
    f'<CdtTrfTxInf><PmtId><EndToEndId>E-1</EndToEndId><UETR>{UETR}</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">7.00</IntrBkSttlmAmt>'
    "<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Ann</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>ALDEDEFF</BICFI></FinInstnId></DbtrAgt>"
    "<CdtrAgt><FinInstnId><BICFI>BIRCFRPP</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Bob</Nm></Cdtr></CdtTrfTxInf>"
    "</FIToFICstmrCdtTrf></Document>"
)
PYTHON = """
import sys
from keyturn import *
client, hold = Client(Genesis.load("net/genesis.json"), [sys.argv[1]], remember=False), bytes.fromhex(sys.argv[3])
alder, birch = Wallet.load("alder"), Wallet.load("birch")
rows = [Payment(birch.account, 700, sys.argv[2]), Payment(birch.account, 5, "OTHER-1")]
for name, call in {
    "look_up": lambda: client.look_up(alder.account, sys.argv[2])[-1].settled,
    "hold_state": lambda: client.hold_state(hold).state == "accepted",
    "accept_hold": lambda: client.accept_hold(birch, hold).state == "accepted",
    "pay_many": lambda: client.pay_many(alder, rows)[1].settled,
}.items():
    try:
        call() or print(name, "says that it is unpaid")
    except KeyturnError as error:
        print(name, "raises", type(error).__name__, error)
"""


def story(net):
    net.init(1, "--block-ms", 100, "--epoch-blocks", 10, "--accounts", 10)
    net.up()
    net.must("localnet", "issuer", "--dir", "net")
    for name, bic in ("alder", "ALDEDEFF"), ("birch", "BIRCFRPP"):
        net.must("account", "new", name)
        net.must("account", "open", name, "--from", "test:0", "--amount", 10000, *net.network)
        net.must("member", "add", name, "--agent", bic, "--from", "test:0", *net.network)
        net.must("member", "key", "--from", name, *net.network)
    net.must("member", "start", "--from", "test:0", *net.network)
    gateway = Gateway(net, 0, "alder", "--answer-within", 20)
    request = (
        ("/v1/payments", {"reference": UETR, "to": net.account("birch"), "amount": 700, "hold": 60})
        if CONTROL
        else ("/v1/iso20022", MESSAGE)
    )
    threading.Thread(target=gateway.call, args=request, daemon=True).start()
    hold = net.until("it is held", lambda: gateway.call(f"/v1/payments/{UETR}")[1].get("id"), 15)
    net.must("hold", "accept", hold, "--from", "birch", *net.network)
    if gateway.must(f"/v1/payments/{UETR}")["outcome"] != "settled":
        raise Setup("the transfer has not settled")
    command = [os.environ["KEYTURN_PYTHON"], "-c", PYTHON, net.url(0), UETR, hold]
    failures = subprocess.run(
        command, cwd=net.dir, capture_output=True, check=True, text=True
    ).stdout.splitlines()
    print(
        *failures,
        f"the other row: {gateway.call('/v1/payments/OTHER-1')[1].get('outcome')}",
        sep="\n",
    )
    return (
        failures
        and f"{', '.join(it.split()[0] for it in failures)} fail on a settled credit transfer"
    )


main(story)
