"""In a closed network, no party can run `terms check`, and a bank cannot look up a payment that it has received.

Promise: "An account sees ... the transfers to which it is a party" (closed-networks.md). clearing.md: "Each debtor gets
`cycle.json`, reads it with `terms check`, and holds its part", and each `state` tells the parties what to do next.
gateway.md has `/v1/terms/check`. integrating.md: "A customer pays the bank, and the bank finds the payment by its sender
and reference", with `receipt get --from PAYER --reference R --to bank`. No guide says that these need an open network,
and `genesis build` makes a closed one.

Steps: alder and birch hold their legs of terms that house settles. Alder and house run `terms check`, and house's gateway
gets /v1/terms/check. Alder pays birch, and birch runs the guide's `receipt get`.

Expected: each shows its caller at least what concerns it.
Seen: all fail with `not_permitted`, and print no leg. Only a reader, who sees every account, can run them. So a settler
cannot learn that the holds are in place, or which debtor is missing, without using up an attempt.

--control makes the network an open one.
"""

import json

from net import BASE, CONTROL, main


def story(net):
    net.init(4, closed=not CONTROL)
    net.up()
    alder, birch, _ = (net.wallet(it) for it in ("alder", "birch", "house"))
    (net.dir / "deal.csv").write_text(f"from,to,amount\n{alder},{birch},100\n{birch},{alder},50\n")
    net.must(
        "terms",
        "draw",
        "deal.csv",
        "--name",
        "DEAL-1",
        "--settler",
        "house",
        "--out",
        "deal.json",
        *net.network,
    )
    for bank in ("alder", "birch"):
        net.must("terms", "hold", "deal.json", "--from", bank, "--seconds", 3600, *net.network)
    wrong = []
    for who in ("alder", "house"):
        out = net.cli("terms", "check", "deal.json", "--as", who, *net.network)[1]
        wrong += [f"`terms check` as {who}: {out.get('error', {}).get('code')}"] * (
            "legs" not in out
        )
    status, out = net.gateway("gateway", BASE + 50, "--from", "house")(
        "/v1/terms/check", json.loads((net.dir / "deal.json").read_text())
    )
    wrong += [f"the settler's gateway: {status} {out.get('error', {}).get('code')}"] * (
        status != 200
    )

    net.must(
        "transfer",
        "--from",
        "alder",
        "--to",
        birch,
        "--amount",
        40,
        "--reference",
        "ORDER-77",
        *net.network,
    )
    look_up = (
        "receipt",
        "get",
        "--from",
        alder,
        "--reference",
        "ORDER-77",
        "--to",
        "birch",
        "--amount",
        40,
    )
    status, out = net.cli(*look_up, "--as", "birch", *net.network)
    wrong += [f"the receiver's `receipt get`: {out.get('error', {}).get('code')}"] * bool(status)
    return "; ".join(wrong)


main(story)
