"""In the network that the guide sets up, a validator that missed the late-key window cannot claim its grant.

Promise: operating.md, "If a validator misses the switch": "After that, the validator needs a grant", and
"After the activation, each holder runs `account claim` or `key claim`". The node's own status says to run that
"with `--node` and the URL of another validator's node". "Facing the public" tells every operator to set `admin`.

Steps: four operators found a closed network with TLS and `admin`. Three move to hybrid keys, and the fourth misses
the window. It makes new keys, and the others grant them. It then runs `key claim` at its own node and at the
public URL of each other validator.

Expected: one of those claims works, and the validator votes again.
Seen: its own node is shut out and never passes the claim on, so the command times out. Each other node answers "this
node serves /v1/controls only on its `admin` address". deploy/nginx.conf blocks that route too.

--control: the nodes have no `admin`, so their public addresses take control messages.
"""

from ceremony import CONTROL, main


def story(net):
    net.found(4, suite="classical", admin=not CONTROL)
    net.up()
    for i in range(3):
        net.op(i, "key", "register", "--scheme", "ml-dsa-65")
    net.enact("--suite", "hybrid", "--min-ready", 0.7, "--late-key-epochs", 1)
    net.blocks(25)
    keys = net.op(3, "key", "replace", "--out", "public/new.json", "--node", net.url(0))["keys"]
    (net.dir / "grants.csv").write_text(f"holder,old_keys,new_keys\n3,,{keys}\n")
    grants = ("--grant-keys", "grants.csv")
    net.enact(*grants, "--min-ready", 0.7, also=grants)
    net.blocks(10)

    errors = []
    for via in [(), *(("--node", net.url(i)) for i in range(3))]:
        status, out = net.attempt(3, "key", "claim", *grants, "--timeout", 20, *via)
        if not status:
            break
        errors.append(out["error"]["message"])
    if not net.within(30, lambda: net.status(3).get("voting")):
        return "the granted validator does not vote. Its claims got:\n  " + "\n  ".join(errors)


main(story)
