//! The stored chain, to which nothing is added without evidence.

mod start;
mod syncing;

use std::io;
use std::sync::Arc;

use keyturn_chain::{
    Body, Certificate, CheckedRun, Checkpoint, Committee, Contents, EpochCursor, Epochs, Handover,
    Header, HeaderRun, Height, History, Rejection, Schedule, StoredHeader, Verified,
};
use keyturn_crypto::{Hash, ProtocolVersion};
use keyturn_ledger::Hashed;
use keyturn_storage::{Append, ChainWriter, EpochStart, Proofs, WitnessNote, damaged};

pub(crate) use self::start::Landing;
pub use self::syncing::Syncing;
use super::trusted::{RequiredBlock, Trusted};
use super::{Failure, Output, Stop};
use crate::sync::Stretch;

pub(crate) struct Chain {
    pub storage: Box<dyn ChainWriter + Send>,
    pub trusted: Trusted,
    /// It ends with the store's newest committee, and reaches back only as far as was needed.
    schedule: Arc<Schedule>,
    /// That of the last stored header, or of the block that the chain has just skipped to.
    height: Height,
    /// The position after that block. After a skip it may be unknown until the gap is closed.
    history: Option<History>,
    /// The checkpoint from whose committee the chain's newest is known to descend.
    tied_to: Option<Checkpoint>,
    /// The number of the newest committee that was offered to the anchor's file.
    anchored: Option<u32>,
    newest_version: ProtocolVersion,
    /// The last one that sync verified, so that its block can be announced with it.
    certificate: Option<Arc<Verified<Certificate>>>,
    /// Whether all writes are durable, or will be once `syncing` has ended.
    is_synced: bool,
    syncing: Option<Syncing>,
}

impl Chain {
    pub fn schedule(&self) -> &Arc<Schedule> {
        &self.schedule
    }

    pub fn epochs(&self) -> Epochs {
        self.schedule.epochs()
    }

    pub fn height(&self) -> Height {
        self.height
    }

    fn history(&self) -> &History {
        self.history.as_ref().expect("a chain that is cut off takes no header and has no state")
    }

    /// The position after the block at `height`, whose header is held unless it is genesis.
    pub fn cursor_after(&self, height: Height) -> io::Result<EpochCursor> {
        if height == self.height {
            return Ok(self.history().cursor().clone());
        }
        self.storage.cursor_before(height.next())
    }

    /// What the open epoch takes from the chain before it.
    pub fn open_start(&self) -> io::Result<EpochStart> {
        let cursor = self.history().cursor();
        let fresh = EpochStart { parent: cursor.parent(), earlier_epochs: cursor.earlier_epochs() };
        Ok(self.storage.epoch_start(self.open_epoch())?.unwrap_or(fresh))
    }

    /// Stops the node if the committee that the verified `header` names has a version that it does not know.
    pub fn require_known(&self, header: &Header, next: &Committee) -> Result<(), Stop> {
        let is_named = header.next_committee == next.hash();
        if is_named { require_known(next, self.newest_version) } else { Ok(()) }
    }

    /// The epoch of the next header.
    pub fn open_epoch(&self) -> u64 {
        self.epochs().of(self.height().next())
    }

    /// The first epoch of which no header is stored.
    pub fn first_untouched_epoch(&self) -> u64 {
        let open = self.open_epoch();
        open + u64::from(self.epochs().first_header(open) <= self.height())
    }

    /// The header of a height from 1 to [`Self::height`].
    pub fn header(&self, height: Height) -> io::Result<Header> {
        let header = self.storage.header(height)?;
        header.ok_or_else(|| damaged(format_args!("header {height} is missing")))
    }

    /// The header that a state at `height` follows, which genesis lacks.
    pub fn header_of_state(&self, height: Height) -> io::Result<Option<Header>> {
        (height > Height::GENESIS).then(|| self.header(height)).transpose()
    }

    /// Adds the committee that the committed `header` names for the next height.
    fn hand_over(
        &mut self,
        header: &Verified<Header>,
        seal: &Certificate,
        committee: Arc<Committee>,
    ) -> Result<(), Failure> {
        self.require_known(header, &committee)?;
        Arc::make_mut(&mut self.schedule).append(header, &committee)?;
        let (header, committee) = (Header::clone(header), Committee::clone(&committee));
        Ok(self.writer()?.append_handover(&Handover { header, seal: seal.clone(), committee })?)
    }

