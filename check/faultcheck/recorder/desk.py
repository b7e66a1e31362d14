"""The only way to a gateway, so that no call goes unrecorded."""

import math
from dataclasses import dataclass
from typing import Any, TextIO
from urllib.parse import quote

import aiohttp

from ..record import Exchange, now, write_line
from . import iso20022
from .tap import parse, within

TOKEN = "the-fault-checks-own-token"
XML = "application/xml"
# A gateway's default for how long another bank has to accept a credit transfer.
ANSWER_WITHIN_S = 7
# A busy gateway may go by a register that is three seconds old.
REGISTER_AGE_S = 4
ROUTES = {
    "pay": "POST /v1/payments",
    **dict.fromkeys(iso20022.WRITERS, "POST /v1/iso20022"),
    "inbox": "GET /v1/iso20022/inbox",
    "lookup": "GET /v1/payments/{name}",
    "hold": "GET /v1/holds/{name}",
    "accept": "POST /v1/holds/{name}/accept",
    "decline": "POST /v1/holds/{name}/decline",
    "incoming": "GET /v1/incoming",
    "account": "GET /v1/account",
    "statement": "GET /v1/statement",
    "camt.053": "GET /v1/statement",
}


@dataclass
class Bank:
    account: str
    agent: str
    is_dated: bool
    gateways: dict[int, str]
    """The address of each copy, by its number."""
    published: float = math.inf
    """When its first message key was on the chain."""

    def takes_messages(self) -> bool:
        return self.published + REGISTER_AGE_S < now()


class Desk:
    def __init__(self, session: aiohttp.ClientSession, file: TextIO) -> None:
        self._session = session
        self._file = file

    async def call(
        self,
        bank: Bank,
        copy: int,
        route: str,
        args: dict[str, Any],
        patience_s: float,
    ) -> Exchange:
        """`args` may have the `name` for the path, a `query` and a `body`."""
        sent, request = now(), self._request(bank, copy, route, args)
        ending: tuple[int, Any, str | None] = 0, None, "cancelled"
        try:
            ending = await within(patience_s, request)
        finally:
            call = Exchange(copy, route, {"bank": bank.account} | args, sent, now(), *ending)
            write_line(self._file, call)
        return call

    def report(self, bank: Bank, copy: int, what: str, began: float, result: Any) -> None:
        """Records a fault of a gateway, or how its process ended."""
        report = Exchange(copy, what, {"bank": bank.account}, began, now(), 200, result)
        write_line(self._file, report)

    async def _request(
        self, bank: Bank, copy: int, route: str, args: dict[str, Any]
    ) -> tuple[int, Any]:
        method, path = ROUTES[route].split()
        url = (
            f"http://{bank.gateways[copy]}{path.format(name=quote(args.get('name', ''), safe=''))}"
        )
        headers = {"Authorization": f"Bearer {TOKEN}"}
        headers |= {"Accept": XML} if route == "camt.053" else {}
        body = args.get("body")
        payload: Any = (
            {"data": iso20022.WRITERS[route](bank.agent, **args["body"])}
            if route in iso20022.WRITERS
            else {"json": body}
        )
        async with self._session.request(
            method, url, params=args.get("query"), headers=headers, **payload
        ) as response:
            return response.status, parse(await response.read())
