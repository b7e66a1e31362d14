"""An applicant whose proposal has lost its quorum goes on reading the whole closed network, for up to a week.

Promise: "only validators and listed readers get bodies, snapshots and the log" (guarantees.md, Privacy). The keys "that the
approved proposal would seat count too" (specification/closed-networks.md). "`schedule cancel` takes back an approval"
(operating.md), and "a change takes effect only if a quorum still approves it" (guarantees.md, P4).

Steps: three of four validators approve a newcomer, whose node does not run. Two of them think again, and take their approvals
back. So one of four approves, and the proposal cannot take effect. Five epochs later a payment is made, and the applicant
asks for the payer's statement with a new pass.

Expected: it is refused, since it is no validator, and no quorum approves it.
Seen: it reads that statement, and whatever else it likes. That lasts until a quorum has asked to cancel, or to the proposal's
deadline of 168 epochs. So a third of the weight that does nothing keeps it in.

--control has the third validator cancel too, which ends the proposal.
"""

from net import CONTROL, Setup, main


def story(net):
    net.init(4)
    net.up()
    join = (
        "join",
        "--home",
        "elm",
        "--operator",
        "elm",
        "--weight",
        1,
        "--genesis",
        net.genesis,
        "--node",
        net.url(0),
    )
    keys = net.must(*join, "--out", "elm.json")["keys"]
    proposal = net.propose("--add", "elm.json", "--keys", keys, also=("--keys", keys))
    for i in (1, 2, 0) if CONTROL else (1, 2):
        net.must("schedule", "cancel", "--home", net.home(i), "--proposal", proposal)
    net.blocks(50)
    if len(net.get(0, "/v1/validators")[1]["validators"]) != 4:
        raise Setup("the applicant has become a validator")
    net.must(
        "transfer",
        "--from",
        "test:0",
        "--to",
        "test:1",
        "--amount",
        77,
        "--reference",
        "LATER",
        *net.network,
    )
    status, out = net.cli("account", "statement", "test:0", "--as", "elm", *net.network)
    if not status:
        return f"with one approval of four, the applicant reads another's statement, which closes at {out['closing_balance']}"


main(story)
