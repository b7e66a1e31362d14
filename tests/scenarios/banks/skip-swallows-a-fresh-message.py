"""A `skip` over pruned blocks also drops the bank's next message, though the node has it and it is seconds old.

Promise: docs/iso20022.md, "The inbox": "If the named nodes have pruned the next message, the inbox answers 503 with its id
in `missing`. ... pass the message with `skip=ID`. One `skip` can pass many pruned blocks, which the inbox then lists as a
`gap`." docs/guarantees.md: "A bank's inbox lists each message once, or stops with 503."
Steps: a bank's reader is away while the bank gets one cent, and the node prunes that block. Another bank then returns
EUR 100 to it with a pacs.004. The reader comes back, gets 503 `missing` for the cent, and passes that with `skip`.
Expected: a gap over the pruned blocks, and then the pacs.004, or another 503 that names it.
Seen: the gap reaches over hundreds of kept blocks, through that of the pacs.004. It is never listed, though its money has
arrived. An open pacs.008 there would be dropped too, and expire.
--control gives the bank two more cents just before the return, which are then dropped in place of that.
"""

from banks import Bank, agent, brief, found, pacs004, pacs008, repayment, settle, transaction, uetr
from net import CONTROL, expect, main


def story(net):
    found(net, "--window-blocks", 50, "--body-blocks", 200)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    payer, payee = alder.gateway(), birch.gateway()
    name = uetr()
    settle(payer, payee, pacs008(transaction(name, "100.00", alder.bic, birch.bic)))
    cursor = payer.now()
    cent = net.do("transfer", "--from", "test:900", "--to", "alder", "--amount", 1)
    net.prune_past(cent["height"])
    net.kill(0)
    net.up()
    for _ in range(2 if CONTROL else 0):
        net.do("transfer", "--from", "test:900", "--to", "alder", "--amount", 1)
    ids = (
        f'<OrgnlUETR>{name}</OrgnlUETR><OrgnlIntrBkSttlmAmt Ccy="EUR">100.00</OrgnlIntrBkSttlmAmt>'
    )
    returned = payee.send(
        pacs004(repayment("M1", "100.00", "RETURN-1", ids, agent("InstdAgt", alder.bic)))
    )
    expect(returned == (200, ["ACSC"]), f"the return: {returned}")
    print(
        f"the return has settled by height {net.height()}, and the node has bodies from {net.first_body()}"
    )
    listed, stops, skip = [], [], None
    for _ in range(8):
        status, page = payer.inbox(cursor, skip=skip)
        skip = page.get("missing")
        expect(status == 200 or skip, f"the inbox: {status} {page}")
        stops += [skip] if skip else []
        listed, cursor = listed + page.get("messages", []), page.get("cursor", cursor)
    print("it stopped at", stops, "and listed:", *map(brief, listed), sep="\n  ")
    expect(stops, "nothing was pruned")
    if len(stops) == 1 and not any(it["kind"] == "pacs.004" for it in listed):
        return "the pacs.004 is in a kept block, and the inbox neither lists it nor stops at it"


main(story)
