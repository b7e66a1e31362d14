//! All that a light client needs: headers, the schedule, certificates and proofs. It does no I/O.
//!
//! [`Schedule`] is the one function from a height to its committee, and the only source of a
//! [`Verified`] vote, certificate or header.

mod access;
mod agent;
mod asset;
mod atomic;
mod body;
mod bulk;
mod certificate;
mod checkpoint;
mod committee;
pub mod control;
mod details;
mod dispatch;
mod enclosure;
mod encoding;
mod entry;
mod evidence;
mod fact;
mod floor;
mod forms;
mod genesis;
mod handover;
mod header;
mod history;
mod hold;
mod lasting_limits;
mod letter;
mod light;
mod lineage;
mod log;
mod long;
pub mod merkle;
mod message;
mod page;
pub mod pass;
mod proof_file;
mod ratchet;
mod receipt;
mod register;
mod rejection;
mod run;
mod schedule;
mod seat;
mod sent;
mod standing;
mod state;
mod time;
mod transfer;
mod trust_anchor;
mod units;
mod vote;
mod witness;

pub use access::{Access, AccessChange, Reader};
pub use agent::{Agent, BadAgent};
pub use asset::{
    Asset, AssetCode, AssetId, AssetTerms, AssetsProof, BadAssetCode, NewAsset, Suspension,
};
pub use atomic::{Leg, Step, Terms};
pub use body::{Body, Contents, Place, Posting, Tree};
pub use bulk::Payment;
pub use certificate::Certificate;
pub use checkpoint::{Checkpoint, CheckpointStatus, Checkpoints};
pub use committee::{Committee, Member, Roster};
pub use details::{Details, Memo, MemoTooLong};
pub use dispatch::{BadDispatch, Capsule, Dispatch, Item, Part};
pub use enclosure::{EnclosureTrees, Enclosures, Envelope, EnvelopeProof};
pub use encoding::{FORMAT_VERSION, Format, decode, encode, read_marked, write_marked};
pub use entry::{Entry, Role};
pub use evidence::{Ancestry, Evidence};
pub use fact::{Fact, Inclusion, LogFact};
pub use floor::{Floor, Rise};
pub use genesis::{Allocation, Founder, Genesis};
pub use handover::{Handover, HandoverDiff};
pub use header::{Header, StoredHeader};
pub use history::{EpochCursor, History};
pub use hold::{Hold, HoldProof, Pledge};
pub use lasting_limits::LastingLimits;
pub use letter::{Opener, Sealer};
pub use light::{Distrust, Support, Trust};
pub use lineage::Lineage;
pub use log::{Fate, LogEntry, LogKey, LogProof, LogReceipt, LogSummary};
pub use long::Life;
pub use message::{Annex, BadReasonCode, End, Message, Purpose, ReasonCode, Verdict};
pub use page::{Anchor, ProvedEntries, StatementPage};
pub use proof_file::{ProofFile, Subject};
pub use ratchet::{check_ratchet, retires_the_last};
pub use receipt::Receipt;
pub use register::{
    Amendment, Listing, Mailbox, Outline, Publication, Register, RegisterProof, RegistersSummary,
    Row,
};
pub use rejection::Rejection;
pub use run::{CheckedRun, HeaderRun};
pub use schedule::{Era, Schedule, Verified};
pub use seat::{Occupant, SeatId};
pub use sent::{Sent, SentOrder};
pub use standing::{AccountKind, EpochCount, Memory, Profile, Standing};
pub use state::{Account, AccountProof, BooksSummary, ShortAccount, StateSummary};
pub use time::format_time;
pub use transfer::{
    AccountId, Action, Order, Outcome, Reason, Reference, Rekeying, Transfer, TransferId,
};
pub use trust_anchor::TrustAnchor;
pub use units::{Amount, Epochs, Height, Round, ValidatorId, Weight};
pub use vote::{Ballot, Statement, Vote};
pub use witness::{Witness, Witnesses};
