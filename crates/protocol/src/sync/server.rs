//! Answers sync requests from the stored chain.

use std::io;

use borsh::BorshSerialize;
use keyturn_chain::{Body, Committee, Height};

use super::wire::{Copies, MAX_ITEMS, PIECE_BYTES, REPLY_BYTES};
use super::{Ask, EpochStartProof, Holdings, Piece, Reply, Request, Response, Stretch};
use keyturn_storage::{ChainReader, Proofs, Stock, lean_bytes, lean_part, within};

/// Answers any request, however wild, with a bounded amount of reading.
pub fn serve<R: ChainReader + ?Sized>(chain: &R, request: Request) -> io::Result<Response> {
    answer(chain, request, None)
}

/// Gives the encoding of a body that only the node's archive has.
type Archived<'a> = &'a dyn Fn(Height) -> Option<Vec<u8>>;

/// The same, with bodies from the node's archive in place of its disk's.
pub fn serve_bodies_from(
    chain: &impl ChainReader,
    request: Request,
    archive: Archived<'_>,
) -> io::Result<Response> {
    answer(chain, request, Some(archive))
}

fn answer<R: ChainReader + ?Sized>(
    chain: &R,
    request: Request,
    archive: Option<Archived<'_>>,
) -> io::Result<Response> {
    let holdings = holdings(chain);
    let copies = request.ask.copies();
    let mut reading = Reading { chain, archive, tip: holdings.extent.headers, bytes: 0, copies };
    let reply = match request.ask {
        Ask::Holdings => Reply::Nothing,
        Ask::Next { after, committees, bodies } => reading.next(after, committees, bodies)?,
        Ask::Handovers { first } => reading.handovers(first)?,
        Ask::Runs { first, count } => reading.runs(first, count)?,
        Ask::Bodies { first, count, offset, certificates }
        | Ask::AnyBodies { first, count, offset, certificates }
        | Ask::LeanBodies { first, count, offset, certificates } => {
            Reply::Bodies(reading.pieces(first, count.into(), offset, certificates)?)
        }
        Ask::PackedBodies { first, count, offset, certificates, .. } => {
            let pieces = reading.pieces(first, count.into(), offset, certificates)?;
            let is_mostly_signatures =
                copies != Copies::Lean && chain.witness_note(first).is_some();
            if is_mostly_signatures { Reply::Bodies(pieces) } else { Reply::packing(pieces) }
        }
        Ask::Stock => {
            let kept_for_good = chain.kept_for_good();
            Reply::Stock { held: chain.stock().and(&kept_for_good), kept_for_good }
        }
        Ask::Promise { first, count: 0 } => {
            let heights = within(&chain.unneeded_certificates(), first..u64::MAX);
            Reply::Promise(Stock::of_lowest(heights))
        }
        Ask::Promise { first, count } => {
            Reply::Promise(chain.promise(first..first.saturating_add(count.into())))
        }
        Ask::Part { height, index } => {
            chain.snapshot_part(height, index)?.map_or(Reply::Nothing, Reply::Part)
        }
        Ask::LogSegment { number, size } => {
            // The store notes a segment that it cannot read, and fetches it again.
            let segment = chain.references().segment(number, size).ok().flatten();
            segment.map_or(Reply::Nothing, Reply::LogSegment)
        }
        Ask::Certificate { height } => {
            chain.certificate(height)?.map_or(Reply::Nothing, Reply::Certificate)
        }
        Ask::NextCommittee { height } => reading.next_committee(height)?.unwrap_or(Reply::Nothing),
        Ask::EpochStart { height } => reading.epoch_start(height)?.unwrap_or(Reply::Nothing),
    };
    Ok(Response { id: request.id, holdings, reply })
}

fn holdings<R: ChainReader + ?Sized>(chain: &R) -> Holdings {
    let mut snapshots = chain.snapshots();
    if snapshots.len() > MAX_ITEMS {
        // The first is the genesis accounts, which are always worth naming.
        snapshots.drain(1..=snapshots.len() - MAX_ITEMS);
    }
    let mut extent = chain.extent();
    // A block that is on its way to the disk is shown once it is there (journal/early-opening.md).
    if extent.bodies_end > extent.headers {
        extent.headers = extent.headers.min(chain.synced_tip());
        extent.bodies_end = extent.headers.next();
        extent.bodies_from = extent.bodies_from.min(extent.bodies_end);
    }
    extent.bodies_from = extent.bodies_from.max(chain.signatures_from().min(extent.bodies_end));
    Holdings { extent, snapshots }
}

/// One reply in the making.
struct Reading<'a, R: ?Sized> {
    chain: &'a R,
    archive: Option<Archived<'a>>,
    tip: Height,
    bytes: usize,
    copies: Copies,
}

