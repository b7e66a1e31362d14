"""An asset's register of banks, from protocol version 7, and its proof."""

from dataclasses import dataclass

from .accounts import StateSummary
from .blocks import Header
from .encoding import U16, Hash, encode
from .errors import require
from .hashing import Tree, digest, tree_of
from .interbank import Agent, MessageKey


@dataclass(frozen=True)
class Listing:
    agent: Agent
    account: Hash
    is_current: bool


@dataclass(frozen=True)
class Mailbox:
    account: Hash
    secret: Hash
    """The fingerprint of the bank's secret."""
    key: MessageKey | None
    """None from a lock or a claim until the account publishes another."""


Row = Listing | Mailbox


@dataclass(frozen=True)
class Register:
    is_on: bool
    """Until its issuer switches it on, no client takes agents from it."""
    rows: tuple[Row, ...]

    @property
    def members(self) -> dict[Agent, bytes]:
        """Each agent's present account."""
        return {
            it.agent: it.account for it in self.rows if isinstance(it, Listing) and it.is_current
        }

    @property
    def mailboxes(self) -> dict[bytes, Mailbox]:
        return {it.account: it for it in self.rows if isinstance(it, Mailbox)}


@dataclass(frozen=True)
class Outline:
    asset: U16
    is_on: bool
    rows: Tree


@dataclass(frozen=True)
class RegisterProof:
    asset: U16
    register: Register
    outlines: tuple[Outline, ...]
    state: StateSummary

    def check(self, header: Header, asset: int) -> None:
        """Ties the whole register to a header, which must still be shown to be committed."""
        require(self.asset == asset, "the proof is of another asset's register")
        require(self.state.root == header.state, "the state is not the header's")
        summary = self.state.registers
        hashed = digest("registers", encode(self.outlines, tuple[Outline, ...]))
        require(
            summary is not None and summary.digest == hashed, "the registers are not the state's"
        )
        is_on, rows = self.register.is_on, self.register.rows
        own = [Outline(asset, is_on, tree_of(rows, Row))] if is_on or rows else []
        listed = [it for it in self.outlines if it.asset == asset]
        require(own == listed, "the rows are not the register's")
