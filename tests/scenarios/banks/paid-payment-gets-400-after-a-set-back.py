"""After the time is set back, a gateway answers the exact repeat of a settled dated payment with 400 `created_ahead`.

Promise: docs/banks.md, "Act on the answer": after no answer, "Send the same request again", which "holds at any later date". A 400
means "The request is faulty", and "Correct the request". docs/gateway.md then answers another `created` with "Repeat that one as it was".
Steps: a time service steps the clocks of the validator, the gateway and its caller a day ahead. A dated payment settles. The
clocks are corrected, and `--set-time-back` activates. The caller repeats the payment byte for byte.
Expected: 200 `settled`, which the command line, Python and the gateway's own look-up give.
Seen: 400 `created_ahead`, for the next day.
--control leaves the clocks right, and still sets the time back.
"""

import time

from banks import Gateway
from clocks import Clock, up
from net import CONTROL, expect, main


def story(net):
    net.init(1, "--block-ms", 100, "--epoch-blocks", 10, "--accounts", 100)
    clock, ahead = Clock(net, "all"), 0 if CONTROL else 86400
    up(net, {0: clock})
    net.must("account", "new", "shop", "--dated")
    net.do("account", "open", "shop", "--from", "test:1", "--amount", 1000)
    gateway = Gateway(net, "shop", clock=clock)
    clock.set(ahead)
    time.sleep(6)
    payment = {
        "reference": "TX-1",
        "to": net.account("test:9")["id"],
        "amount": "100",
        "created": int((time.time() + ahead) * 1000),
    }
    expect(gateway.must("/v1/payments", payment)["outcome"] == "settled", "it was not paid")
    clock.set(0)
    time.sleep(2)
    net.enact("--set-time-back")
    time.sleep(6)
    status, answer = gateway.call("/v1/payments", payment)
    print("the repeat:", status, answer.get("outcome") or answer["error"])
    print(
        "the look-up:",
        gateway.call(f"/v1/payments/TX-1?created={payment['created']}")[1].get("outcome"),
    )
    return (
        status in (400, 410)
        and f"the repeat of a settled payment gets {status} {answer['error']['code']}"
    )


main(story)
