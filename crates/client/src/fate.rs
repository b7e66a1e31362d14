//! What has become of a payment, and the one search that tells it from protocol version 5 on.
//!
//! Nodes can prove that an order exists, but their silence proves nothing. So "unpaid" takes an
//! [`Absence`], and each payment has its own or none (journal/one-fate-for-a-payment.md).

use std::collections::HashSet;
use std::ops::RangeInclusive;

use futures_util::future::join_all;
use keyturn_chain::{Entry, Height, LogProof, Reference};

use crate::log::Sender;
use crate::past::{Bookmark, Hits, Side, Wanted};
use crate::record::Sent;
use crate::{Error, Light, Paid, Record, Result};

/// A statement of this many entries, and so many more for each payment, costs no more to read than a
/// request for each payment does.
const FEW_ENTRIES: u64 = 4096;
const ENTRIES_PER_PAYMENT: u64 = 32;
const RECEIPTS_AT_ONCE: usize = 16;

/// What is known of one payment before it is sent.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Fate {
    /// An earlier attempt has had this outcome.
    Made(Record),
    /// This other order has its reference, and its creation time if it has one.
    Taken(Record),
    /// An attempt that is under way can still get an outcome.
    Unpaid(Absence),
    /// It is at or below its sender's floor, so it can get none any more.
    TooOld(Absence),
    /// No node shows an outcome, which proves nothing. Sending it finds any that it has had.
    Unshown,
    /// It is not to be sent, and may have been paid: with another creation time, or in a pruned block.
    Hidden(Error),
}

/// The proof that one payment had no outcome in a range of heights, all of which were searched. Only a search
/// makes one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Absence {
    from: Height,
    through: Height,
}

impl Absence {
    #[cfg(test)]
    pub(crate) fn up_to(through: Height) -> Self {
        Self::over(Height::GENESIS..=through)
    }

    pub(crate) fn over(heights: RangeInclusive<Height>) -> Self {
        Self { from: *heights.start(), through: *heights.end() }
    }

    pub fn from(self) -> Height {
        self.from
    }

    pub fn through(self) -> Height {
        self.through
    }
}

impl Fate {
    /// Whether it is still to be sent.
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Unpaid(_) | Self::Unshown)
    }

    /// The height up to which it is proved to have had no outcome.
    pub fn unpaid_through(&self) -> Option<Height> {
        match self {
            Self::Unpaid(absence) | Self::TooOld(absence) => Some(absence.through),
            Self::Made(_) | Self::Taken(_) | Self::Unshown | Self::Hidden(_) => None,
        }
    }

    /// The answer that a repeat gets with nothing sent. `None` if it [is open](Self::is_open).
    pub fn paid(&self) -> Option<Paid> {
        match self {
            Self::Made(record) => Some(Paid::Before(*record)),
            Self::Taken(record) => Some(Paid::Conflict(*record)),
            Self::TooOld(_) => Some(Paid::Refused(Error::TooOld)),
            Self::Hidden(cause) => Some(Paid::Refused(cause.clone())),
            Self::Unpaid(_) | Self::Unshown => None,
        }
    }
}

/// Which of the orders under a reference are meant. A dated account can use one many times.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Dating {
    /// The one with no creation time.
    Lasting,
    /// The one that was created at this time.
    At(u64),
    Any,
}

impl Dating {
    pub fn of(created: Option<u64>) -> Self {
        created.map_or(Self::Lasting, Self::At)
    }

    pub(crate) fn takes(self, created: Option<u64>) -> bool {
        self == Self::Any || self == Self::of(created)
    }
}

/// How far a search goes to prove that a payment has had no outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Proof {
    /// It only asks the log.
    Unneeded,
    IfCheap,
    AtAnyCost,
}

/// A payment that is searched for.
#[derive(Clone, Copy)]
pub(crate) struct Sought {
    pub place: usize,
    pub reference: Reference,
    pub dating: Dating,
}

/// A search of the orders of protocol version 5, through the height of `sender`.
pub(crate) struct Inquiry<'a> {
    light: &'a Light,
    sender: &'a Sender,
    /// Each payment's references, with its former spellings.
    wanted: &'a Wanted,
    /// The payments that may have an order which is not found yet, in order of place.
    open: Vec<Sought>,
    /// The first height that it speaks for.
    since: Height,
    /// Where the statement is read from, and the running hash before that if it is known.
    start: (Height, Option<Bookmark>),
    found: Vec<Sent>,
    /// The places that have an order under any spelling, and those whose one order is found.
    used: HashSet<usize>,
    decided: HashSet<usize>,
}

