"""In a closed network that prunes, `pay` cannot finish a file if the account had an entry just before it.

Promise: "After a crash, run it again: it pays only the rows that are left".
Steps: a quiet bank's entries are pruned. Its account is topped up, and it at once pays the first row of a file, as a run that is
  cut short would. It runs `pay` for the whole file.
Expected: the second row is paid. Seen: "nodes have pruned what would show a row whose reference was edited", at every try.
--control leaves out the top-up.
"""

from rolling import CONTROL, NEW, Setup, main


def story(net):
    net.client = net.build[0] = NEW
    net.init(
        1,
        "--block-ms",
        100,
        "--window-blocks",
        40,
        "--accounts",
        1000,
        "--body-blocks",
        200,
        "--closed",
    )
    net.up()
    net.bank("bank")
    rows = [f"PAY-{n},{net.account(f'test:{n}')},{n}00\n" for n in (1, 2)]
    net.prune()
    net.roll(NEW)
    begun = net.height()
    if not CONTROL:
        net.must(
            "transfer",
            "--from",
            "test:0",
            "--to",
            "bank",
            "--amount",
            300,
            "--reference",
            "TOP-UP",
            *net.network,
        )
    for count in 1, 2:
        (net.dir / "pay.csv").write_text("reference,to,amount\n" + "".join(rows[:count]))
        status, answer = net.cli("pay", "pay.csv", "--from", "bank", "--timeout", 20, *net.network)
        if (status and count == 1) or net.earliest() > begun - 20:
            raise Setup(f"the file was not begun, or its blocks are pruned: {answer}")
    return (
        status and f"`pay` cannot finish the file: {answer.get('error') or answer.get('stopped')}"
    )


main(story)
