"""One payment that root makes from a user's wallet stops that user's later payments.

Promise: none is broken outright. docs/cli.md admits that "Files that root leaves in a wallet can stop the owner's next payment".
Steps: run this as root. The user `nobody` makes a wallet. Root makes its first payment, as an operator does with sudo. The
owner then pays. The same is tried with a wallet from which the owner has paid before, and with root's `member key --rotate`.
Expected: root's command is refused, or the owner's next one works.
Seen: root's commands succeed with no warning. The owner then cannot read `unfinished` in the first wallet, and `member.secret`
in the third. The second wallet goes on working.
--control has the owner run all commands.
"""

import os
import pwd
import shutil
import subprocess

from banks import found
from net import CONTROL, KEYTURN, expect, main


def story(net):
    expect(os.geteuid() == 0, "run this as root")
    found(net, "--accounts", 100, block_ms=100)
    user, home = pwd.getpwnam("nobody"), net.dir / "home"
    home.mkdir()
    program, genesis = shutil.copy(shutil.which(KEYTURN), home), shutil.copy(net.genesis, home)
    for path in (home, genesis):
        os.chown(path, user.pw_uid, user.pw_gid)
    net.dir.chmod(0o755)
    at, to = ("--genesis", genesis, "--node", net.url(0)), net.account("test:1")["id"]

    def run(is_root, *args):
        who = {} if is_root else {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": []}
        env = (
            net.env
            if is_root
            else net.env | {"XDG_STATE_HOME": str(home / "state"), "HOME": str(home)}
        )
        done = subprocess.run(
            [program, *map(str, args)],
            cwd=home,
            env=env,
            capture_output=True,
            text=True,
            **who,
            check=False,
        )
        return done.returncode, done.stderr.strip()[-200:]

    def pay(wallet):
        return "transfer", "--from", wallet, "--to", to, "--amount", 1, "--again", *at

    def key(wallet, *more):
        return "member", "key", "--from", wallet, *more, *at

    cases = {
        "first": ([], pay("first"), pay("first")),
        "later": ([pay("later")], pay("later"), pay("later")),
        "bank": ([key("bank")], key("bank", "--rotate", "--no-publish"), key("bank")),
    }
    stopped = []
    for wallet, (earlier, roots, owners) in cases.items():
        expect(run(False, "account", "new", wallet)[0] == 0, "no wallet")
        net.do(
            "account", "open", home / wallet / "account.json", "--from", "test:2", "--amount", 100
        )
        expect(all(run(False, *it)[0] == 0 for it in earlier), "the owner's first command failed")
        first, second = run(not CONTROL, *roots), run(False, *owners)
        print(f"{wallet}: root {first}, then the owner {second}")
        stopped += [wallet] * (first[0] == 0 and second[0] != 0)
    return stopped and f"the owner is stopped in the wallets {stopped}"


main(story)
