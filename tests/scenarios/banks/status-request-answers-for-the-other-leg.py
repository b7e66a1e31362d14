"""A bank that passes a payment on asks about one leg, and gets the final status of the other.

Promise: docs/iso20022.md, "Status requests": for "another bank's transfer to you", "give its UETR or TxId, with the amount and the
payer's DbtrAgt in OrgnlTxRef", and "each TxInf gets ACSC, RJCT with its reason, or PDNG". A transaction may name a bank "as its
instructing, debtor or intermediary agent".
Steps: A pays B for a foreign bank, which is the DbtrAgt and is not in the register. B accepts, and passes it on to C under the same
UETR, as ISO 20022 requires. C declines. B asks about A's transfer: with A's MsgId, A as InstgAgt, the UETR, the amount and the DbtrAgt.
Expected: ACSC, or PDNG or a 400 if the gateway cannot tell the payer.
Seen: RJCT AC04, which is the status of B's own transfer to C. A's money is with B. The reverse is wrong too: if the DbtrAgt is a
member, B's request about its own rejected transfer gets the ACSC of the incoming one, though it names B's own MsgId and B as InstgAgt.
--control gives the second leg another UETR.
"""

from banks import (
    Bank,
    about,
    agent,
    found,
    later,
    pacs002,
    pacs008,
    pacs028,
    settle,
    transaction,
    uetr,
)
from net import CONTROL, expect, main


def story(net):
    found(net)
    alder, birch, cedar = (
        Bank(net, *it)
        for it in (("alder", "ALDRDEFF"), ("birch", "BRCHDEFF"), ("cedar", "CEDRDEFF"))
    )
    first, middle, last = alder.gateway(), birch.gateway(), cedar.gateway()
    hop = lambda one, next: agent("InstgAgt", one.bic) + agent("InstdAgt", next.bic)

    def pass_on(debtor):
        """What B hears of the settled leg from A, and of the rejected one to C."""
        name = uetr()
        onward = uetr() if CONTROL else name
        leg = lambda name, agents: pacs008(
            transaction(name, "100.00", debtor, cedar.bic, agents=agents)
        )
        incoming = settle(first, middle, leg(name, hop(alder, birch)))
        cursor = last.now()
        sent = later(middle.send, leg(onward, hop(birch, cedar)))
        last.send(pacs002((last.receive(cursor)[0][0]["id"], "AC04")))
        expect(sent.result() == (200, ["RJCT AC04"]), f"the second leg: {sent.result()}")
        original = f'<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">100.00</IntrBkSttlmAmt>{agent("DbtrAgt", debtor)}</OrgnlTxRef>'
        asked = (
            (incoming["sent_as"], name, hop(alder, birch)),
            ("OWN-MESSAGE", onward, hop(birch, cedar)),
        )
        each = (
            f"<TxInf>{about(message)}<OrgnlUETR>{name}</OrgnlUETR>{agents}{original}</TxInf>"
            for message, name, agents in asked
        )
        said = [middle.send(pacs028(it)) for it in each]
        print(
            f"with the DbtrAgt {debtor}, the settled leg is {said[0]}, and the rejected one {said[1]}"
        )
        return said

    foreign, member = pass_on("ZZZZUS33"), pass_on(alder.bic)
    if foreign[0] == (200, ["RJCT AC04"]):
        return "a transfer that has settled is called rejected" + ", and a rejected one settled" * (
            member[1] == (200, ["ACSC"])
        )


main(story)
