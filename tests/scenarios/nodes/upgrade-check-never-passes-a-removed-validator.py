"""`upgrade-check` says that a removed validator has never claimed its seat, and tells its operator to wait for a vote.

Promise: docs/earlier-versions.md, "Raise the version": the command "exits with 1 unless every node that you name is ready",
and `vacant_seat` is for a node that has not voted under version 6. CHANGELOG.md has it say "whether each node is ready".

Steps: five validators vote on version 6 with 0.4.1, and the check passes for all. Remove one by a proposal. Its node goes on
following the chain and serving clients. Run the check for that node again.

Expected: ready, as for any follower.
Seen: `vacant_seat`, "its validator has never claimed its seat; wait until the node has voted". That never ends.

--control removes nobody.
"""

from rolling import CONTROL, NEW, main


def story(net):
    net.init(5, "--block-ms", 100, "--epoch-blocks", 10)
    net.up()

    def check():
        return net.cli("upgrade-check", "--node", net.url(3), using=NEW)[1]["nodes"][0]

    net.until("it is ready", lambda: check()["obstacle"] is None)
    if not CONTROL:
        net.enact("--remove", 3)
    net.blocks(30, 3)
    found = check()
    print(found)
    if found["obstacle"] == "vacant_seat":
        return found["advice"]


main(story)