    /// Whether the chain has another block at the height of `header`, and a later committee. Then a
    /// certificate of `header` is no conflict: the keys of its committee may be in a forger's hands.
    pub fn is_overruled(&self, header: &Header) -> io::Result<bool> {
        let is_past =
            header.height < self.schedule.newest().first_height && header.height <= self.height;
        Ok(is_past && self.storage.header(header.height)?.as_ref() != Some(header))
    }

    /// Stores a header that consensus has committed. Sync may have stored it already.
    pub fn commit(
        &mut self,
        header: &Header,
        certificate: &Verified<Certificate>,
        next_committee: &Arc<Committee>,
    ) -> Result<(), Failure> {
        let header = self.schedule.committed(header, certificate)?;
        if header.height <= self.height() {
            if self.header(header.height)? != *header {
                return Err(Rejection::BrokenChain(header.height).into());
            }
            return Ok(self.writer()?.put_certificate(certificate)?);
        }
        self.history().check(&header)?;
        self.learn_successor(&header, certificate, Some(next_committee.clone()))?;
        let mut history = self.history().clone();
        let root = history.push(header.hash());
        Ok(self.append(history, root, &[header.stored()], &header, certificate)?)
    }

    /// Verifies and stores headers that follow the stored ones, and says whether it could. Below a
    /// required block no certificate is enough, so it takes only headers that reach that.
    pub fn append_stretch(&mut self, stretch: Stretch) -> Result<bool, Failure> {
        let Stretch { headers, next_committee, committee, certificate } = stretch;
        let first = self.height().next();
        let (last, earlier) = headers.split_last().ok_or(Rejection::BrokenChain(first))?;
        if first + earlier.len() as u64 > self.epochs().last(self.open_epoch()) {
            return Err(Rejection::OtherEpoch.into());
        }
        let end = first + headers.len() as u64;
        if self.is_cut_off() || self.required().is_some_and(|it| it.block.height >= end) {
            return Ok(false);
        }
        let (mut history, current) =
            (self.history().clone(), self.schedule.committee_at(first).hash());
        for stored in earlier {
            let block = Checkpoint::of(&history.cursor().expand(stored, current, current));
            self.refuse_if_excluded(block)?;
            history.push(block.hash);
        }
        let last = history.cursor().expand(last, current, next_committee);
        self.refuse_if_excluded(Checkpoint::of(&last))?;
        let certificate = self.schedule.verify(certificate)?;
        let last = self.schedule.committed(&last, &certificate)?;
        self.learn_successor(&last, &certificate, committee.map(Arc::new))?;
        let root = history.push(last.hash());
        self.append(history, root, &headers, &last, &certificate)?;
        self.certificate = Some(Arc::new(certificate));
        Ok(true)
    }

    /// Refuses a peer's block that stands where a trusted one does.
    pub fn refuse_if_excluded(&self, offered: Checkpoint) -> Result<(), Failure> {
        let is_rival =
            |it: &&RequiredBlock| it.block.height == offered.height && it.block != offered;
        let Some(RequiredBlock { block, source }) = self.trusted.blocks.iter().find(is_rival)
        else {
            return Ok(());
        };
        Err(Failure::Lie(format!("it has block {offered}, but {source} names {block}").into()))
    }

    /// Stores a whole epoch, and the committee that follows it if that is new.
    pub fn append_run(
        &mut self,
        run: &HeaderRun,
        checked: &CheckedRun,
        successor: &Arc<Committee>,
    ) -> Result<(), Failure> {
        let mut history = self.history().clone();
        let root = history.extend(checked)?;
        self.learn_successor(checked.last(), &run.certificate, Some(successor.clone()))?;
        Ok(self.append(history, root, &run.headers, checked.last(), &run.certificate)?)
    }

    fn learn_successor(
        &mut self,
        header: &Verified<Header>,
        certificate: &Certificate,
        successor: Option<Arc<Committee>>,
    ) -> Result<(), Failure> {
        if header.next_committee == self.schedule.committee_at(header.height.next()).hash() {
            return Ok(());
        }
        let successor = successor.ok_or(Rejection::Handover("the new committee is missing"))?;
        self.hand_over(header, certificate, successor)
    }

    fn append(
        &mut self,
        history: History,
        epoch_root: Option<Hash>,
        headers: &[StoredHeader],
        last: &Header,
        certificate: &Certificate,
    ) -> io::Result<()> {
        let start = self.open_start()?;
        self.writer()?.append_headers(Append { start, headers, last, certificate, epoch_root })?;
        (self.height, self.history) = (last.height, Some(history));
        Ok(())
    }