pub(crate) struct Findings {
    /// In order of height.
    pub found: Vec<Sent>,
    /// The places of the payments that are proved to have no order, each with that proof.
    pub absent: Vec<(usize, Absence)>,
    /// Why the statement could not be read, if nodes have pruned it.
    pub gap: Option<Error>,
}

impl<'a> Inquiry<'a> {
    pub fn new(
        light: &'a Light,
        sender: &'a Sender,
        wanted: &'a Wanted,
        open: Vec<Sought>,
    ) -> Self {
        let (found, used, decided) = Default::default();
        let since = sender.log_since;
        Self { light, sender, wanted, open, since, start: (since, None), found, used, decided }
    }

    /// Leaves out the statement below `since`, and up to a mark before which the references are `unused`.
    pub fn starting(mut self, since: Height, unused: Option<Bookmark>) -> Self {
        let (since, sender) = (since.max(self.sender.log_since), self.sender);
        self.since = since;
        self.start = match unused {
            Some(mark) if mark.hash == sender.account.posting.entries_hash => {
                (sender.height.next(), None)
            }
            Some(mark) if (since..sender.height).contains(&mark.through) => {
                (mark.through.next(), Some(mark))
            }
            _ => (since, None),
        };
        self
    }

    pub async fn run(mut self, proof: Proof) -> Result<Findings> {
        let (sender, mut absent) =
            (self.sender, Vec::from_iter(self.open.iter().map(|it| it.place)));
        self.open
            .retain_mut(|it| possible(sender, it.dating).map(|left| it.dating = left).is_some());
        let cheap = FEW_ENTRIES + ENTRIES_PER_PAYMENT * self.open.len() as u64;
        let reads_first = proof == Proof::IfCheap && sender.account.posting.entries <= cheap;
        if !reads_first {
            self.ask_the_log().await?;
        }
        let reads = match proof {
            Proof::Unneeded => false,
            Proof::IfCheap => {
                reads_first || self.open.iter().any(|it| it.dating != Dating::Lasting)
            }
            Proof::AtAnyCost => true,
        };
        let mut gap = None;
        if reads && let Err(error) = self.read_statement().await {
            if !error.is_pruned() {
                return Err(error);
            }
            gap = Some(error);
            if reads_first {
                self.ask_the_log().await?;
            }
            self.ask_for_receipts().await?;
        }
        absent.retain(|place| self.sought(*place).is_none() && !self.used.contains(place));
        let absence = Absence::over(self.since..=sender.height);
        let absent = absent.into_iter().map(|place| (place, absence));
        self.found.sort_by_key(|sent| (sent.record.height, sent.record.id));
        self.found.dedup();
        Ok(Findings { found: self.found, absent: absent.collect(), gap })
    }

    fn sought(&self, place: usize) -> Option<Sought> {
        self.open.binary_search_by_key(&place, |it| it.place).ok().map(|at| self.open[at])
    }

    /// Keeps those of the sender's verified `orders` that are sought. Each has its creation time.
    fn note(&mut self, orders: impl IntoIterator<Item = (Sent, Option<u64>)>) {
        let decided = self.decided.len();
        for (sent, created) in orders {
            for place in self.wanted.places(sent.reference) {
                let Some(sought) = self.sought(place).filter(|it| it.dating.takes(created)) else {
                    continue;
                };
                if sought.reference != sent.reference && sent.is_claim(self.sender.id()) {
                    continue;
                }
                self.found.push(sent);
                self.used.insert(place);
                // An order under a former spelling must not hide one under the reference itself.
                // Nor must a rejected one hide a dated payment that has settled later under another spelling.
                let is_final = match sought.dating {
                    Dating::Lasting => true,
                    Dating::At(_) => !sent.record.outcome.is_rejected(),
                    Dating::Any => false,
                };
                if sought.reference == sent.reference && is_final {
                    self.decided.insert(place);
                }
            }
        }
        if self.decided.len() > decided {
            self.open.retain(|it| !self.decided.contains(&it.place));
        }
    }

    async fn ask_the_log(&mut self) -> Result<()> {
        let may_be_logged = |place| self.sought(place).is_some_and(|it| it.dating.takes(None));
        let mut references = Vec::from_iter(self.wanted.references());
        references.dedup();
        references.retain(|&reference| self.wanted.places(reference).any(may_be_logged));
        let mut entries = Vec::new();
        let keep = |proof: LogProof| entries.push((Sent::logged(&proof.entry), None));
        self.light.log_entries(self.sender.id(), &references, keep).await?;
        self.note(entries);
        Ok(())
    }

