"""A credit transfer that is answered with no outcome raises no `KeyturnGatewayPaymentsInDoubt`.

Promise: runbook.md, KeyturnGatewayPaymentsInDoubt: "In the last five minutes, a payment was answered without an
outcome. ... These payments may have been made. A caller that books one as failed, or gives it a new reference, can pay
twice." It is the only alert that tells a bank to repeat requests.

Steps: a closed network has two banks in its register, and Prometheus watches the payer's gateway with the files of
deploy/. The payer sends a pacs.008. Once its money is held, the validator is paused until the gateway has answered.

Expected: the 504 `undecided` makes that alert fire.
Seen: it stays silent. The transfer is counted in `keyturn_gateway_credit_transfers_total{result="unknown"}`, which no
rule reads. No rule reads `result="expired"` either, so a bank whose every credit transfer times out has no alert.

--control: the request is a plain payment, which is sent in the same pause.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from ceremony import BASE, CONTROL, Setup, main

PACS_008 = """<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>{}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>INV-1</EndToEndId><UETR>3f2b8c1e-7a45-4d09-9b6e-000000000001</UETR></PmtId>
<IntrBkSttlmAmt Ccy='EUR'>125.50</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Ann Lee</Nm></Dbtr>
<DbtrAgt><FinInstnId><BICFI>BANKDE00</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>BANKDE01</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Cafe Bleu</Nm></Cdtr>
</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"""


def story(net):
    net.found(1, accounts=("central", "a", "b"))
    net.up()
    net.enact("--asset", "EUR", "--decimals", 2, "--issuer", "central/account.json")
    for number, bank in enumerate("ab"):
        net.must(
            "member",
            "add",
            f"{bank}/account.json",
            "--agent",
            f"BANKDE0{number}",
            "--from",
            "central",
            *net.at(),
        )
        net.must("member", "key", "--from", bank, *net.at())
    net.must("member", "start", "--from", "central", *net.at())
    call = net.gateway("gateway", BASE + 100, "--from", "a", "--answer-within", 20)
    net.prometheus(gateways=[BASE + 100])

    with ThreadPoolExecutor() as pool:
        if CONTROL:
            net.procs[0].send_signal(signal.SIGSTOP)
            answer = pool.submit(
                call, "/v1/payments", {"reference": "INV-1", "to": net.ids["b"], "amount": "5"}
            )
        else:
            document = PACS_008.format(time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
            answer = pool.submit(call, "/v1/iso20022", document.encode(), 100)
            net.until("the money is held", lambda: 'result="held"' in net.log("gateway"), 15)
            net.procs[0].send_signal(signal.SIGSTOP)
        status, body = answer.result()
    net.procs[0].send_signal(signal.SIGCONT)
    if status < 500:
        raise Setup(f"the gateway gave an outcome: {status} {body}")
    if not net.within(40, lambda: any("InDoubt" in name for name, _ in net.alerts())):
        return f"the gateway answered {status} {body['error']['code']}, and 40 s later the alerts are {net.alerts() or 'none'}"


main(story)
