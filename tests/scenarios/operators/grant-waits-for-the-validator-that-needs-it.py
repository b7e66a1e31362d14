"""A grant of keys, proposed as the guide says, waits for the very validator that has no keys.

Promise: operating.md, "If a validator misses the switch": "After that, the validator needs a grant". "Give many holders new
keys": "That operator proposes `--grant-keys FILE`. The others check the file, and approve with the same option." The guide says of
`--min-ready` only to "keep it high".

Steps: four operators of equal weight, as in the guide. One misses the late-key window of the move to hybrid keys, and makes new
keys. The other three propose and approve a grant for it, with no further option.

Expected: the grant activates, since every validator that can vote is ready. Or `propose` refuses, and names `--min-ready`.
Seen: `propose` succeeds with no warning. The grant is postponed at every epoch, with "weight 30 was registered and ready at the
cut-off, and it takes 36". `schedule show` says to chase the keyless validator, which "needs new ones by proposal". That lasts for
168 epochs, a week by default, in which a single failure halts the chain and the grant holds up other proposals.

--control: the proposal has `--min-ready 0.7`.
"""

from ceremony import CONTROL, main


def story(net):
    net.found(4, suite="classical")
    net.up()
    for i in range(3):
        net.op(i, "key", "register", "--scheme", "ml-dsa-65")
    net.enact("--suite", "hybrid", "--min-ready", 0.7, "--late-key-epochs", 1)
    net.blocks(25)
    keys = net.op(3, "key", "replace", "--out", "public/new.json", "--node", net.url(0))["keys"]
    (net.dir / "grants.csv").write_text(f"holder,old_keys,new_keys\n3,,{keys}\n")

    grants = ("--grant-keys", "grants.csv")
    status, out = net.attempt(0, "schedule", "propose", *grants, *(("--min-ready", 0.7) * CONTROL))
    if status:
        return None if "--min-ready" in out["error"]["message"] else f"the grant is refused: {out}"
    if "--min-ready" in net.stderr:
        return None
    for i in (1, 2):
        net.op(i, "schedule", "approve", "--proposal", out["proposal"], *grants)
    net.blocks(80)
    status, _ = net.cli(
        "schedule", "wait", "--node", net.url(0), "--proposal", out["proposal"], "--timeout", 5
    )
    if status:
        return f"eight epochs later the grant is still {net.stderr.strip().splitlines()[0]}"


main(story)
