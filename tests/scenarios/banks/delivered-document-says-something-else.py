"""The document in the other bank's inbox does not say what the sent one said, by the rules of XML.

Promise: docs/iso20022.md: the chain "delivers the transaction to that bank", `SplmtryData` and `RmtInf` are taken "with
all that they hold", and "The gateway passes over no element in silence". "A message is UTF-8 or UTF-16".
Steps: Alder sends Birch valid credit transfers. The script reads the sent and the delivered document with one standard
parser, and compares one element.
1. `SplmtryData` with `xsi:type`, `xsi:nil` and a value that is a qualified name.
2. A document that is declared and written as ISO-8859-1, and one as windows-1252.
3. A file with Windows line ends, whose `Ustrd` has two lines.
Expected: the element is the same, or the message gets 400.
Seen: each settles. 1 loses both attributes and the name's namespace, so it no longer passes the supplement's schema.
In 2, two letters become one of another alphabet, whenever their bytes happen to be valid UTF-8. 3 gains a
carriage return, and so a text of 140 characters gets 400.
`--control` sends the same as UTF-8 with Unix line ends, and a supplement with plain attributes.
"""

import io
import xml.etree.ElementTree as Tree

from banks import Bank, found, later, pacs002, pacs008, transaction, uetr
from net import CONTROL, main

XSI = "http://www.w3.org/2001/XMLSchema-instance"


def meaning(document, name):
    """The names, attributes and texts below `name`, with each known prefix replaced by its namespace."""
    spaces = dict(it for _, it in Tree.iterparse(io.BytesIO(document), ["start-ns"]))

    def resolved(text):
        prefix, _, rest = (text or "").partition(":")
        return f"{{{spaces[prefix]}}}{rest}" if rest and prefix in spaces else text

    found = Tree.fromstring(document).find(f".//{{*}}{name}")
    return [
        (
            it.tag.rpartition("}")[2],
            {k: resolved(v) for k, v in it.attrib.items()},
            resolved(it.text),
        )
        for it in found.iter()
    ]


def story(net):
    found(net)
    alder, birch = Bank(net, "alder", "AAAADEFFXXX"), Bank(net, "birch", "BBBBFRPPXXX")
    payer, payee = alder.gateway("--answer-within", 20), birch.gateway()

    def message(last, encoding="UTF-8"):
        encoding = "UTF-8" if CONTROL else encoding
        text = pacs008(transaction(uetr(), "10.00", alder.bic, birch.bic, last=last))
        return f'<?xml version="1.0" encoding="{encoding}"?>{text}'.encode(encoding)

    note = "<RmtInf><Ustrd>{}</Ustrd></RmtInf>".format
    fee = '<x:Fee xsi:type="t:Waived"><x:Limit xsi:nil="true"/><x:Code>t:FREE</x:Code></x:Fee>'
    fee = '<x:Fee kind="Waived"><x:Code>FREE</x:Code></x:Fee>' if CONTROL else fee
    extra = f'<SplmtryData><Envlp><x:D xmlns:x="urn:x" xmlns:t="urn:t" xmlns:xsi="{XSI}">{fee}</x:D></Envlp></SplmtryData>'
    wrong = []
    for label, name, sent in [
        ("xsi", "Fee", message(extra)),
        ("ISO-8859-1", "Ustrd", message(note("Ma\xdf\xa0100"), "ISO-8859-1")),
        ("windows-1252", "Ustrd", message(note("CAF\xc9\u2019S RENT"), "windows-1252")),
        ("line ends", "Ustrd", message(note("one\ntwo" if CONTROL else "one\r\ntwo"))),
    ]:
        cursor, answer, held = payee.now(), later(payer.send, sent), []
        while not held and not answer.done():
            held = [it for it in payee.inbox(cursor, 1)[1]["messages"] if it["kind"] == "pacs.008"]
        if held:
            payee.send(pacs002((held[0]["id"], "ACCP")))
            was, now = meaning(sent, name), meaning(held[0]["xml"].encode(), name)
            print(label, answer.result(), "\n  sent     ", ascii(was), "\n  delivered", ascii(now))
            wrong += [label] * (was != now)
        else:
            print(label, answer.result())
    return wrong and f"delivered with another meaning: {', '.join(wrong)}"


main(story)
