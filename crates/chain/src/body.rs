//! What a committed block holds.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};

use crate::control::{Control, Ruling};
use crate::merkle::{self, Levels};
use crate::{
    AccountId, Amount, EnclosureTrees, Enclosures, Header, Height, Outcome, Rejection, Transfer,
    Witnesses, read_marked, write_marked,
};

/// An account as a block leaves it. These anchor statements at any height, with no old state kept.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Posting {
    pub account: AccountId,
    pub balance: Amount,
    /// The count and the running hash of the account's statement entries.
    pub entries: u64,
    pub entries_hash: Hash,
}

/// A block's transfers and control messages with their outcomes. Dropped ones are not in it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Body {
    /// The proposer's clock, in milliseconds since 1970.
    pub clock_ms: u64,
    /// The hash of the list of batches that the proposal named. Only consensus reads that list.
    pub batches: Hash,
    pub witnesses: Witnesses,
    pub enclosures: Enclosures,
    pub controls: Vec<(Control, Ruling)>,
    /// From protocol version 3 each is [bare](Transfer::bare), and a bulk stands as its members. The
    /// expiries of holds come last.
    pub transfers: Vec<(Transfer, Outcome)>,
    /// One for each account that got an entry, in order of first entry.
    pub postings: Vec<Posting>,
}

/// Where a transfer is in the chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub height: Height,
    pub position: u32,
}

/// The size and root of a Merkle tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tree {
    pub size: u32,
    pub root: Hash,
}

/// A body with each list replaced by its tree. The header holds its hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Contents {
    pub clock_ms: u64,
    pub batches: Hash,
    /// `None` before protocol version 3.
    pub witnesses: Option<Tree>,
    pub enclosures: Option<EnclosureTrees>,
    pub controls: Tree,
    pub transfers: Tree,
    pub postings: Tree,
}

impl Tree {
    pub fn of<T: BorshSerialize>(items: &[T]) -> Self {
        Self::over(&Levels::new(merkle::leaves(items)))
    }

    pub fn over(levels: &Levels) -> Self {
        Self { size: levels.size() as u32, root: levels.root() }
    }

    /// Checks that `item` is at `position` in this tree.
    pub fn check(
        &self,
        item: &impl BorshSerialize,
        position: u32,
        path: &[Hash],
    ) -> Result<(), Rejection> {
        merkle::verify(merkle::leaf(item), position.into(), self.size.into(), path, &self.root)
    }
}

impl Body {
    /// The listed transfers that accounts have ordered, which are all but the expiries.
    pub fn ordered(&self) -> &[(Transfer, Outcome)] {
        let last = self.transfers.iter().rposition(|(_, outcome)| *outcome != Outcome::Expired);
        &self.transfers[..last.map_or(0, |last| last + 1)]
    }

    pub fn expiries(&self) -> &[(Transfer, Outcome)] {
        &self.transfers[self.ordered().len()..]
    }

    pub fn contents(&self) -> Contents {
        self.contents_and_paths().0
    }

    /// The contents, and the tree from which receipts take their paths.
    pub fn contents_and_paths(&self) -> (Contents, Levels) {
        let levels = Levels::new(merkle::leaves(&self.transfers));
        let (witnesses, postings) = (self.witnesses.tree(), Tree::of(&self.postings));
        let enclosures = self.enclosures.trees();
        (self.contents_with(Tree::over(&levels), witnesses, enclosures, postings), levels)
    }

    /// The contents, for a caller that has these trees already.
    pub fn contents_with(
        &self,
        transfers: Tree,
        witnesses: Option<Tree>,
        enclosures: Option<EnclosureTrees>,
        postings: Tree,
    ) -> Contents {
        Contents {
            clock_ms: self.clock_ms,
            batches: self.batches,
            witnesses,
            enclosures,
            controls: Tree::of(&self.controls),
            transfers,
            postings,
        }
    }
}

impl Contents {
    pub fn hash(&self) -> Hash {
        match self.witnesses {
            None => Hash::of(Domain::new("keyturn/1/contents"), self),
            Some(_) => Hash::of(Domain::new("keyturn/1/contents-3"), self),
        }
    }

    /// How a block with these contents lists `transfer`, which is no bulk.
    pub fn listed(&self, transfer: &Transfer) -> Transfer {
        match self.witnesses {
            None => transfer.clone(),
            Some(_) => Transfer::bare(transfer.order.clone()),
        }
    }

    pub fn check(&self, header: &Header) -> Result<(), Rejection> {
        if self.hash() == header.contents { Ok(()) } else { Err(Rejection::Contents) }
    }
}

