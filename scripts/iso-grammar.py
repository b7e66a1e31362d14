#!/usr/bin/env python3
"""Prints crates/iso20022/src/grammar.txt: `iso-grammar.py DIRECTORY_OF_SCHEMAS`.

It fails on any construct that a gateway could not check.
"""

import sys
from pathlib import Path
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

DEFINITIONS = ("pacs.008.001.08", "pacs.004.001.09", "camt.056.001.08", "camt.029.001.09")
HEAD = """\
# What the messages between banks may hold. scripts/iso-grammar.py derives it from the schemas of
# ISO 20022, whose only current source is https://www.iso20022.org/.
# Each line has a type, its form and that form's terms. An element is NAME:TYPE[:LEAST:MOST]."""


def tag(element: Element) -> str:
    return element.tag.rpartition("}")[2]


def particle(element: Element) -> str:
    assert tag(element) == "element"
    counts = (element.get("minOccurs", "1"), element.get("maxOccurs", "1"))
    given = () if counts == ("1", "1") else counts
    return ":".join((element.attrib["name"], element.attrib["type"], *given))


def simple(restriction: Element) -> list[str]:
    base = restriction.attrib["base"].removeprefix("xs:")
    values = [it.attrib["value"] for it in restriction]
    facets = {tag(it): it.attrib["value"] for it in restriction}
    match base, sorted(facets):
        case "string", ["enumeration"]:
            return ["codes", *values]
        case "string", ["pattern"]:
            [pattern] = values
            return ["pattern", pattern]
        case "string", ["maxLength", "minLength"]:
            return ["text", facets["minLength"], facets["maxLength"]]
        case "decimal", ["fractionDigits", "totalDigits"]:
            return ["decimal", facets["totalDigits"], facets["fractionDigits"]]
        case "decimal", ["fractionDigits", "minInclusive", "totalDigits"]:
            assert facets["minInclusive"] == "0"
            return ["unsigned", facets["totalDigits"], facets["fractionDigits"]]
        case (("boolean" | "date" | "dateTime" | "time"), []):
            return [base]
    raise ValueError(f"{base} has the facets {facets}")


def form(kind: Element) -> list[str]:
    [inner] = kind
    if tag(inner) == "restriction":
        return simple(inner)
    assert not inner.attrib
    if tag(inner) == "simpleContent":
        [extension] = inner
        [attribute] = extension
        assert (attribute.get("name"), attribute.get("use")) == ("Ccy", "required")
        return ["amount", extension.attrib["base"], attribute.attrib["type"]]
    if [it.attrib for it in inner] == [{"namespace": "##any", "processContents": "lax"}]:
        return ["any"]
    assert tag(inner) in ("sequence", "choice")
    return [tag(inner), *map(particle, inner)]


def grammar(directory: Path) -> str:
    types: dict[str, list[str]] = {}
    for definition in DEFINITIONS:
        for kind in ElementTree.parse(directory / f"{definition}.xsd").getroot():
            if tag(kind) != "element":
                name = definition if kind.get("name") == "Document" else kind.attrib["name"]
                assert types.setdefault(name, form(kind)) == form(kind), name
    return "\n".join([HEAD, *(" ".join([name, *terms]) for name, terms in sorted(types.items()))])


if __name__ == "__main__":
    print(grammar(Path(sys.argv[1])))
