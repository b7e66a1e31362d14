"""In a closed network no party can check terms: neither a payer nor the settler.

Promise: "Each debtor gets `cycle.json`, reads it with `terms check`, and holds its part" (clearing.md). `/v1/terms/check`
"proves which holds of those terms are in place" (reference/http.md). An account may have the receipt and the `HoldProof`
of each transfer to which it is a party (specification/closed-networks.md). No page names this limit.
Steps: found a closed network, which is the default of `genesis build`. Draw terms in which two banks pay a clearing
house. Both hold their parts. The house, which is party to every leg, checks the terms by command and at its gateway.
A payer checks them by command.
Expected: the house gets `ready`. The payer gets any state.
Seen: each fails with `not_permitted`, and the gateway's 503 tells its caller to ask again for ever.
--control: the network is open.
"""

from net import BASE, CONTROL, Setup, http, main


def story(net):
    net.found("--block-ms", 100, *[] if CONTROL else ["--closed"])
    ids = {it: net.must("account", "new", it)["id"] for it in ("house", "alder", "birch")}
    for it in ids:
        net.must("account", "open", it, "--from", "test:0", "--amount", 1000)
    (net.dir / "cycle.csv").write_text(
        f"from,to,amount\n{ids['alder']},{ids['house']},10\n{ids['birch']},{ids['house']},20\n"
    )
    net.must(
        "terms",
        "draw",
        "cycle.csv",
        "--name",
        "CYCLE-1",
        "--settler",
        ids["house"],
        "--out",
        "cycle.json",
    )
    for it in ("alder", "birch"):
        net.must("terms", "hold", "cycle.json", "--from", it, "--seconds", 600)
    if not net.gateway("gateway", "house", BASE + 20):
        raise Setup("the gateway is not ready")
    check = lambda who: net.run("terms", "check", "cycle.json", "--as", who, "--timeout", 15)[1]
    answers = {
        "the house's gateway": http(
            BASE + 20, "/v1/terms/check", (net.dir / "cycle.json").read_text()
        )[1],
        "the house": check("house"),
    }
    payer = check("alder")
    for name, it in (answers | {"a payer": payer}).items():
        print(f"{name}: {it.get('state') or it}")
    return any(it.get("state") != "ready" for it in answers.values()) or "state" not in payer


main(story)
