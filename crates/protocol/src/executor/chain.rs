//! The stored chain, to which nothing is added without evidence.

use std::io;
use std::sync::Arc;

use keyturn_chain::{
    Body, Certificate, CheckedRun, Committee, Epochs, Genesis, Handover, Header, HeaderRun, Height,
    History, Rejection, Schedule, StoredHeader, Verified,
};
use keyturn_crypto::ProtocolVersion;

use super::{Failure, Stop};
use crate::sync::Stretch;
use keyturn_storage::{Append, ChainWriter, EpochStart, Proofs, damaged};

pub(crate) struct Chain {
    pub storage: Box<dyn ChainWriter + Send>,
    schedule: Arc<Schedule>,
    /// After the last stored header.
    history: History,
    newest_version: ProtocolVersion,
    /// The last one that sync verified, so that its block can be announced with it.
    certificate: Option<Arc<Verified<Certificate>>>,
    is_synced: bool,
}

impl Chain {
    pub fn open(
        genesis: &Genesis,
        storage: Box<dyn ChainWriter + Send>,
        newest_version: ProtocolVersion,
    ) -> Result<Self, Stop> {
        let mut schedule = Schedule::new(genesis).map_err(Stop::Schedule)?;
        require_known(schedule.newest(), newest_version)?;
        for handover in storage.handovers(1) {
            let handover = handover?;
            require_known(&handover.committee, newest_version)?;
            schedule.hand_over(&handover).map_err(Stop::Schedule)?;
        }
        let history = storage.history(*schedule.network(), storage.extent().headers)?;
        let schedule = Arc::new(schedule);
        // An earlier life may have written what it never synced.
        Ok(Self { storage, schedule, history, newest_version, certificate: None, is_synced: false })
    }

    pub fn schedule(&self) -> &Arc<Schedule> {
        &self.schedule
    }

    pub fn epochs(&self) -> Epochs {
        self.schedule.epochs()
    }

    /// The height of the last stored header.
    pub fn height(&self) -> Height {
        self.history.height()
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
    pub fn hand_over(
        &mut self,
        header: &Verified<Header>,
        seal: &Certificate,
        committee: Arc<Committee>,
    ) -> Result<(), Failure> {
        // Only a committee that the chain really names may stop the node.
        if header.next_committee == committee.hash() {
            require_known(&committee, self.newest_version)?;
        }
        Arc::make_mut(&mut self.schedule).append(header, &committee)?;
        let (header, committee) = (Header::clone(header), Committee::clone(&committee));
        Ok(self.storage.append_handover(&Handover { header, seal: seal.clone(), committee })?)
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
            return Ok(self.writer().put_certificate(certificate)?);
        }
        self.history.check(&header)?;
        self.learn_successor(&header, certificate, Some(next_committee.clone()))?;
        let mut history = self.history.clone();
        let root = history.push(header.hash());
        Ok(self.append(history, root, &[header.stored()], &header, certificate)?)
    }

    /// Verifies and stores headers that follow the stored ones.
    pub fn append_stretch(&mut self, stretch: Stretch) -> Result<(), Failure> {
        let Stretch { headers, next_committee, committee, certificate } = stretch;
        let first = self.height().next();
        let (last, earlier) = headers.split_last().ok_or(Rejection::BrokenChain(first))?;
        if first + earlier.len() as u64 > self.epochs().last(self.open_epoch()) {
            return Err(Rejection::OtherEpoch.into());
        }
        let (mut history, current) =
            (self.history.clone(), self.schedule.committee_at(first).hash());
        for stored in earlier {
            history.push(history.cursor().expand(stored, current, current).hash());
        }
        let last = history.cursor().expand(last, current, next_committee);
        let certificate = self.schedule.verify(certificate)?;
        let last = self.schedule.committed(&last, &certificate)?;
        self.learn_successor(&last, &certificate, committee.map(Arc::new))?;
        let root = history.push(last.hash());
        self.append(history, root, &headers, &last, &certificate)?;
        self.certificate = Some(Arc::new(certificate));
        Ok(())
    }

    /// Stores a whole epoch. The schedule must hold the committee that follows it.
    pub fn append_run(&mut self, run: &HeaderRun, checked: &CheckedRun) -> Result<(), Failure> {
        let mut history = self.history.clone();
        let root = history.extend(checked)?;
        self.learn_successor(checked.last(), &run.certificate, None)?;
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
        epoch_root: Option<keyturn_crypto::Hash>,
        headers: &[StoredHeader],
        last: &Header,
        certificate: &Certificate,
    ) -> io::Result<()> {
        let cursor = self.history.cursor();
        let fresh = EpochStart { parent: cursor.parent(), earlier_epochs: cursor.earlier_epochs() };
        let start = self.storage.epoch_start(self.open_epoch())?.unwrap_or(fresh);
        self.writer().append_headers(Append { start, headers, last, certificate, epoch_root })?;
        self.history = history;
        Ok(())
    }

    /// Stores a body that matches `header`.
    pub fn put_body(&mut self, header: &Header, body: &Body) -> io::Result<()> {
        self.writer().put_body(header.height, body)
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
        let certificate = self.schedule.verify(offered)?;
        self.schedule.committed(header, &certificate)?;
        self.writer().put_certificate(&certificate)?;
        Ok(Some(Arc::new(certificate)))
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if !std::mem::replace(&mut self.is_synced, true) {
            self.storage.sync()?;
        }
        Ok(())
    }

    fn writer(&mut self) -> &mut dyn ChainWriter {
        self.is_synced = false;
        self.storage.as_mut()
    }
}

fn require_known(committee: &Committee, newest: ProtocolVersion) -> Result<(), Stop> {
    let (version, height) = (committee.version, committee.first_height);
    if version <= newest { Ok(()) } else { Err(Stop::UnknownVersion { version, height }) }
}
