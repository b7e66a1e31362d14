"""Passes and tokens, by which the nodes of a closed network know a client."""

import ipaddress
import itertools
import json
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import httpx

from .encoding import U64, Hash, decode, encode, from_hex
from .errors import Invalid, KeyFileError, NodeError
from .keys import Keys
from .signer import Signer
from .transfers import Claim
from .wallet import Wallet

TOKEN_HEADER = "Keyturn-Token"
_PASS_S = 15 * 60
_MAX_TOKENS = 8
_MAX_SIGNERS = 24
_ACCOUNT_ROUTES = "/v1/accounts/"

Exchange = Callable[[bytes], tuple[str, int]]
"""Gives one node's token for a signed pass, and for how many seconds that lasts."""

About = bytes | tuple[bytes, ...] | None
"""The account that a request is about, or some wallets of which it may concern any. `None` is any at all."""


@dataclass(frozen=True)
class _Pass:
    account: Hash | None
    nodes: tuple[str, ...]
    until_ms: U64


@dataclass(frozen=True)
class _KeyProof:
    keys: Keys
    signatures: bytes


@dataclass(frozen=True)
class _SignedPass:
    statement: _Pass
    proofs: tuple[_KeyProof, ...]
    # A grant has the fields of the action that claims it.
    grant: Claim | None


@dataclass(frozen=True)
class _Holder:
    signers: Callable[[], Iterable[Signer]] | None
    signed: bytes = b""
    """In place of signers, a pass from a file."""
    grant: Claim | None = None


class Passes:
    """Whom a client speaks for, and its tokens. Threads share it with no lock: at worst each gets a token."""

    def __init__(self, network: bytes) -> None:
        self._network = network
        self._holders: dict[bytes | None, _Holder] = {}
        """By account. `None` is a reader, or the bearer of a pass from a file."""
        self._tokens: dict[tuple[str, bytes | None], tuple[str, float]] = {}
        """By node and account, each with the time at which it is due to be renewed."""
        self._taken: dict[bytes | None, list[Keys]] = {}
        """By account, the keys of the last pass that a node took."""

    def add(self, wallet: Wallet, grant: Claim | None = None) -> None:
        known = self._holders.pop(wallet.account, None)
        grant = grant or (known.grant if known else None)
        self._holders[wallet.account] = _Holder(wallet.each_signer, grant=grant)
        if known and known.signers != wallet.each_signer:
            # A node that has refused another wallet's pass may take this one's.
            for key, (token, _) in self._tokens.copy().items():
                if key[1] == wallet.account and not token:
                    self._tokens[key] = "", 0.0

    def add_file(self, path: Path, passphrase: str | None) -> None:
        """Takes a reader's directory, or a file from `keyturn pass new`."""
        if (path / "reader.json").exists():
            signer = Signer.load(*(path / "keys").glob("*.key"), passphrase=passphrase)
            self._holders[None] = _Holder(lambda: [signer])
            return
        try:
            self._holders[None] = _Holder(None, from_hex(json.loads(path.read_bytes())["pass"]))
        except (OSError, ValueError, LookupError, TypeError, Invalid):
            problem = "is no reader's directory, and no file from `keyturn pass new`"
            raise KeyFileError(f"{path} {problem}") from None

    def knows(self, account: bytes | None) -> bool:
        return account in self._holders

    def left_out(self) -> list[tuple[bytes, ...]]:
        """The wallets whose tokens do not fit in a request about anything, in groups that do."""
        newest = self._chosen(None)
        others = [it for it in reversed([*self._holders]) if it is not None and it not in newest]
        return [tuple(others[at : at + _MAX_TOKENS]) for at in range(0, len(others), _MAX_TOKENS)]

    def at_hand(self, url: str, about: About, exchange: Exchange) -> list[str]:
        """Those for a request about an account, or any. There are none until the node has asked."""
        holders = self._chosen(about)
        if not any((url, account) in self._tokens for account in holders):
            return []
        tokens = []
        for account, holder in holders.items():
            token, due = self._tokens.get((url, account), ("", 0.0))
            if due <= time.monotonic():
                # One that fails is not tried with every request.
                self._tokens[url, account] = token, time.monotonic() + _PASS_S / 60
                with suppress(NodeError, KeyFileError):
                    token = self._fetch(url, account, holder, exchange)
            tokens.append(token)
        return [token for token in tokens if token]

    def renew(self, url: str, about: About, exchange: Exchange) -> list[str]:
        """New ones, since the node has asked for them. It is empty if nobody has a pass to give."""
        tokens, failures = [], []
        for account, holder in self._chosen(about).items():
            try:
                tokens.append(self._fetch(url, account, holder, exchange))
            except NodeError as error:
                failures.append(error)
                if not error.retryable:
                    # An ended token would have the node refuse the others' too.
                    self._tokens[url, account] = "", time.monotonic() + _PASS_S / 60
        if failures and (not tokens or failures[0].retryable):
            raise failures[0]
        return tokens

    def _chosen(self, about: About) -> dict[bytes | None, _Holder]:
        holders = dict(self._holders)
        if about is None:
            newest = sorted(holders.items(), key=lambda it: it[0] is None)
            return dict(newest[-_MAX_TOKENS:])
        if isinstance(about, tuple):
            return {account: holders[account] for account in about}
        chosen = {account: it for account, it in holders.items() if account in (None, about)}
        # It may be a joint account, of which the last wallet is a holder.
        return chosen or ({about: list(holders.values())[-1]} if holders else {})

    def _fetch(self, url: str, account: bytes | None, holder: _Holder, exchange: Exchange) -> str:
        if not _is_private(httpx.URL(url)):
            problem = "no pass is sent in the clear, since anyone on the way could use it"
            raise NodeError("not_permitted", f"the network is closed, and {problem}: use https")
        if holder.signers is None:
            # Any other server could take it to the nodes that it names.
            if _place(url) not in map(_place, decode(_SignedPass, holder.signed).statement.nodes):
                problem = "does not name this node, and so was not sent to it"
                raise NodeError("not_permitted", f"the pass {problem}")
            token, seconds = exchange(holder.signed)
        else:
            token, seconds = self._search(url, account, holder, holder.signers(), exchange)
        self._tokens[url, account] = token, time.monotonic() + min(seconds, _PASS_S) / 2
        self._holders.setdefault(account, holder)
        return token

    def _search(
        self,
        url: str,
        account: bytes | None,
        holder: _Holder,
        signers: Iterable[Signer],
        exchange: Exchange,
    ) -> tuple[str, int]:
        """Tries each selection of `signers` until the node takes one, from the last that one took."""

        def present(selection: list[Signer]) -> tuple[str, int]:
            statement = _Pass(account, (url,), round((time.time() + _PASS_S) * 1000))
            proofs = tuple(
                _KeyProof(it.keys, it.sign(self._network, "pass", encode(statement)))
                for it in selection
            )
            answer = exchange(encode(_SignedPass(statement, proofs, holder.grant)))
            self._taken[account] = [it.keys for it in selection]
            return answer

        taken = self._taken.get(account)
        *first, last = sorted(_selections(signers), key=lambda it: [s.keys for s in it] != taken)
        for selection in first:
            try:
                return present(selection)
            except NodeError as error:
                if error.code != "not_permitted":
                    raise
        return present(last)


