//! The small parts of a state, and the hashes of the large ones.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::control::BlockSettings;
use keyturn_chain::{
    Amount, Format, Genesis, Header, Height, RegistersSummary, StateSummary, Tree, decode, merkle,
    write_marked,
};
use keyturn_crypto::{Hash, ProtocolVersion};
use keyturn_governance::Governance;

use super::SnapshotError;
use crate::accounts::{Entry, KeyWidths, Record, STRETCH_ACCOUNTS, Subtree, allocation_root};
use crate::clock::Clock;
use crate::holds::SlotChunks;
use crate::references::{MAX_RUN, Run, RunDigest, Span};
use crate::registers::RegisterChunks;
use crate::{Log, State, assets};
use keyturn_governance::KeyChunk;

/// A state has exactly one manifest, so any peer's chunks fit any other peer's manifest.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub(super) format: Format,
    pub(super) point: Point,
    pub(super) accounts: u32,
    pub(super) key_widths: KeyWidths,
    /// The root of each chunk of accounts.
    pub(super) subtrees: Vec<Hash>,
    pub(super) released: Hash,
    pub(super) runs: Vec<RunDigest>,
    pub(super) clock: Clock,
    pub(super) governance: Governance,
}

/// How far a state has come. One with no log has the bytes that it had before protocol version 5.
#[derive(Debug, Clone)]
pub(super) struct Point {
    pub log: Option<Log>,
    /// They are empty if there is no log.
    pub books: Books,
    pub registers: Option<RegisterChunks>,
    pub height: Height,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Books {
    pub supplies: Vec<Amount>,
    pub holds: SlotChunks,
}

impl Point {
    pub fn of(state: &State) -> Self {
        let books = state.log().map(|_| Books {
            supplies: state.supplies.clone(),
            holds: state.holds.slots.outline(),
        });
        Self {
            log: state.log.clone(),
            books: books.unwrap_or_default(),
            registers: state.registers.outline_chunks(),
            height: state.height(),
        }
    }
}

impl BorshSerialize for Point {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_marked(
            writer,
            StateSummary::LOG_MARK,
            self.log.as_ref().map(|log| (log, &self.books)),
        )?;
        write_marked(writer, RegistersSummary::MARK, self.registers.as_ref())?;
        self.height.serialize(writer)
    }
}

impl BorshDeserialize for Point {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (marked, registers, height) = StateSummary::read_marks(reader)?;
        let (log, books) = Option::unzip(marked);
        Ok(Self { log, books: books.unwrap_or_default(), registers, height })
    }
}

/// Room for the hashes of 262,144 chunks. That is two billion accounts with Ed25519 keys, or 33
/// million if every stretch of them has the widest keys.
const CHUNK_HASHES_BYTES: usize = 8 << 20;
/// Room for the closed proposals, and for the used keys that the manifest itself holds.
const PAST_BYTES: usize = 4 << 20;
/// A lower bound on the bytes that one outcome counts toward a block's size.
const MIN_TRANSFER_BYTES: usize = 128;

impl Manifest {
    /// The longest encoding that a node must take, with a committee of this many members.
    pub fn max_bytes(genesis: &Genesis, members: usize) -> usize {
        // A proposal may raise the size of a block.
        let block_bytes = *BlockSettings::MAX_BLOCK_BYTES.end() as usize;
        let runs_a_block = block_bytes.div_ceil(MIN_TRANSFER_BYTES * MAX_RUN);
        let runs_bytes = genesis.window_blocks as usize * runs_a_block * size_of::<RunDigest>();
        CHUNK_HASHES_BYTES + PAST_BYTES + runs_bytes + members * Governance::MAX_MEMBER_BYTES
    }

    pub fn height(&self) -> Height {
        self.point.height
    }

    /// As [`State::log`](crate::State::log).
    pub fn log(&self) -> Option<&Log> {
        self.point.log.as_ref()
    }

    /// How many chunks there are: of accounts, of references, of used keys, of holds and of registers, in this order.
    pub fn chunks(&self) -> u32 {
        (self.subtrees.len()
            + self.run_chunks().len()
            + self.key_chunks().len()
            + self.point.books.holds.count()
            + self.register_chunks()) as u32
    }

    pub(super) fn account_chunks(&self) -> impl Iterator<Item = Subtree> {
        self.key_widths.chunks(self.accounts)
    }

    pub(super) fn register_chunks(&self) -> usize {
        self.point.registers.as_ref().map_or(0, RegisterChunks::count)
    }

    pub(super) fn key_chunks(&self) -> Vec<KeyChunk> {
        self.governance.used_keys.chunks()
    }

