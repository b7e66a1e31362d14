"""In a closed network, the holders of a joint account cannot see how a hold for that account stands.

Promise: docs/closed-networks.md: an account sees "the transfers to which it is a party", and the error of `payment draft`
  says to "give `--as` a holder's wallet". docs/reference/commands.md: `hold accept` "is safe to run again".
Steps: a customer holds money for a joint account. A holder runs `hold show`, the holders accept the hold by a draft, and
  one runs `hold show` and `hold accept --draft` again.
Expected: `held`, and then `accepted` twice.
Seen: `not_permitted` all three times, with the text that the customer "has no account, or the pass is not signed by its keys".
--control makes an open network.
"""

from net import CONTROL, main


def story(net):
    net.init(1, "--block-ms", 100, "--accounts", 10, *(() if CONTROL else ("--closed",)))
    net.up()
    for name in "customer", "ann", "bob":
        net.must("account", "new", name)
    treasury = net.must("account", "new", "treasury", "--threshold", 2, "--holder", "ann", "bob")[
        "id"
    ]
    for name in "customer", "treasury":
        net.must("account", "open", name, "--from", "test:0", "--amount", 1000, *net.network)
    hold = net.must(
        "transfer",
        "--from",
        "customer",
        "--to",
        treasury,
        "--amount",
        5,
        "--reference",
        "H-1",
        "--hold",
        600,
        *net.network,
    )["id"]
    as_ann, accept = (
        ("--as", "ann", *net.network),
        ("hold", "accept", hold, "--from", "treasury", "--draft", "draft.json"),
    )

    def state(*command):
        answer = net.cli(*command, *as_ann)[1]
        return answer.get("state") or answer["error"]["code"]

    answers = {"`hold show`": state("hold", "show", hold)}
    net.must(*accept, *as_ann)
    for holder in "ann", "bob":
        net.must(
            "payment", "sign", "draft.json", "--from", holder, "--out", "draft.json", *net.network
        )
    net.must("payment", "submit", "draft.json", *as_ann)
    answers |= {
        "`hold show` after the acceptance": state("hold", "show", hold),
        "a repeat of `hold accept`": state(*accept),
    }
    print(answers)
    return "; ".join(
        f"{name} gets {it}" for name, it in answers.items() if it not in ("held", "accepted")
    )


main(story)
