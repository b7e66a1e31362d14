"""Collects the signatures of an account's holders, who sign apart and in any order."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from .caching import cached_property
from .errors import AlteredDraft, Invalid, TooFewSignatures
from .owners import Joint, Owner, check_holders, digest_statement, is_by_digest, join_parts
from .wallet import Wallet

Approvals = Mapping[int, tuple[bytes, ...]]
"""By a holder's number, its signature on each of some statements."""


@dataclass(frozen=True)
class Signing:
    """Encoded statements that the holders of `owner` are to sign for the purpose `name`."""

    owner: Owner
    network: bytes
    name: str
    statements: Sequence[bytes]

    def sign(self, wallet: Wallet) -> Approvals:
        """Those of each holder whose keys the wallet has."""
        signers = {
            n: wallet.signer(self.owner.holders[n]) for n in wallet.holders_among(self.owner)
        }
        return {
            number: tuple(signer.sign(self.network, *signed) for signed in self._signed)
            for number, signer in signers.items()
        }

    def check(self, approvals: Approvals) -> None:
        for number, signatures in approvals.items():
            holder = self.owner.holders[number]
            try:
                for signature, signed in zip(signatures, self._signed, strict=True):
                    if holder == self.owner and is_by_digest(holder, signature):
                        check_holders(holder, signature, self.network, *signed)
                    else:
                        holder.check(signature, self.network, *signed)
            except (Invalid, ValueError):
                name = holder.account_id.hex()
                raise AlteredDraft(f"the draft was changed after {name} signed it") from None

    def join(self, approvals: Approvals) -> list[bytes]:
        """The owner's signatures on each statement."""
        self.check(approvals)
        if not self.statements:
            return []
        if len(approvals) < self.owner.threshold:
            whose = "new holders" if self.name == "rekey" else "holders"
            count = f"{len(approvals)} of the {self.owner.threshold} {whose}"
            raise TooFewSignatures(f"only {count} that it takes have signed")
        if not isinstance(self.owner, Joint):
            return list(approvals[0])
        places = range(len(self.statements))
        return [join_parts(self.owner, {n: it[at] for n, it in approvals.items()}) for at in places]

    @cached_property
    def _signed(self) -> list[tuple[str, bytes]]:
        """The purpose and the bytes that a holder signs for each."""
        if not isinstance(self.owner, Joint):
            return [(self.name, it) for it in self.statements]
        return [("digest", digest_statement(self.owner, self.name, it)) for it in self.statements]
