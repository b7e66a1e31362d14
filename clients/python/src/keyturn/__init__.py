"""A client and verifier for the Keyturn settlement network."""

from .accounts import Entry, Role, Statement
from .blocks import Handover, Header
from .client import Client, Payment
from .encoding import decode, decode_frames, encode
from .errors import Fork, Invalid, KeyFileError, KeyturnError, NodeError, Timeout
from .following import Incoming
from .genesis import Genesis
from .history import HeaderRun, verify_history
from .keys import Keys, Suite
from .proofs import Checkpoint, ProofFile
from .reader import Account, VerifiedReceipt
from .references import make_reference
from .schedule import Schedule
from .sending import Conflict
from .signer import Signer
from .transfers import Claim, Open, Order, Outcome, Pay, Reason, Receipt, Rekey, Transfer
from .verifier import Verifier
from .wallet import Wallet

__all__ = [
    "Account",
    "Checkpoint",
    "Claim",
    "Client",
    "Conflict",
    "Entry",
    "Fork",
    "Genesis",
    "Handover",
    "Header",
    "HeaderRun",
    "Incoming",
    "Invalid",
    "KeyFileError",
    "Keys",
    "KeyturnError",
    "NodeError",
    "Open",
    "Order",
    "Outcome",
    "Pay",
    "Payment",
    "ProofFile",
    "Reason",
    "Receipt",
    "Rekey",
    "Role",
    "Schedule",
    "Signer",
    "Statement",
    "Suite",
    "Timeout",
    "Transfer",
    "VerifiedReceipt",
    "Verifier",
    "Wallet",
    "decode",
    "decode_frames",
    "encode",
    "make_reference",
    "verify_history",
]
