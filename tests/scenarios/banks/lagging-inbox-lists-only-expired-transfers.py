"""A bank's gateway that gets more transfers than it can list settles none of them, and payers are not slowed down.

Promise: docs/iso20022.md: "The other bank has `--answer-within` seconds to accept", and `AB05` is its fault. The manual has no word
of this limit. An overloaded server should go on serving what it can.
Steps: the paid bank's gateway gets a twentieth of a core, by SIGSTOP and SIGCONT, as a container's quota would do it. Another bank
sends it 800 transfers a second for 70 s. The reader accepts each listed transfer at once, and passes over those that are too old.
Expected: in the last 30 s, about as many settle as the gateway can list, or the payer gets 429.
Seen: it goes on listing, but only transfers that have expired. None settles, and all are rejected for good with AB05.
--control sends 20 a second.
"""

import signal
import threading
import time
from collections import Counter

from banks import Bank, found, pacs002, pacs008, transaction, uetr
from net import CONTROL, expect, main


def story(net):
    found(net, "--accounts", 100, block_ms=500)
    alder, birch = Bank(net, "alder", "ALDRDEFF"), Bank(net, "birch", "BRCHDEFF")
    payer, payee = alder.gateway(), birch.gateway(cores=1)
    cursor, began, answers, listed = payee.now(), time.time(), Counter(), Counter()

    def beside(work, *args):
        threading.Thread(target=work, args=args, daemon=True).start()

    def throttle():
        while time.time() < began + 80:
            payee.process.send_signal(signal.SIGSTOP)
            time.sleep(0.095)
            payee.process.send_signal(signal.SIGCONT)
            time.sleep(0.005)

    def send(count, is_counted):
        status, each = payer.send(
            pacs008(*(transaction(uetr(), "0.01", alder.bic, birch.bic) for _ in range(count)))
        )
        answers.update((each if status == 200 else [status] * count) * is_counted)

    def read(cursor):
        while True:
            page = payee.inbox(cursor, 1)[1]
            cursor, now = page.get("cursor", cursor), time.time()
            held = [it for it in page.get("messages", []) if it["kind"] == "pacs.008"]
            fresh = [(it["id"], "ACCP") for it in held if now - it["time"] / 1000 < 7]
            listed.update(
                {"all": len(held), "in time": len(fresh)} if began + 40 < now < began + 70 else {}
            )
            if fresh:
                beside(payee.send, pacs002(*fresh))

    beside(throttle)
    beside(read, cursor)
    for second in range(70):
        time.sleep(max(0, began + second - time.time()))
        beside(send, 20 if CONTROL else 800, second >= 40)
    time.sleep(14)
    print(f"the last 30 s: the inbox listed {dict(listed)}, and the payer got {dict(answers)}")
    expect(listed["all"] > 300, "the inbox lists next to nothing")
    is_stuck = answers["ACSC"] < listed["all"] / 10 and answers[429] < answers["RJCT AB05"]
    return (
        is_stuck
        and f"the inbox listed {listed['all']} transfers in 30 s, and {answers['ACSC']} settled"
    )


main(story)
