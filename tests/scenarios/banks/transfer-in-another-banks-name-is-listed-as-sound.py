"""Any account can send a credit transfer that names another member as its sender, and the inbox lists it with no problem.

Promise: docs/iso20022.md: a transaction "must name your bank as its instructing, debtor or intermediary agent", and the receiving
gateway "checks each document against its schema and its payment". The same page says that "all else in it is the sender's word",
but tells the reader to check `from` only for recalls. docs/members.md: the register "says which account each bank has".
Steps: the member Cedar, and an account that is not in the register, each send Birch a pacs.008 by a program of their own. Its
InstgAgt and DbtrAgt are Alder's BIC, and it has the UETR that Alder is about to use. Cedar's own gateway gives 400 for that.
Birch accepts, and Alder then sends its own.
Expected: the first two have a `problem` or a warning, since the register shows that `from` is not the agent that they name.
Seen: all three are listed alike, and settle. Only the account id in `from` differs, which the XML does not have. A bank that
screens or books by the agent takes a stranger's money for a member's, and one that drops repeated UETRs refuses Alder's true transfer.
--control has each name its own BIC.
"""

import sealing
from banks import Bank, agent, found, pacs002, pacs008, settle, transaction, uetr
from letters import credit
from net import CONTROL, expect, main


def story(net):
    found(net)
    alder, birch, cedar = (
        Bank(net, "alder", "ALDRDEFF"),
        Bank(net, "birch", "BRCHFRPP"),
        Bank(net, "cedar", "CEDRITMM"),
    )
    stranger, gateway, name = Bank(net, "stranger", None, key=False), birch.gateway(), uetr()

    def transfer(bic):
        return pacs008(
            transaction(
                name,
                "10.00",
                bic,
                "BRCHFRPP",
                agents=agent("InstgAgt", bic) + agent("InstdAgt", "BRCHFRPP"),
            )
        )

    expect(
        cedar.gateway().send(transfer("ALDRDEFF"))[0] == 400,
        "a gateway sent a transfer in another bank's name",
    )
    wrong = []
    for sender in [cedar] if CONTROL else [cedar, stranger]:
        cursor = gateway.now()
        expect(
            sealing.send(
                net,
                sender,
                birch,
                [credit(transfer(sender.bic if CONTROL else alder.bic), 1000, name)],
            )
            == "committed",
            "no commit",
        )
        message = gateway.receive(cursor)[0][0]
        doubt = message.get("problem") or message.get("warning") or not message.get("xml")
        print(
            f"from {sender.wallet}: {doubt or 'no problem'}, and its acceptance gets {gateway.send(pacs002((message['id'], 'ACCP')))}"
        )
        expect(not (CONTROL and doubt), "a right transfer has a problem")
        wrong += [] if doubt or CONTROL else [sender.wallet]
    settle(alder.gateway(), gateway, transfer(alder.bic))
    return wrong and f"transfers in Alder's name from {' and '.join(wrong)} were listed as sound"


main(story)
