"""A newcomer whose proposal is made a second time gets its seat, never votes, and is told to do nothing.

Promise: operating.md, "Add a validator": the newcomer "starts its node once the proposal is approved". node.md, "Restarts":
for the reason `not a validator`, "What to do: Nothing". runbook.md, KeyturnNotVoting: "A validator's node has cast no vote for
two minutes". The guide of 0.4.1 had the missing step: "If the proposal is made again, the id changes, so run `init` again".

Steps: a quorum approves a newcomer of weight 4, which runs `init`. The operators cancel that proposal, and approve the same
descriptor again. The newcomer starts its node, and Prometheus watches it with the files of deploy/.

Expected: the node votes, or its status names the id that its keys now have, or an alert is pending.
Seen: the proposal activates, and the committee has the node's keys as validator 5. The node says that it "is validator 4, and
does not vote: not a validator of the committee", and no alert is pending. With a weight of 10, the proposal is instead postponed
for 168 epochs, which holds up every other proposal, and `schedule show` gives three causes, all wrong.

--control: the newcomer runs `init` again, as the old guide said.
"""

import time

from ceremony import BASE, CONTROL, main


def story(net):
    net.found(4)
    net.up()
    keys = net.op(4, "join", "--operator", "elm", "--weight", 4, "--genesis", net.genesis, "--node", net.url(0),
                  "--out", "public/elm.json")["keys"]  # fmt: skip

    def approve(*options):
        proposal = net.op(
            0, "schedule", "propose", "--add", "public/elm.json", "--keys", keys, *options
        )["proposal"]
        for i in (1, 2):
            net.op(i, "schedule", "approve", "--proposal", proposal, "--keys", keys)
        return proposal

    proposal = approve("--at", net.height() // 10 * 10 + 500)
    net.init(4, "--node", net.url(0))
    for i in range(3):
        net.op(i, "schedule", "cancel", "--proposal", proposal)
    proposal = approve()
    if CONTROL:
        net.op(4, "init", "--genesis", net.genesis, "--node", net.url(0))
    net.start(4)
    net.must("schedule", "wait", "--node", net.url(0), "--proposal", proposal)
    if net.within(30, lambda: net.status(4).get("voting")):
        return None
    net.prometheus(nodes=[BASE + 42])
    time.sleep(15)
    reason = net.status(4)["reason"]
    alerts = {name for name, _ in net.alerts()}
    if reason == "not a validator of the committee" and not alerts:
        return f"its keys are in the committee, its status is {reason!r}, and no alert is pending"
    print(reason, alerts)


main(story)