    /// Reads every height that can hold an open payment. None is open after that.
    async fn read_statement(&mut self) -> Result<()> {
        let Self { light, sender, start: (mut from, mark), .. } = *self;
        let created =
            |it: &Sought| if let Dating::At(time) = it.dating { Some(time) } else { None };
        let times = Option::<Vec<_>>::from_iter(self.open.iter().map(created)).unwrap_or_default();
        let (mut known, mut to) = (mark.map(|it| it.hash), sender.height);
        if from > to || self.open.is_empty() {
            self.open.clear();
            return Ok(());
        }
        let hits =
            light.heights_of(sender.id(), Side::Ordered, self.wanted.references(), None).await;
        let is_indexed =
            hits.as_ref().is_some_and(|it| it.span.from <= from && it.heights.is_empty());
        if let Some(&oldest) = times.iter().min().filter(|_| !is_indexed) {
            let first = light.first_height_for(oldest, to).await?;
            if first > from {
                (from, known) = (first, None);
            }
        }
        let latest = times.into_iter().max();
        while from <= to && !self.open.is_empty() {
            let mut last = to;
            if let Some(Hits { span, heights }) = &hits {
                if from < span.from {
                    last = to.min(span.from.back(1));
                } else if let Some(&hit) = heights.get(heights.partition_point(|it| *it < from)) {
                    (from, last, known) = (hit, hit, None);
                } else if span.mark.hash == sender.account.posting.entries_hash {
                    break;
                } else if from <= span.mark.through.next() {
                    (from, known) = (span.mark.through.next(), Some(span.mark.hash));
                }
                if from > to {
                    break;
                }
            }
            let page = light.statement_page_after(known, sender.id(), from, last).await?;
            if known.is_some_and(|hash| hash != page.opening_hash) {
                return Err(Error::OtherCursor);
            }
            // The other entries have the references and the creation times of other accounts.
            let own = || page.entries.iter().filter(|it| it.role.is_senders());
            self.note(own().filter_map(|it| Some((Sent::of(it)?, it.details.created))));
            // A window after an outcome, the floor has reached its creation time.
            let is_later = |it: &&Entry| latest.is_some() && it.details.created >= latest;
            if let Some(later) = own().find(is_later) {
                to = to.min(later.height + light.genesis().window_blocks);
            }
            (from, known) = (page.through.next(), Some(page.closing_hash));
        }
        self.open.clear();
        Ok(())
    }

    /// A page of the statement needs the entry before it, so a node may lack the page and still have
    /// a dated payment's block.
    async fn ask_for_receipts(&mut self) -> Result<()> {
        let (light, sender) = (self.light, self.sender);
        let dated = self.open.iter().copied().filter(|it| it.dating != Dating::Lasting);
        let (old, recent): (Vec<_>, Vec<_>) = dated.partition(|it| match it.dating {
            Dating::At(created) => sender.is_below_floor(created),
            _ => false,
        });
        for (sought, is_old) in [(recent, false), (old, true)] {
            for some in sought.chunks(RECEIPTS_AT_ONCE) {
                let (before, mut orders) = (self.found.len(), Vec::new());
                let asked =
                    Vec::from_iter(some.iter().map(|it| light.holder(sender.id(), it.reference)));
                for receipt in join_all(asked).await {
                    orders.extend(receipt?.map(|receipt| {
                        let (order, record) = (&receipt.transfer.order, Record::of(&receipt));
                        (Sent { reference: order.reference, record }, order.details.created)
                    }));
                }
                self.note(orders);
                // The old ones are never sent, and a whole file of them may be pruned.
                if is_old && self.found.len() == before {
                    break;
                }
            }
        }
        Ok(())
    }
}

/// Those orders of `dating` that the proved state of `sender` does not rule out.
fn possible(sender: &Sender, dating: Dating) -> Option<Dating> {
    // Each dated outcome schedules a rise of the floor to its creation time.
    let floor = sender.account.standing.floor();
    let latest = floor.map(|floor| floor.at(Height(u64::MAX)));
    match (dating, latest) {
        (Dating::At(created), _) => (Some(created) <= latest).then_some(dating),
        (Dating::Any, Some(_)) => Some(dating),
        (Dating::Any | Dating::Lasting, _) => sender.has_logged().then_some(Dating::Lasting),
    }
}