/// Comes before the witnesses of a body or its contents. Before protocol version 3 the number of
/// control messages stands there, which is never this.
const WITNESS_MARK: [u8; 4] = [0xff; 4];
/// Comes after them and before any enclosures, in place of the number of control messages too.
const ENCLOSURE_MARK: [u8; 4] = (u32::MAX - 1).to_le_bytes();

fn needless_enclosures() -> io::Error {
    io::Error::other("a block with no deadline and no message has no enclosures")
}

/// How witnesses that stand apart are encoded.
#[derive(BorshSerialize, BorshDeserialize)]
enum Apart<List> {
    Kept(List),
    Pruned(Tree),
}

impl Body {
    /// Whether the body whose encoding starts with `bytes` has [pruned](Witnesses::Pruned) witnesses.
    pub fn is_pruned_encoding(mut bytes: &[u8]) -> bool {
        const PRUNED: u8 = 1;
        let start = <(u64, Hash, [u8; 4], u8)>::deserialize(&mut bytes);
        matches!(start, Ok((_, _, WITNESS_MARK, PRUNED)))
    }

    /// The body that has these first fields, and whose encoding goes on with `next` and then in `reader`.
    pub fn read_after_witnesses(
        (clock_ms, batches): (u64, Hash),
        witnesses: Witnesses,
        next: [u8; 4],
        reader: &mut impl Read,
    ) -> io::Result<Self> {
        let (enclosures, controls): (Option<Enclosures>, _) =
            read_marked(&mut next.chain(&mut *reader), ENCLOSURE_MARK)?;
        if enclosures.as_ref().is_some_and(|it| it.is_empty() || witnesses == Witnesses::Inline) {
            return Err(needless_enclosures());
        }
        let (enclosures, (transfers, postings)) =
            (enclosures.unwrap_or_default(), BorshDeserialize::deserialize_reader(reader)?);
        Ok(Self { clock_ms, batches, witnesses, enclosures, controls, transfers, postings })
    }

    /// The length of its encoding up to the end of its witnesses.
    pub fn witnesses_end(&self) -> usize {
        borsh::object_length(&UpToWitnesses(self)).expect("counting cannot fail")
    }
}

impl BorshSerialize for Body {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        UpToWitnesses(self).serialize(writer)?;
        write_marked(writer, ENCLOSURE_MARK, Some(&self.enclosures).filter(|it| !it.is_empty()))?;
        (&self.controls, &self.transfers, &self.postings).serialize(writer)
    }
}

struct UpToWitnesses<'a>(&'a Body);

impl BorshSerialize for UpToWitnesses<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.clock_ms, self.0.batches).serialize(writer)?;
        let apart = match &self.0.witnesses {
            Witnesses::Inline => None,
            Witnesses::Kept(list) => Some(Apart::Kept(list)),
            Witnesses::Pruned(tree) => Some(Apart::Pruned(*tree)),
        };
        write_marked(writer, WITNESS_MARK, apart)
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let start = BorshDeserialize::deserialize_reader(reader)?;
        let (apart, next): (_, [u8; 4]) = read_marked(reader, WITNESS_MARK)?;
        let witnesses = match apart {
            None => Witnesses::Inline,
            Some(Apart::Kept(list)) => Witnesses::Kept(list),
            Some(Apart::Pruned(tree)) => Witnesses::Pruned(tree),
        };
        Self::read_after_witnesses(start, witnesses, next, reader)
    }
}

impl BorshSerialize for Contents {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.clock_ms, self.batches).serialize(writer)?;
        write_marked(writer, WITNESS_MARK, self.witnesses)?;
        write_marked(writer, ENCLOSURE_MARK, self.enclosures)?;
        (self.controls, self.transfers, self.postings).serialize(writer)
    }
}

impl BorshDeserialize for Contents {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (clock_ms, batches) = BorshDeserialize::deserialize_reader(reader)?;
        let (witnesses, next): (Option<Tree>, [u8; 4]) = read_marked(reader, WITNESS_MARK)?;
        let (enclosures, controls): (Option<EnclosureTrees>, _) =
            read_marked(&mut next.chain(&mut *reader), ENCLOSURE_MARK)?;
        let is_empty = |it: EnclosureTrees| it.deadlines.size == 0 && it.envelopes.size == 0;
        if enclosures.is_some_and(|it| is_empty(it) || witnesses.is_none()) {
            return Err(needless_enclosures());
        }
        let (transfers, postings) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { clock_ms, batches, witnesses, enclosures, controls, transfers, postings })
    }
}