    /// The runs of each chunk of references: as many as fit.
    pub(super) fn run_chunks(&self) -> Vec<Range<usize>> {
        let (mut chunks, mut held) = (Vec::<Range<usize>>::new(), 0);
        for (index, run) in self.runs.iter().enumerate() {
            held += run.count as usize;
            match chunks.last_mut() {
                Some(chunk) if held <= MAX_RUN => chunk.end += 1,
                _ => {
                    chunks.push(index..index + 1);
                    held = run.count as usize;
                }
            }
        }
        chunks
    }

    /// The runs of recent references that each part holds, where the manifest is part 0.
    pub fn runs_by_part(&self) -> impl Iterator<Item = (u32, &[RunDigest])> {
        let chunks = self.run_chunks().into_iter().map(|runs| &self.runs[runs]);
        (self.subtrees.len() as u32 + 1..).zip(chunks)
    }

    /// That of the block after it.
    pub fn version(&self) -> ProtocolVersion {
        self.governance.committee().version
    }

    /// Checks it against the state that `header` commits to, or with none against that of genesis.
    pub fn check(&self, genesis: &Genesis, header: Option<&Header>) -> Result<(), SnapshotError> {
        let summary = self.summary().ok_or(SnapshotError::Manifest)?;
        let is_right = match header {
            Some(header) => summary.root() == header.state,
            None => is_of_genesis(&summary, genesis),
        };
        if is_right { Ok(()) } else { Err(SnapshotError::Manifest) }
    }

    /// Checks a chunk, for a caller that only passes it on.
    pub fn check_chunk(&self, index: u32, chunk: &[u8]) -> Result<(), SnapshotError> {
        let (runs, keys) = (self.run_chunks(), self.key_chunks());
        let (holds, registers) = (&self.point.books.holds, &self.point.registers);
        let first_runs = self.subtrees.len();
        let first_keys = first_runs + runs.len();
        let first_holds = first_keys + keys.len();
        let first_registers = first_holds + holds.count();
        let is_right = match index as usize {
            at if at < first_runs => self.has_accounts(at, &decode::<Vec<Record>>(chunk)?),
            at if at < first_keys => {
                Run::checked(&self.runs[runs[at - first_runs].clone()], chunk).is_some()
            }
            at if at < first_holds => {
                keys[at - first_keys].check(&decode::<Vec<Hash>>(chunk)?).is_some()
            }
            at if at < first_registers => holds.check(at - first_holds, chunk).is_some(),
            at if at < first_registers + self.register_chunks() => {
                registers.as_ref().and_then(|it| it.check(at - first_registers, chunk)).is_some()
            }
            _ => return Err(SnapshotError::NoSuchChunk(index)),
        };
        if is_right { Ok(()) } else { Err(SnapshotError::Chunk(index)) }
    }

    fn has_accounts(&self, at: usize, records: &[Record]) -> bool {
        self.account_chunks().nth(at).is_some_and(|Subtree { accounts, .. }| {
            let leaves = self.key_widths.leaves(accounts.start, records.iter().map(Entry::Whole));
            Tree::of(&Vec::from_iter(leaves)).root == self.subtrees[at]
        })
    }

    pub(super) fn summary(&self) -> Option<StateSummary> {
        let chunks: Vec<_> = self.account_chunks().take(self.subtrees.len() + 1).collect();
        if chunks.len() != self.subtrees.len()
            || self.log().is_some_and(|log| !log.frontier.is_whole())
        {
            return None;
        }
        let stretch = |chunk: &Subtree| chunk.accounts.start / STRETCH_ACCOUNTS;
        let mut subtrees = self.subtrees.iter().copied();
        let stretches = chunks.chunk_by(|a, b| stretch(a) == stretch(b));
        let root = merkle::root(stretches.map(|of| merkle::root(subtrees.by_ref().take(of.len()))));
        let holds = self.point.books.holds.tree()?;
        let registers =
            self.point.registers.as_ref().map_or(Some(None), |it| it.summary().map(Some))?;
        Some(StateSummary {
            log: self.log().map(Log::summary),
            books: self.log().map(|_| {
                assets::books(&self.governance, &self.point.books.supplies, holds, registers)
            }),
            height: self.height(),
            accounts: Tree { size: self.accounts, root },
            key_widths: self.key_widths.digest(),
            references: Span::new(self.released, &self.runs).digest(),
            governance: self.governance.digest(),
            clock: self.clock.digest(),
        })
    }
}

fn is_of_genesis(summary: &StateSummary, genesis: &Genesis) -> bool {
    let StateSummary { log, height, accounts, key_widths, references, governance, clock, .. } =
        *summary;
    height == Height::GENESIS
        && log.is_none()
        && u64::from(accounts.size) == genesis.accounts.count
        && allocation_root(accounts.root, key_widths) == genesis.accounts.root
        && references == Span::default().digest()
        && governance == Governance::new(genesis).digest()
        && clock == Clock::starting_at(genesis.time_ms).digest()
}
