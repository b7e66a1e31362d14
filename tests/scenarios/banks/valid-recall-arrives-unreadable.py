"""A valid recall gets ACTC, and the other bank's gateway cannot read it, since the rewriting multiplies its namespaces.

Promise: docs/iso20022.md: "The answer `ACTC` says that it is in that bank's inbox", with "a document with one transaction
as `xml`". A message that breaks a rule gets 400, and may have "32 levels of elements".
Steps: Alder sends Birch a camt.056 whose `SplmtryData` declares ten prefixes once, and uses them in attributes on 14 levels.
Expected: Birch's inbox has its `xml`, or Alder gets 400.
Seen: ACTC, and the inbox has a `problem`: "more than 128 namespace bindings in scope". Its `CxlId` is then used up. A
pacs.008 with the same supplement cannot be accepted, and gets a final AB05.
`--control` has 10 levels.
"""

from banks import Bank, camt056, found, recall, uetr
from net import CONTROL, main


def story(net):
    found(net)
    alder, birch = Bank(net, "alder", "AAAADEFFXXX"), Bank(net, "birch", "BBBBFRPPXXX")
    sender, receiver = alder.gateway(), birch.gateway()
    levels, cursor = 10 if CONTROL else 14, receiver.now()
    declared = " ".join(f'xmlns:p{it}="urn:p{it}"' for it in range(10))
    used = " ".join(f'p{it}:a="1"' for it in range(10))
    extra = f'<SplmtryData><Envlp><D xmlns="urn:x" {declared}>{f"<e {used}>" * levels}{"</e>" * levels}</D></Envlp></SplmtryData>'
    answer = sender.send(camt056(alder.bic, birch.bic, recall("C1", uetr(), extra)))
    print(answer)
    if answer == (200, ["ACTC"]):
        message = receiver.receive(cursor)[0][0]
        return (
            not message.get("xml")
            and f"it was delivered with the problem: {message.get('problem')}"
        )


main(story)
