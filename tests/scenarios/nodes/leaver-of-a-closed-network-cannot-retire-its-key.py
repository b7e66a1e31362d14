"""An operator that leaves a closed network cannot erase its key, if anybody pays meanwhile.

Promise: operating.md, "Let an operator leave": the leaver runs `schedule wait` at its own node, and then
`key retire --home`. That guide's network is closed, as `genesis build` makes it by default. It says that the key
must go, "since a stolen old key helps to forge history".

Steps: a closed network of five carries 100 payments a second. The others remove validator 4. It runs those two commands.

Expected: both succeed, and the key's file is gone.
Seen: both fail with `catching_up`, and the key stays. Only `--node` with the URL of another validator helps.
The guide passes only because nobody pays in it.

--control makes an open network.
"""

from histories import keep_paying, remove_validator
from net import CONTROL, main


def story(net):
    net.init(
        5,
        "--block-ms",
        200,
        "--epoch-blocks",
        10,
        "--accounts",
        100,
        *([] if CONTROL else ["--closed"]),
    )
    net.up()
    keep_paying(net)
    proposal = remove_validator(net, 4)
    net.blocks(10)
    waited = net.cli(
        "schedule", "wait", "--node", net.url(4), "--proposal", proposal, "--timeout", 25
    )
    retired = net.cli(
        "key", "retire", "--home", net.home(4), "--scheme", "ed25519", "--timeout", 25
    )
    print("schedule wait:", waited, "\nkey retire:", retired, sep=" ")
    print({name: net.status(4).get(name) for name in ("height", "headers", "caught_up")})
    if list(net.home(4).glob("keys/*.key")):
        print(
            "with another's node:",
            net.cli(
                "key",
                "retire",
                "--home",
                net.home(4),
                "--scheme",
                "ed25519",
                "--node",
                net.url(0),
                "--timeout",
                15,
            ),
        )
        return f"the leaver cannot erase its key: {retired[1]}"


main(story)