    /// Stores a body that matches `header`.
    pub fn put_body(
        &mut self,
        header: &Header,
        body: &Body,
        contents: &Contents,
    ) -> io::Result<()> {
        self.writer()?.put_body(header.height, body)?;
        if let Some(note) = WitnessNote::of(body, contents.witnesses) {
            self.storage.note_witnesses(header.height, note);
        }
        Ok(())
    }

    /// Holds a peer's body against its stored `header`, and starts to write it. It gives the block's own
    /// certificate as [`Self::own_certificate`] does.
    pub fn accept_body(
        &mut self,
        header: &Header,
        body: &Hashed,
        certificate: Option<Certificate>,
    ) -> Result<Option<Arc<Verified<Certificate>>>, Failure> {
        body.contents().check(header)?;
        let certificate = self.own_certificate(header, certificate)?;
        self.storage.stage_body(header.height, body.body().clone())?;
        Ok(certificate)
    }

    /// Verifies and stores a peer's body of `height`, with its certificate if that came too.
    pub fn add_body(
        &mut self,
        height: Height,
        body: &Hashed,
        certificate: Option<Certificate>,
    ) -> Result<(), Failure> {
        let header = self.header(height)?;
        self.accept_body(&header, body, certificate)?;
        Ok(self.put_body(&header, body.body(), body.contents())?)
    }

    /// The certificate of the last stored header. A chain that has just skipped has none.
    pub fn last_certificate(&self) -> io::Result<Option<Arc<Verified<Certificate>>>> {
        if let Some(held) =
            self.certificate.as_ref().filter(|it| it.statement.height == self.height)
        {
            return Ok(Some(held.clone()));
        }
        let stored = self.storage.certificate(self.height)?;
        stored.map(|it| self.schedule.verify(it).map(Arc::new).map_err(damaged)).transpose()
    }

    /// The own certificate of a stored header: the one at hand, or else `offered`, which is
    /// verified and stored.
    pub fn own_certificate(
        &mut self,
        header: &Header,
        offered: Option<Certificate>,
    ) -> Result<Option<Arc<Verified<Certificate>>>, Failure> {
        let at_hand = self.certificate.take_if(|held| held.statement.height == header.height);
        let Some(offered) = offered.filter(|_| at_hand.is_none()) else { return Ok(at_hand) };
        self.cover(header.height)?;
        let certificate = self.schedule.verify(offered)?;
        self.schedule.committed(header, &certificate)?;
        self.writer()?.put_certificate(&certificate)?;
        Ok(Some(Arc::new(certificate)))
    }

    /// Makes all writes durable, and then moves the anchor up to the newest handover, once a block
    /// follows that. Until then this node may be alone in holding it. If it then lost its data, it
    /// would wait for that block from peers that need its vote to decide the block again.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.is_synced && self.syncing.is_none() {
            return Ok(());
        }
        self.syncing.take().map_or(Ok(()), Syncing::finish)?;
        if !std::mem::replace(&mut self.is_synced, true) {
            self.storage.sync()?;
        }
        let is_new = self.anchored < Some(self.schedule.newest().number) && self.is_usable();
        let is_passed = self.schedule.naming_header().is_some_and(|it| it.height < self.height);
        match (is_new && is_passed).then(|| self.schedule.anchor()).flatten() {
            Some(anchor) => self.remember(anchor),
            None => Ok(()),
        }
    }

    /// Leaves the slow part of the next [`Self::sync`] to another thread, which then tells the `news`.
    pub fn sync_apart(&mut self, news: Vec<Output>) -> io::Result<Syncing> {
        let syncing = Syncing::new(self.writer()?.syncer(), news);
        self.is_synced = true;
        Ok(self.syncing.insert(syncing).clone())
    }

    fn writer(&mut self) -> io::Result<&mut dyn ChainWriter> {
        self.syncing.take().map_or(Ok(()), Syncing::finish)?;
        self.is_synced = false;
        Ok(self.storage.as_mut())
    }
}

fn require_known(committee: &Committee, newest: ProtocolVersion) -> Result<(), Stop> {
    let (version, height) = (committee.version, committee.first_height);
    if version <= newest { Ok(()) } else { Err(Stop::UnknownVersion { version, height }) }
}
