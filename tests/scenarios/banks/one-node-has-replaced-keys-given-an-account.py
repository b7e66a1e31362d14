"""In a closed network, the one node that `account open` names can have it fund an account for keys that the wallet has replaced."""

import json
import shutil

from liar import Front
from net import CONTROL, expect, main


def story(net):
    def lie(call):
        if call.route == "/v1/accounts" and not CONTROL:
            ids = call.query["ids"].split(",")
            answer = {"unknown": [], "frozen": [], "takes": [0] * len(ids)}
            return call.reply(200, "application/json", json.dumps(answer).encode())

    front = Front(0, hook=lie)
    net.init(1, "--closed", "--block-ms", 100, "--epoch-blocks", 10, "--accounts", 10)
    net.setting(0, f"api_urls = {json.dumps([front.url, net.url(0)])}")
    net.up()
    for name in ("ann", "bob"):
        net.must("account", "new", name)
    net.must("account", "new", "board", "--threshold", 1, "--holder", "ann", "bob")
    net.do("account", "open", "ann", "--from", "test:0", "--amount", 5)
    shutil.copytree(net.dir / "ann", net.dir / "stolen")
    net.do("account", "rekey", "ann", "--without-backup", "--suite", "lattice")
    net.must("account", "new", "opener")
    net.do("account", "open", "opener", "--from", "test:0", "--amount", 1000)
    opening = "account", "open", "board", "--from", "opener", "--amount", 500
    # With ann's pass, her rekey is proved, so no word of the node about her account is needed.
    status, out = net.cli(*opening, "--as", "opener", "--as", "ann", *net.via(front.url))
    print(status, str(out)[:200])
    if status:
        expect("replaced" in str(out), f"it failed in another way: {out}")
        return None
    theft = "--from", "board", "--to", "test:1", "--amount", 500, "--reference", "T"
    net.do("payment", "draft", *theft, "--as", "stolen", "--out", "d")
    net.do("payment", "sign", "d", "--from", "stolen", "--out", "d")
    net.do("payment", "submit", "d", "--as", "stolen")
    return "the opening went on despite a proof of the rekey, and the replaced keys took all 500"


main(story)
