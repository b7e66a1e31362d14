//! Batches: what one lane sends for one block.

use std::ops::Deref;
use std::time::Duration;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keyturn_chain::control::Control;
use keyturn_chain::{Action, Height, Order, Transfer, ValidatorId};
use keyturn_crypto::{Domain, Hash, ProtocolVersion, SharedBytes, Signatures};

use crate::cost;

/// Transfers and control messages that nobody has vouched for.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    pub controls: Vec<Control>,
    pub transfers: Vec<Transfer>,
}

impl Bundle {
    /// Whether a node that knows no version after `version` can decode it. Otherwise no block of
    /// that version may name a batch that holds it.
    pub fn is_usable_in(&self, version: ProtocolVersion) -> bool {
        self.since() <= version
    }

    fn since(&self) -> ProtocolVersion {
        let controls = self.controls.iter().map(|control| control.request.since());
        let transfers = self.transfers.iter().map(|transfer| transfer.order.since());
        controls.chain(transfers).max().unwrap_or(ProtocolVersion::FIRST)
    }
}

/// A bundle with the lane and height that it claims. Its content never makes a block invalid.
///
/// It keeps its encoding, so it is hashed once, and is sent and stored without being encoded again. No
/// method of its own looks at a transfer.
#[derive(Clone)]
pub struct Batch {
    lane: ValidatorId,
    height: Height,
    bundle: Bundle,
    encoding: Bytes,
    hash: Hash,
    cost: Duration,
    members: usize,
    lasting: usize,
    has_openings: bool,
    since: ProtocolVersion,
}

impl Batch {
    pub fn new(lane: ValidatorId, height: Height, bundle: Bundle) -> Self {
        let fields = (lane, height, &bundle);
        let bytes = borsh::object_length(&fields).expect("measuring writes nothing");
        let mut encoding = Vec::with_capacity(bytes);
        fields.serialize(&mut encoding).expect("a vector takes every write");
        Self::with(lane, height, bundle, encoding.into())
    }

    /// Decodes all of `encoding`, and copies neither it nor any long signature. So the batch keeps
    /// alive all the memory that `encoding` is a part of.
    pub fn decode(encoding: Bytes) -> io::Result<Self> {
        let mut rest = &encoding[..];
        let batch = Self::read(&mut rest, |own| encoding.slice_ref(own))?;
        <()>::try_from_slice(rest).map(|()| batch)
    }

    /// Decodes the batch at the start of `bytes`, which is left with the rest. It copies the batch's
    /// own bytes once, so a short batch keeps no long message alive.
    pub fn decode_first(bytes: &mut &[u8]) -> io::Result<Self> {
        Self::read(bytes, Bytes::copy_from_slice)
    }

    fn read(rest: &mut &[u8], keep: impl FnOnce(&[u8]) -> Bytes) -> io::Result<Self> {
        /// No transfer is shorter, so a false count reserves little more than the bytes could hold.
        const LEAST_TRANSFER_BYTES: usize = 64;
        let whole = *rest;
        let (lane, height, controls, count): (_, _, _, u32) = BorshDeserialize::deserialize(rest)?;
        let room = (count as usize).min(rest.len() / LEAST_TRANSFER_BYTES);
        let (mut transfers, mut places) = (Vec::with_capacity(room), Vec::with_capacity(room));
        for _ in 0..count {
            let order = Order::deserialize(rest)?;
            transfers.push(Transfer { order, signatures: Signatures::default() });
            places.push(whole.len() - rest.len());
            let length = u32::deserialize(rest)? as usize;
            *rest = rest.get(length..).ok_or(io::ErrorKind::UnexpectedEof)?;
        }
        // Each value has one encoding, so these are the bytes that its lane has hashed.
        let encoding = keep(&whole[..whole.len() - rest.len()]);
        for (transfer, place) in transfers.iter_mut().zip(places) {
            let signatures = SharedBytes::read_within(&encoding, &mut &encoding[place..])?;
            transfer.signatures = Signatures(signatures);
        }
        Ok(Self::with(lane, height, Bundle { controls, transfers }, encoding))
    }

    fn with(lane: ValidatorId, height: Height, bundle: Bundle, encoding: Bytes) -> Self {
        let hash = Hash::of(Domain::new("keyturn/1/batch"), &encoding[..]);
        let cost = bundle.transfers.iter().map(cost::of_transfer).sum();
        let members = bundle.transfers.iter().map(|it| it.order.member_count()).sum();
        let lasting = bundle.transfers.iter().map(|it| it.order.lasting_count()).sum();
        let has_openings =
            bundle.transfers.iter().any(|it| matches!(it.order.action, Action::Open { .. }));
        Self {
            lane,
            height,
            since: bundle.since(),
            bundle,
            encoding,
            hash,
            cost,
            members,
            lasting,
            has_openings,
        }
    }

    pub fn lane(&self) -> ValidatorId {
        self.lane
    }

    /// The height that was open when its lane sent it. A slightly later block may include it.
    pub fn height(&self) -> Height {
        self.height
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn encoding(&self) -> &Bytes {
        &self.encoding
    }

    /// The length of its encoding.
    pub fn bytes(&self) -> u32 {
        self.encoding.len().try_into().unwrap_or(u32::MAX)
    }

    /// The [cost](cost::of_transfer) of its transfers.
    pub fn cost(&self) -> Duration {
        self.cost
    }

    /// How many transfers it has, where a bulk counts as its members.
    pub fn members(&self) -> usize {
        self.members
    }

    /// How many of its members are [lasting](Order::is_lasting).
    pub(crate) fn lasting(&self) -> usize {
        self.lasting
    }

    pub(crate) fn has_openings(&self) -> bool {
        self.has_openings
    }

    /// As [`Bundle::is_usable_in`].
    pub fn is_usable_in(&self, version: ProtocolVersion) -> bool {
        self.since <= version
    }
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for Batch {}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { lane, height, bundle, .. } = self;
        f.debug_tuple("Batch").field(lane).field(height).field(bundle).finish()
    }
}

impl Deref for Batch {
    type Target = Bundle;

    fn deref(&self) -> &Bundle {
        &self.bundle
    }
}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.encoding)
    }
}

/// It encodes the batch again, which [`Batch::decode`] spares.
impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (lane, height, bundle) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(lane, height, bundle))
    }
}
