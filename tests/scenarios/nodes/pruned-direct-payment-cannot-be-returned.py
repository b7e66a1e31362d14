"""A pacs.008 that was paid at once, as all were before the raise, cannot be returned once its block is pruned.

Promise: docs/iso20022.md, "Returns": "A pacs.004 pays back a payment that you have received. Name the payment by the inbox's
`id` in `OrgnlMsgId`. If nodes have pruned its block, give `OrgnlUETR` or `OrgnlTxId`, with `OrgnlIntrBkSttlmAmt`, and the
payer in `InstdAgt`." A 5xx means "Unknown. Send the same message again".

Steps: with 0.4.1, Alder pays Birch a pacs.008. Upgrade, raise the version, switch the register on and publish the keys. Birch
reads that payment's id from its inbox. The node prunes the block. Birch returns the payment, with the id, the UETR, the
amount and the payer, and again with no id.

Expected: ACSC, since the chain's log still has the payment. Or a final refusal that says why not.
Seen: 503 for each try, for ever: `pruned` with the id, and without it `unknown`, "no node shows that the payment has
settled". Alder's gateway meanwhile proves that payment from the log.

--control makes the payment as a credit transfer, after the keys are published.
"""

import threading
import time
import uuid

from banks import ALDER, BIRCH, found, raise_and_register, upgrade
from rolling import (
    CONTROL,
    Setup,
    about,
    agent,
    main,
    pacs002,
    pacs004,
    pacs008,
    short,
    transaction,
)


def story(net):
    alder, birch = found(net, "--body-blocks", 300)
    uetr = uuid.uuid4()
    message = pacs008(transaction("12.50", ALDER, BIRCH, uetr=uetr))
    if not CONTROL:
        alder.iso(message)
    upgrade(net, alder, birch)
    raise_and_register(net, alder, birch)

    def listed():
        return next(
            (it for it in birch.must("/v1/iso20022/inbox")["messages"] if it["amount"] == "1250"),
            None,
        )

    if CONTROL:
        threading.Thread(target=alder.iso, args=(message,)).start()
    named = net.until("the inbox lists the payment", listed)["id"]
    if CONTROL:
        birch.iso(pacs002(named))
    net.prune()
    birch.restart()
    if short(alder.iso(message)) != "200 ACSC":
        raise Setup("the payment is not settled")

    ids = f'<OrgnlUETR>{uetr}</OrgnlUETR><OrgnlIntrBkSttlmAmt Ccy="EUR">12.50</OrgnlIntrBkSttlmAmt>'
    rest = (
        f'{ids}<RtrdIntrBkSttlmAmt Ccy="EUR">12.50</RtrdIntrBkSttlmAmt>{agent("InstdAgt", ALDER)}'
    )
    for inner in [rest, about(named) + rest] * 3:
        status, answer = birch.iso(pacs004(f"<RtrId>R-1</RtrId>{inner}"))
        print(status, answer)
        if status in range(200, 500):
            return None
        time.sleep(1)
    return "each try of the return is called unknown"


main(story)
