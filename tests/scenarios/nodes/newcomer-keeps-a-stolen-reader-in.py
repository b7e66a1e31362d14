"""A stolen reader's removal waits behind a newcomer that is late, and is voided when the newcomer comes.

Promise   A reader's removal "goes before other proposals, and voids none" (docs/specification/closed-networks.md).
Steps     Three of four validators approve a newcomer, which has not started its node. They then approve a reader's removal.
          Six epochs later the newcomer starts.
Expected  The reader reads nothing after those six epochs.
Seen      It reads on. The newcomer's activation then voids the removal, and the reader still reads.
Cause     `is_urgent` (crates/governance/src/proposals.rs) lets nothing pass a proposal that adds validators, and
          `voids_the_rest` (crates/governance/src/turnover.rs) spares no renewal.
Control   --control has a migration for which nobody is ready in the newcomer's place.
"""

from net import CONTROL, Setup, main


def story(net):
    net.init(4, "--closed", "--accounts", 4, "--epoch-blocks", 10, "--block-ms", 100)
    net.up()

    def approved(*change, keys=(), by=0):
        made = net.must("schedule", "propose", "--home", net.home(by), *change, *keys)["proposal"]
        net.must(
            "schedule",
            "approve",
            "--home",
            net.home(1),
            "--home",
            net.home(2),
            "--proposal",
            made,
            *keys,
        )
        return made

    def wait(made):
        return net.cli(
            "schedule", "wait", "--node", net.url(0), "--proposal", made, "--timeout", 60
        )

    def reads():
        return (
            net.cli("account", "show", account, *net.at(0), "--as", "stolen", "--timeout", 10)[0]
            == 0
        )

    account = net.account("test:1")
    net.must("reader", "new", "stolen")
    wait(approved("--add-reader", "stolen/reader.json"))
    net.until("the reader reads", reads)
    if CONTROL:
        first = approved("--suite", "hybrid")
    else:
        keys = net.must(
            "join",
            "--home",
            net.home(4),
            "--operator",
            "elm",
            "--weight",
            1,
            *net.at(0),
            "--out",
            "elm.json",
        )["keys"]
        first = approved("--add", "elm.json", keys=("--keys", keys))
    removal = approved("--remove-reader", "stolen/reader.json", by=3)
    net.blocks(60)
    if not reads():
        return None
    if CONTROL:
        raise Setup("the removal did not go before a migration")
    net.configure(4, 4, range(4))
    net.start(4)
    if wait(first)[0]:
        raise Setup("the newcomer did not join")
    end = wait(removal)[1]
    net.blocks(30)
    return f"the reader read on for six epochs, and {'still reads' if reads() else 'is out'} after the newcomer has joined. The removal: {end}"


main(story)
