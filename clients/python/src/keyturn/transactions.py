"""The name of an ISO 20022 transaction with no UETR: its debtor agent, a slash and its `TxId`."""

import re
from collections.abc import Iterator
from itertools import islice, product
from typing import NamedTuple, Self

# The codes of ISO 3166-1, and Kosovo's in BICs. All clients must agree on them.
_COUNTRIES = (
    "AD AE AF AG AI AL AM AO AQ AR AS AT AU AW AX AZ BA BB BD BE BF BG BH BI BJ BL BM BN BO BQ "
    "BR BS BT BV BW BY BZ CA CC CD CF CG CH CI CK CL CM CN CO CR CU CV CW CX CY CZ DE DJ DK DM "
    "DO DZ EC EE EG EH ER ES ET FI FJ FK FM FO FR GA GB GD GE GF GG GH GI GL GM GN GP GQ GR GS "
    "GT GU GW GY HK HM HN HR HT HU ID IE IL IM IN IO IQ IR IS IT JE JM JO JP KE KG KH KI KM KN "
    "KP KR KW KY KZ LA LB LC LI LK LR LS LT LU LV LY MA MC MD ME MF MG MH MK ML MM MN MO MP MQ "
    "MR MS MT MU MV MW MX MY MZ NA NC NE NF NG NI NL NO NP NR NU NZ OM PA PE PF PG PH PK PL PM "
    "PN PR PS PT PW PY QA RE RO RS RU RW SA SB SC SD SE SG SH SI SJ SK SL SM SN SO SR SS ST SV "
    "SX SY SZ TC TD TF TG TH TJ TK TL TM TN TO TR TT TV TW TZ UA UG UM US UY UZ VA VC VE VG VI "
    "VN VU WF WS XK YE YT ZA ZM ZW"
)
_BIC = re.compile("[A-Z0-9]{4}([A-Z]{2})[A-Z0-9]{2}(?:[A-Z0-9]{3})?")
# The longest agent and `TxId` in a message.
_MAX_CHARS = 35
# What is searched for on each side of the slash. A text can have any number, so no list is whole.
_SPACES = ("", " ", "  ", "   ")


class TransactionName(NamedTuple):
    """An agent as someone has spelt it, and a `TxId`."""

    agent: str
    id: str

    @classmethod
    def in_text(cls, text: str) -> Self | None:
        """The transaction that `text` would name. With no BIC, only a claim shows that it does."""
        agent, _, tx_id = (it.strip() for it in text.partition("/"))
        fits = all(1 <= len(it) <= _MAX_CHARS for it in (agent, tx_id))
        return cls(agent, tx_id) if fits and tx_id.upper() != "NOTPROVIDED" else None

    @property
    def text(self) -> str:
        """Its one right spelling."""
        return f"{_normal(self.agent)}/{self.id}"

    @property
    def has_bic(self) -> bool:
        """Whether its agent is a BIC of a real country, which few other texts look like."""
        bic = _BIC.fullmatch(self.agent.upper())
        return bic is not None and bic[1] in _COUNTRIES

    def spellings(self) -> list[str]:
        """The right one, and those under which an earlier release is likely to have paid it."""
        right = _normal(self.agent)
        short = self.agent[:8] if _normal(self.agent[:8]) == right else self.agent
        agents = (right, short, self.agent, short.upper(), short.lower(), right.lower())
        return [f"{it}/{self.id}" for it in dict.fromkeys(agents)]

    def rare_spellings(self) -> Iterator[str]:
        """Its BIC in every mix of capitals and small letters. And with the BIC in either of those,
        the texts with spaces at the slash, or in quotes."""
        right = _normal(self.agent)
        for agent in [right[:8], right] if right[8:] == "XXX" else [right]:
            for letters in product(*({it, it.lower()} for it in agent)):
                yield f"{''.join(letters)}/{self.id}"
            for cased in (agent, agent.lower()):
                gaps = islice(product(_SPACES, repeat=2), 1, None)
                yield from (f"{cased}{before}/{after}{self.id}" for before, after in gaps)
                yield quoted(f"{cased}/{self.id}")


def quoted(text: str) -> str:
    return '"' + text.replace('"', '""') + '"'


def _normal(agent: str) -> str:
    """A BIC of eight letters names the head office."""
    agent = agent.upper()
    return agent + "XXX" if len(agent) == 8 and _BIC.fullmatch(agent) else agent
