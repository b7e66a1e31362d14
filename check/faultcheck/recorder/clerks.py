"""A bank's systems that read its inbox, and answer, return and recall credit transfers."""

import asyncio
from random import Random
from uuid import UUID
from xml.etree import ElementTree

from .desk import ANSWER_WITHIN_S, Bank, Desk
from .line import READ_EVERY_S, Feed, Fields, Line
from .tap import Tap

CODES = ["AC04", "AC06", "FF01"]
RETURN_TRIES = 3


class Clerks:
    def __init__(self, tap: Tap, desk: Desk, bank: Bank, other: Bank, random: Random) -> None:
        self._tap = tap
        self._bank = bank
        self._other = other
        self._random = random
        self._line = Line(desk, bank, random)
        self.inbox = Feed(self._line, "inbox", {})
        self._received: dict[str, Fields] = {}
        """Each credit transfer's item of the inbox, by its UETR."""
        self._recalls: list[Fields] = []
        self._deck: list[str] = []
        self.is_over = False

    async def work(self) -> None:
        """Acts on each message until it `is_over`, and returns once all stories have ended."""
        async with asyncio.TaskGroup() as group:
            while not self.is_over:
                page = await self.inbox.page(self._random.choice([0, 2, 2, 2]))
                for message in page["messages"] if page else []:
                    if message["kind"] == "pacs.008":
                        group.create_task(self._on_transfer(message))
                    elif message["kind"] == "camt.056" and message["xml"]:
                        group.create_task(self._on_recall(message))
                await asyncio.sleep(self._random.uniform(0, READ_EVERY_S / 2))

    async def _on_transfer(self, message: Fields) -> None:
        self._received[str(UUID(message["reference"]))] = message
        match self._deal():
            case "accept":
                await self._answer(message, None)
            case "decline":
                await self._answer(message, self._random.choice(CODES))
            case "race":
                codes = zip(
                    self._random.sample([None, *CODES], 2), self._bank.gateways, strict=True
                )
                await asyncio.gather(*(self._answer(message, *it) for it in codes))
            case "late":
                await asyncio.sleep(ANSWER_WITHIN_S - self._random.uniform(0, 1.5))
                await self._answer(message, None)
                await self._return(message)
            case "return":
                await self._answer(message, None)
                await self._return(message)
            case "silence":
                pass
        self._tap.credit_transfers += 1

    def _deal(self) -> str:
        kinds = ["accept", "accept", "decline", "race", "late", "return", "return", "silence"]
        self._deck = self._deck or self._random.sample(kinds, len(kinds))
        return self._deck.pop()

    async def _answer(self, message: Fields, code: str | None, copy: int | None = None) -> None:
        await self._line.insist(
            "pacs.002", {"body": {"message": message["id"], "code": code}}, copy
        )

    async def _return(self, message: Fields) -> None:
        """Two returns race, and are sent again. One that lacks funds is tried under a new name."""
        about = {"message": message["id"], "reference": str(UUID(message["reference"]))}

        async def send(amount: int, copy: int) -> None:
            for _ in range(RETURN_TRIES):
                args = {"body": about | {"name": self._name(), "amount": amount}}
                await self._line.insist("pacs.004", args, copy)
                call = await self._line.insist("pacs.004", args)
                if not call.ok or "RJCT" not in call.answer:
                    return

        whole = int(message["amount"])
        amounts = [whole, self._random.randint(1, whole)]
        await asyncio.gather(*map(send, amounts, self._bank.gateways))

    async def _on_recall(self, message: Fields) -> None:
        uetr = ElementTree.fromstring(message["xml"]).findtext(".//{*}OrgnlUETR", "")
        if uetr in self._received and self._random.random() < 0.5:
            await self._return(self._received[uetr])
        elif self._other.takes_messages():
            await self._line.insist("camt.029", {"body": self._telling(uetr)})

    async def recall(self, uetr: str, other_uetr: str) -> None:
        """It races a copy of itself, or another recall under its name. An old one comes again too."""
        if self._other.takes_messages():
            self._recalls.append(recall := self._telling(uetr))
            rival = recall | {"reference": self._random.choice([uetr, other_uetr])}
            sends = zip([recall, rival], self._bank.gateways, strict=True)
            await asyncio.gather(
                *(self._line.insist("camt.056", {"body": it}, c) for it, c in sends)
            )
            await self._line.insist("camt.056", {"body": self._random.choice(self._recalls)})

    async def enquire(self, uetrs: list[str]) -> None:
        if self._other.takes_messages():
            await self._line.call("pacs.028", {"body": {"references": uetrs}})

    def _telling(self, uetr: str) -> Fields:
        whom = {"agent": self._other.agent, "to": self._other.account}
        return whom | {"name": self._name(), "reference": uetr}

    def _name(self) -> str:
        return self._random.randbytes(12).hex()