def _selections(signers: Iterable[Signer]) -> list[list[Signer]]:
    """The signers of one pass after another. Usually all fit in the first.

    Only the chain knows which keys count, and it may name any one of each scheme. So each such choice is
    whole in one selection.
    """
    groups: dict[tuple[int, ...], list[Signer]] = {}
    for signer in reversed(list(signers)):
        groups.setdefault(signer.keys.schemes, []).append(signer)
    shares = [len(group) for group in groups.values()]
    while sum(shares) > max(_MAX_SIGNERS, len(shares)):
        shares[shares.index(max(shares))] -= 1
    parts = (
        [group[at : at + share] for at in range(0, len(group), share)]
        for group, share in zip(groups.values(), shares, strict=True)
    )
    return [list(itertools.chain(*choice)) for choice in itertools.product(*parts)]


def account_in(path: str) -> bytes | None:
    """The account that a route is about."""
    rest = path.removeprefix(_ACCOUNT_ROUTES)
    return bytes.fromhex(rest[:64]) if rest != path else None


def _place(text: str) -> tuple[object, ...]:
    """What two spellings of one node's base URL have in common."""
    url = httpx.URL(text)
    port = url.port or {"http": 80, "https": 443}.get(url.scheme)
    return (port,) if _is_loopback(url) else (port, url.scheme, url.host, url.path.rstrip("/"))


def _is_private(url: httpx.URL) -> bool:
    return url.scheme == "https" or _is_loopback(url)


def _is_loopback(url: httpx.URL) -> bool:
    with suppress(ValueError):
        return ipaddress.ip_address(url.host).is_loopback
    return url.host == "localhost"
