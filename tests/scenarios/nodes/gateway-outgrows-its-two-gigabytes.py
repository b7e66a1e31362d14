"""Legal ISO 20022 messages, within every stated limit, take a gateway past the 2 GiB that its manual asks for.

Promise: docs/gateway.md, "Limits": "512 MiB of open requests and unread answers", and "Give a gateway 2 GiB of memory".

Steps: a bank sends its gateway 30 pacs.008 at once. Each has 16.4 MB, in 128 transactions with many short lines of
remittance information. That is 470 MiB and 3,840 transactions. The other bank does not answer.

Expected: the gateway stays within 2 GiB, and answers 429 `busy` if it must.
Seen: it takes all, and grows to 2,300 to 2,550 MiB.

--control sends as many bytes in messages of 10,000 transactions, of which the gateway takes two.
"""

import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from bank import Gateway, pacs008, transaction
from net import CONTROL, main
from raw import enact, megabytes


def story(net):
    net.init(1, "--accounts", 20, "--epoch-blocks", 10, "--block-ms", 200)
    net.up()
    enact(net, "--asset", "EUR", "--decimals", 2, "--issuer", "test:0", *net.network)
    for name, bic in (("a", "ALDEDEFF"), ("b", "BIRCDEFF")):
        net.must("account", "new", name)
        net.must("account", "open", name, "--from", "test:0", "--amount", 10**8, *net.network)
        net.must("member", "add", name, "--agent", bic, "--from", "test:0", *net.network)
        net.must("member", "key", "--from", name, *net.network)
    net.must("member", "start", "--from", "test:0", *net.network)
    gateway = Gateway(net, 0, "a", "--answer-within", 20)
    count, lines, text = (10_000, 8, "x" * 140) if CONTROL else (128, 8000, "x")
    ending = f"<RmtInf>{f'<Ustrd>{text}</Ustrd>' * lines}</RmtInf></CdtTrfTxInf>"

    def message():
        each = (
            transaction(uuid.uuid4(), "0.01", "BIRCDEFF").replace("</CdtTrfTxInf>", ending)
            for _ in range(count)
        )
        return pacs008(*each).encode()

    messages = [message() for _ in range(30)]
    with ThreadPoolExecutor(30) as pool:
        statuses = Counter(it[0] for it in pool.map(gateway.transfer, messages))
    most = megabytes(net, gateway.name, "VmHWM")
    print(
        f"30 messages of {len(messages[0])} bytes got {dict(statuses)}, and the gateway took {most} MiB"
    )
    if most > 2048:
        return f"the gateway took {most} MiB"


main(story)
