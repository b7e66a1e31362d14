"""`--keys` calls a reader's true fingerprint wrong, so a reader can only be approved with no check at all.

Promise: closed-networks.md, "Add a reader": "Before it approves, each validator compares the fingerprint in the proposal
with the one that the reader tells it." operating.md gives such fingerprints to `--keys`, since "anyone can write such a
request". A reader sees every account, and nothing takes back what it has read.

Steps: a regulator makes its keys, and tells the operators their fingerprint. One proposes the regulator's own
reader.json. The next approves with `--keys FINGERPRINT`.

Expected: the approval passes. At least the refusal does not say that the keys differ.
Seen: "the proposal is to add the reader "regulator" with the keys X, which is not what --keys names", where --keys names
X. An impostor's file with the same name gets the same words, and passes with no `--keys`. So the check cannot tell the two
apart, and teaches operators to leave it out.

--control: the proposal adds a validator, whose fingerprint is given in the same way.
"""

from ceremony import CONTROL, Setup, main


def story(net):
    net.found(2)
    net.up()
    if CONTROL:
        keys = net.op(2, "join", "--operator", "elm", "--weight", 5, "--genesis", net.genesis, "--node", net.url(0),
                      "--out", "elm.json")["keys"]  # fmt: skip
        change = ("--add", "elm.json", "--keys", keys)
    else:
        keys = net.must("reader", "new", "regulator")["keys"]
        change = ("--add-reader", "regulator/reader.json")
    status, out = net.attempt(0, "schedule", "propose", *change)
    if status:
        out = net.op(0, "schedule", "propose", *change, "--keys", keys)
    status, out = net.attempt(
        1, "schedule", "approve", "--proposal", out["proposal"], "--keys", keys
    )
    if status and "not what --keys names" in out["error"]["message"]:
        return f"with --keys {keys}: {out['error']['message']}"
    if status and "--keys" not in out["error"]["message"]:
        raise Setup(out)


main(story)
