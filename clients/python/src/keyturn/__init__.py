"""A client and verifier for the Keyturn settlement network."""

from .accounts import Entry, Role, Statement
from .assets import Asset
from .blocks import Handover, Header
from .clearing import Accept, Hold, Pledge, Suspension
from .clearing_calls import HoldState
from .client import Client, Payment
from .details import Details
from .drafts import Draft
from .encoding import decode, decode_frames, encode
from .errors import (
    AlteredDraft,
    Fork,
    Invalid,
    KeyFileError,
    KeyturnError,
    NodeError,
    OldVersion,
    ReceiptsPruned,
    Rejected,
    Timeout,
    TooFewSignatures,
    Unchecked,
    Voided,
    WrongHolder,
)
from .following import Incoming
from .genesis import Genesis
from .history import HeaderRun, verify_history
from .intents import NewReference
from .keys import Keys, Suite
from .log import LogEntry, LogFact, LogReceipt
from .owners import Joint
from .proofs import Checkpoint, ProofFile
from .reader import Account, VerifiedReceipt
from .references import make_reference
from .results import Conflict, TooOld
from .schedule import Schedule
from .signer import JointSigner, Signer
from .terms import TermsFile
from .terms_attempts import NameTaken
from .terms_calls import TermsState
from .transfers import (
    Cancel,
    Claim,
    Open,
    Order,
    Outcome,
    Pay,
    Reason,
    Receipt,
    Rekey,
    Transfer,
    Unpaid,
)
from .verifier import Verifier
from .wallet import Wallet

__all__ = [
    "Accept",
    "Account",
    "AlteredDraft",
    "Asset",
    "Cancel",
    "Checkpoint",
    "Claim",
    "Client",
    "Conflict",
    "Details",
    "Draft",
    "Entry",
    "Fork",
    "Genesis",
    "Handover",
    "Header",
    "HeaderRun",
    "Hold",
    "HoldState",
    "Incoming",
    "Invalid",
    "Joint",
    "JointSigner",
    "KeyFileError",
    "Keys",
    "KeyturnError",
    "LogEntry",
    "LogFact",
    "LogReceipt",
    "NameTaken",
    "NewReference",
    "NodeError",
    "OldVersion",
    "Open",
    "Order",
    "Outcome",
    "Pay",
    "Payment",
    "Pledge",
    "ProofFile",
    "Reason",
    "Receipt",
    "ReceiptsPruned",
    "Rejected",
    "Rekey",
    "Role",
    "Schedule",
    "Signer",
    "Statement",
    "Suite",
    "Suspension",
    "TermsFile",
    "TermsState",
    "Timeout",
    "TooFewSignatures",
    "TooOld",
    "Transfer",
    "Unchecked",
    "Unpaid",
    "VerifiedReceipt",
    "Verifier",
    "Voided",
    "Wallet",
    "WrongHolder",
    "decode",
    "decode_frames",
    "encode",
    "make_reference",
    "verify_history",
]
