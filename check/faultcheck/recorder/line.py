"""How a bank's systems call its gateway: at whichever copy answers."""

import asyncio
from random import Random
from typing import Any

from ..record import Exchange
from .desk import Bank, Desk
from .payments import MAX_BACKOFF_S
from .tap import REQUEST_TIMEOUT_S

Fields = dict[str, Any]

FINAL = (200, 404, 409, 410)
# A gateway may take 50 s for a read. A caller that always hung up sooner might never get it.
MOST_PATIENCE_S = 55.0
READ_EVERY_S = 0.5


class Line:
    def __init__(self, desk: Desk, bank: Bank, random: Random) -> None:
        self._desk = desk
        self._bank = bank
        self._random = random

    async def insist(self, route: str, args: Fields, copy: int | None = None) -> Exchange:
        """Sends the same request to one copy or the other, until an answer is final."""
        backoff_s, patience_s, args = 0.1, REQUEST_TIMEOUT_S, args | {"insists": True}
        while (call := await self.call(route, args, copy, patience_s)).status not in FINAL:
            await asyncio.sleep(backoff_s)
            backoff_s, copy = min(2 * backoff_s, MAX_BACKOFF_S), None
            if call.failure == "timeout":
                patience_s = MOST_PATIENCE_S
        return call

    async def call(
        self,
        route: str,
        args: Fields,
        copy: int | None = None,
        patience_s: float = REQUEST_TIMEOUT_S,
    ) -> Exchange:
        copy = self._random.choice([*self._bank.gateways]) if copy is None else copy
        return await self._desk.call(self._bank, copy, route, args, patience_s)


class Feed:
    """A list that is read by a cursor. Each request takes the cursor of the last answer to any copy."""

    def __init__(self, line: Line, route: str, query: Fields) -> None:
        self._line = line
        self._route = route
        self._query = query | {"cursor": ""}
        self._patience_s = REQUEST_TIMEOUT_S

    async def page(self, wait_s: int, copy: int | None = None) -> Fields | None:
        args = {"query": self._query | {"wait": wait_s}}
        page = await self._line.call(self._route, args, copy, self._patience_s)
        if page.failure == "timeout":
            self._patience_s = MOST_PATIENCE_S
        if not page.ok:
            return None
        if not page.answer["more"]:
            self._patience_s = REQUEST_TIMEOUT_S
        self._query["cursor"] = page.answer["cursor"]
        return dict(page.answer)

    async def read_to_the_end(self, copy: int) -> None:
        while not (page := await self.page(0, copy)) or page["more"]:
            await asyncio.sleep(READ_EVERY_S)