impl<R: ChainReader + ?Sized> Reading<'_, R> {
    fn has_room<T>(&self, items: &[T]) -> bool {
        self.bytes < REPLY_BYTES && items.len() < MAX_ITEMS
    }

    fn add<T: BorshSerialize>(&mut self, items: &mut Vec<T>, item: T) -> io::Result<()> {
        self.bytes += borsh::object_length(&item)?;
        items.push(item);
        Ok(())
    }

    fn next(&mut self, after: Height, committees: u32, bodies: u8) -> io::Result<Reply> {
        let (epochs, mut sent, mut stretches) = (self.chain.epochs(), after, Vec::new());
        let is_held = after.next() >= self.chain.headers_from();
        while is_held && sent < self.tip && self.has_room(&stretches) {
            let last = epochs.last(epochs.of(sent.next())).min(self.tip);
            let Some(certificate) = self.chain.certificate(last)? else { break };
            let next_committee = self.chain.committee_hash(last.next());
            let changes = next_committee != self.chain.committee_hash(last);
            let known = stretches.iter().filter_map(|sent: &Stretch| sent.committee.as_ref());
            let number = committees.saturating_add(known.count() as u32);
            let committee = if changes { self.committee(number, last.next())? } else { None };
            let headers = self.chain.stored_headers(sent.next()..=last)?;
            self.add(&mut stretches, Stretch { headers, next_committee, committee, certificate })?;
            sent = last;
        }
        let count = Some(sent.since(after)).filter(|&count| count <= bodies.into());
        let pieces = self.pieces(after.next(), count.unwrap_or(0), 0, false)?;
        Ok(Reply::Next { stretches, pieces })
    }

    /// The committee with this number, if it starts at `first_height`.
    fn committee(&self, number: u32, first_height: Height) -> io::Result<Option<Committee>> {
        let committee = self.chain.handover(number)?.map(|handover| handover.committee);
        Ok(committee.filter(|committee| committee.first_height == first_height))
    }

    fn handovers(&mut self, first: u32) -> io::Result<Reply> {
        // The asker could not verify a tip that came without the handovers before it.
        if self.chain.gap().is_some_and(|gap| first.max(1) <= gap.committee.number) {
            return Ok(Reply::Nothing);
        }
        let mut handovers = Vec::new();
        for handover in self.chain.handovers(first) {
            self.add(&mut handovers, handover?)?;
            if !self.has_room(&handovers) {
                return Ok(Reply::Handovers { handovers, tip: None });
            }
        }
        let tip = self.chain.header(self.tip)?.zip(self.chain.certificate(self.tip)?);
        Ok(Reply::Handovers { handovers, tip: tip.map(Box::new) })
    }

    fn next_committee(&self, height: Height) -> io::Result<Option<Reply>> {
        let Some(header) = self.chain.header(height)? else { return Ok(None) };
        let committee = self.chain.committee_at(height.next())?;
        Ok(committee.map(|committee| Reply::NextCommittee(Box::new((header, committee)))))
    }

    fn epoch_start(&self, height: Height) -> io::Result<Option<Reply>> {
        let before = self.chain.epochs().start(self.chain.epochs().of(height)).back(1);
        let Some(last) = self.chain.header(before)? else { return Ok(None) };
        let parts = self.chain.ancestry(before, height)?.zip(self.chain.committee_at(height)?);
        let proof =
            parts.map(|(ancestry, committee)| EpochStartProof { last, ancestry, committee });
        Ok(proof.map(|proof| Reply::EpochStart(Box::new(proof))))
    }

    fn runs(&mut self, first: u64, count: u8) -> io::Result<Reply> {
        let sealed = self.chain.epochs().of(self.tip.next());
        let (mut wanted, mut runs) = ((first..sealed).take(count.into()), Vec::new());
        while self.has_room(&runs)
            && let Some(epoch) = wanted.next()
            && let Some(run) = self.chain.header_run(epoch)?
        {
            self.add(&mut runs, run)?;
        }
        Ok(Reply::Runs(runs))
    }

    fn pieces(
        &mut self,
        first: Height,
        count: u64,
        offset: u32,
        certificates: bool,
    ) -> io::Result<Vec<Piece>> {
        let (mut offset, mut pieces) = (offset as usize, Vec::new());
        // Else a power cut could leave a peer's lean copy as the only one.
        let last = self.tip.min(self.chain.synced_tip());
        for height in (0..count).map(|ahead| first + ahead) {
            if height > last || !self.has_room(&pieces) {
                break;
            }
            let Some(mut bytes) = self.body_from(height, std::mem::take(&mut offset))? else {
                break;
            };
            let is_last = bytes.len() <= PIECE_BYTES;
            bytes.truncate(PIECE_BYTES);
            let certificate =
                if certificates && is_last { self.chain.certificate(height)? } else { None };
            self.add(&mut pieces, Piece { bytes, is_last, certificate })?;
        }
        Ok(pieces)
    }

    /// A body from `offset` to its end, or to beyond a piece's. Only the first piece has all of it
    /// read, which finds any damage.
    fn body_from(&self, height: Height, offset: usize) -> io::Result<Option<Vec<u8>>> {
        let gives_unsigned = self.copies != Copies::Signed;
        let suits = |bytes: &Vec<u8>| gives_unsigned || !Body::is_pruned_encoding(bytes);
        if let Some(archive) = self.archive {
            return Ok(archive(height)
                .filter(suits)
                .and_then(|it| Some(it.get(offset..)?.to_vec())));
        }
        let range = offset..offset + PIECE_BYTES + 1;
        // Any other body goes as it is stored. So does one with a wrong note, which finds any damage.
        let lean = match (self.copies, offset) {
            (Copies::Lean, 0) => lean_bytes(self.chain, height),
            (Copies::Lean, _) => lean_part(self.chain, height, range.clone()),
            (Copies::Signed | Copies::Any, _) => None,
        };
        if lean.is_some() {
            return Ok(lean);
        } else if offset == 0 {
            return Ok(self.chain.body_bytes(height)?.filter(suits));
        }
        let part = self.chain.body_part(height, range)?;
        Ok(part.filter(|_| gives_unsigned || self.chain.stock().signed.contains(&height.0)))
    }
}
