"""A gateway in a wrong time zone rejects a transfer with a plain date for good, and stays ready.

Steps: a bank at UTC+14 sends a transfer with its own today as a plain `IntrBkSttlmDt`, and its offset in `CreDtTm`. One copy of its
gateway runs at UTC-12. These zones make it show at any hour. A bank in Tokyo with a container at UTC meets it until 09:00 each day.
Expected: ACSC, or no final status. Seen: a final RJCT DT01, and /readyz passes.
--control gives the gateway the bank's zone.
"""

import re
import time
from types import SimpleNamespace

from banks import Bank, found, offer, pacs008, transaction, uetr
from net import CONTROL, main


def story(net):
    found(net, "--accounts", 100, block_ms=200)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    payer, payee = (
        alder.gateway(clock=SimpleNamespace(env={"TZ": "XXX-14" if CONTROL else "XXX+12"})),
        birch.gateway(),
    )
    now = time.strftime("%Y-%m-%dT%H:%M:%S+14:00", time.gmtime(time.time() + 14 * 3600))
    message = pacs008(
        transaction(
            uetr(),
            "10.00",
            alder.bic,
            birch.bic,
            times=f"<IntrBkSttlmDt>{now[:10]}</IntrBkSttlmDt>",
        )
    )
    answer = offer(payer, payee, re.sub("<CreDtTm>[^<]*", f"<CreDtTm>{now}", message), payee.now())[
        0
    ]
    print(answer, "ready:", payer.call("/readyz")[0])
    return answer == (200, ["RJCT DT01"]) and "the machine's zone had it rejected for good"


main(story)
