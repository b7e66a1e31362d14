"""The only way to a gateway, so that no call goes unrecorded."""

from dataclasses import dataclass
from typing import Any, TextIO
from urllib.parse import quote

import aiohttp

from ..record import Exchange, now, write_line
from . import iso20022
from .tap import parse, within

TOKEN = "the-fault-checks-own-token"
XML = "application/xml"
ROUTES = {
    "pay": "POST /v1/payments",
    "pacs.008": "POST /v1/iso20022",
    "lookup": "GET /v1/payments/{name}",
    "hold": "GET /v1/holds/{name}",
    "accept": "POST /v1/holds/{name}/accept",
    "decline": "POST /v1/holds/{name}/decline",
    "incoming": "GET /v1/incoming",
    "account": "GET /v1/account",
    "statement": "GET /v1/statement",
    "camt.053": "GET /v1/statement",
}


@dataclass(frozen=True)
class Bank:
    account: str
    agent: str
    is_dated: bool
    gateways: dict[int, str]
    """The address of each copy, by its number."""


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
            {"data": iso20022.message(bank.agent, **args["body"])}
            if route == "pacs.008"
            else {"json": body}
        )
        async with self._session.request(
            method, url, params=args.get("query"), headers=headers, **payload
        ) as response:
            return response.status, parse(await response.read())
