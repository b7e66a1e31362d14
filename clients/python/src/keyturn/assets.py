"""The assets of a network, and the proof of their supplies."""

from dataclasses import dataclass

from .accounts import StateSummary
from .blocks import Header
from .clearing import AssetCode
from .encoding import U8, U64, Hash, encode
from .errors import require
from .hashing import digest


@dataclass(frozen=True)
class AssetTerms:
    code: AssetCode
    decimals: U8
    issuer: Hash


@dataclass(frozen=True)
class Asset:
    terms: AssetTerms | None
    """The first asset has none until a proposal names it."""
    supply: U64


@dataclass(frozen=True)
class AssetsProof:
    assets: tuple[Asset, ...]
    state: StateSummary

    def check(self, header: Header) -> None:
        """Ties the assets to a header, which must still be shown to be committed."""
        require(self.state.root == header.state, "the state is not the header's")
        log, hashed = self.state.log, digest("assets", encode(self.assets, tuple[Asset, ...]))
        require(log is not None and log.assets == hashed, "the assets are not the state's")
