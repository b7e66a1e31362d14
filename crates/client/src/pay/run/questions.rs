//! What a run asks, and what it makes of the answers.

use itertools::Itertools;
use keyturn_chain::{Height, Order, Reference};
use keyturn_crypto::ProtocolVersion;

use super::judging::Evidence;
use super::{Check, Doubt, Goal, Run, Seen, State, View, WAITS, Wait};
use crate::fate::{Findings, Proof, Sought};
use crate::log::Sender;
use crate::past::{UsedSpellings, Wanted};
use crate::pay::name::Transaction;
use crate::record::Sent;
use crate::{Dating, Error, Record, Result};

/// Only this many refusals name the first payment's time, since each takes a request.
const NAMED: usize = 16;

pub(in crate::pay) enum Question {
    /// The account's present state.
    Sender,
    /// The rare spellings that it may have used, of the names at these places. In a halt, the log's entries under
    /// all of their own references will do instead.
    Names(Vec<usize>),
    /// Its orders from before protocol version 5 under any name of the payments at these places, and under
    /// these further references of some.
    Earlier(Vec<usize>, Vec<(Reference, u32)>),
    /// The log's entries under these references.
    Log(Vec<Reference>),
    /// Those under `others`, as far as `payers` can have made them before the payments were asked for. A halted
    /// node denies nothing, so entries under all of `own` will do instead.
    Spellings {
        others: Vec<Reference>,
        own: Vec<Reference>,
        payers: Payers,
    },
    /// The outcomes of these payments, or the proof that they have had none. It takes the account's state at
    /// hand if `is_new` is `None`, and else a recent one or a new one.
    Fates {
        sought: Vec<Sought>,
        wanted: Wanted,
        proof: Proof,
        is_new: Option<bool>,
    },
    /// For each reference and `created` in a dated account: whether an order under that reference has had an
    /// outcome, and whether the one with that `created` has an outcome. Unless it `is_present`, it may miss the
    /// last quarter of a window, in which the chain itself refuses the reference.
    Uses {
        names: Vec<(Reference, Option<u64>)>,
        is_present: bool,
    },
    Orders(Vec<Record>),
    /// The creation times of the newest orders under these references, as far as nodes show them at once.
    Holders(Vec<Reference>),
    /// Whether a block's time has passed.
    Pause,
}

/// Which clients can pay under a spelling.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::pay) enum Payers {
    /// Those that cannot follow this protocol version.
    Before(ProtocolVersion),
    Any,
}

pub(in crate::pay) enum Reply {
    Sender(Sender),
    Names(UsedSpellings),
    /// Each order with its payment's place, unless nothing tells whether it is that payment.
    Earlier(Vec<(usize, Result<Seen>)>, Coverage),
    /// For `Log` and `Spellings`. Nothing proves that there are no others.
    Entries(Vec<Sent>),
    Fates(Sender, Findings),
    Uses(Vec<[bool; 2]>),
    Orders(Vec<Result<Order>>),
    Holders(Vec<Option<Dating>>),
    Paused,
}

/// How much of the account's orders from before protocol version 5 has been searched.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::pay) enum Coverage {
    Unread,
    /// Only the heights at which the signatures at hand were valid.
    Lives,
    Whole,
}

/// Goes back to the run with the answer to its question.
pub(in crate::pay) struct Asked {
    wait: Wait,
    /// In order.
    places: Vec<usize>,
    /// The references that were asked for beside the payments' own, each with its place.
    others: Vec<(Reference, u32)>,
    height: Height,
    at_ms: u64,
}

impl Run<'_> {
    /// One question serves all payments that wait for its kind. Only a shared run asks several at a time.
    pub fn next_question(&mut self, view: &View) -> Option<(Asked, Question)> {
        if self.failure.is_some() || (!self.is_shared() && self.queues.iter().any(|it| it.1)) {
            return None;
        }
        // One reading of the statement then serves all signatures that have lapsed.
        let holds_proofs = matches!(self.setup.goal, Goal::Submit { .. }) && self.is_sending();
        let wait = WAITS.into_iter().find(|&wait| {
            let (places, is_asked) = &self.queues[wait as usize];
            let is_held = holds_proofs && wait == Wait::Proof;
            !(places.is_empty() || *is_asked || is_held)
        })?;
        let (mut places, _) =
            std::mem::replace(&mut self.queues[wait as usize], (Vec::new(), true));
        places.sort_unstable();
        let others = |of: fn(&Self, usize) -> Vec<Reference>| {
            let each = places.iter().map(|&place| (of(self, place), place as u32));
            each.flat_map(|(all, place)| all.into_iter().map(move |it| (it, place))).collect()
        };
        let others = match wait {
            Wait::Earlier => others(Self::rare_spellings),
            Wait::Log => others(Self::next_lookup),
            Wait::Spellings => others(Self::spellings),
            Wait::Fate | Wait::Proof | Wait::Reuse => others(Self::former),
            Wait::LastUse => others(|run, place| {
                let namesake = run.names(place).namesake();
                run.former(place).into_iter().chain(namesake).collect()
            }),
            _ => Vec::new(),
        };
        let asked = Asked { wait, places, others, height: view.height, at_ms: view.now_ms };
        let question = self.question(&asked);
        Some((asked, question))
    }

    fn question(&self, asked @ Asked { wait, places, others, .. }: &Asked) -> Question {
        let own = || places.iter().map(|&place| self.payments[place].reference());
        let other_references = || others.iter().map(|it| it.0).collect();
        let fates = |proof, is_new| {
            let sought = places.iter().map(|&place| Sought {
                place,
                reference: self.payments[place].reference(),
                dating: Dating::of(self.payments[place].details.created),
            });
            Question::Fates { sought: sought.collect(), wanted: self.wanted(asked), proof, is_new }
        };
        match wait {
            Wait::Sender => Question::Sender,
            Wait::Earlier => Question::Earlier(places.clone(), others.clone()),
            Wait::Names => Question::Names(places.clone()),
            Wait::Log => Question::Log(other_references()),
            Wait::Orders => {
                let needed = places.iter().filter_map(|&place| self.needed_order(place));
                Question::Orders(needed.collect())
            }
            Wait::Spellings => {
                let payers = places.iter().map(|&place| self.payers(place)).max();
                let payers = payers.expect("a payment waits");
                Question::Spellings { others: other_references(), own: own().collect(), payers }
            }
            Wait::Fate => match self.setup.goal {
                Goal::LookUp { proof, .. } => fates(proof, None),
                Goal::Submit { .. } => fates(Proof::IfCheap, None),
                _ => fates(Proof::Unneeded, None),
            },
            Wait::Proof => {
                let doubts = || places.iter().map(|&place| self.doubt_of(place));
                let is_unlisted = doubts().all(|it| matches!(it, Doubt::Unlisted(_)));
                let is_new = doubts().any(|it| {
                    !matches!(it, Doubt::Unlisted(_) | Doubt::BelowFloor | Doubt::Misspelt(_))
                });
                fates(if is_unlisted { Proof::Unneeded } else { Proof::AtAnyCost }, Some(is_new))
            }
            Wait::Reuse | Wait::LastUse => {
                let created = |place: usize| self.payments[place].details.created;
                let own = own().zip(places).map(|(it, &place)| (it, created(place)));
                let others = others.iter().map(|&(it, place)| (it, created(place as usize)));
                // The chain refuses a reference that was used lately, but not another spelling of it.
                let has_others = |&place: &usize| {
                    let name = &self.payments[place].name;
                    name.text().is_some() && name.has_bic()
                };
                let is_present = *wait == Wait::LastUse || places.iter().any(has_others);
                Question::Uses { names: own.chain(others).collect(), is_present }
            }
            Wait::Holder => Question::Holders(own().take(NAMED).collect()),
            Wait::Room => Question::Pause,
        }
    }

    fn wanted(&self, Asked { places, others, .. }: &Asked) -> Wanted {
        let own = places.iter().map(|&place| (self.payments[place].reference(), place as u32));
        Wanted::new(own.chain(others.iter().copied()))
    }

    fn doubt_of(&self, place: usize) -> &Doubt {
        let State::Doubted(doubt) = &self.states[place] else { panic!("it is not doubted") };
        doubt
    }

    /// The other references under which the payment at `place` may have had an outcome since protocol
    /// version 5. A list can afford those that no release is known to have used since.
    fn former(&self, place: usize) -> Vec<Reference> {
        let usual = match self.setup.goal {
            Goal::Share { .. } | Goal::Whole => self.names(place).usual_in_log(),
            _ => self.names(place).usual(),
        };
        // A rare one that the account has used may be a usual one too.
        usual.into_iter().chain(self.rare_spellings(place)).sorted_unstable().dedup().collect()
    }

    fn rare_spellings(&self, place: usize) -> Vec<Reference> {
        self.rare.get(&place).cloned().unwrap_or_default()
    }

    /// Those of them that the log may have and that no other check asks for, and its text's namesake.
    fn spellings(&self, place: usize) -> Vec<Reference> {
        let payment = &self.payments[place];
        let is_asked = matches!(self.setup.goal, Goal::Submit { .. } | Goal::LookUp { .. });
        let is_lasting = payment.details.created.is_none();
        let mut spellings = if is_lasting && !is_asked { self.former(place) } else { Vec::new() };
        spellings.retain(|&it| Some(it) != self.claim(place));
        spellings.extend(self.names(place).namesake());
        spellings
    }

    pub(super) fn has_spellings(&self, place: usize) -> bool {
        // A shared run's state of the account may be old.
        let is_silent = !matches!(self.setup.goal, Goal::Share { .. } | Goal::Whole)
            && !self.sender.has_logged();
        !is_silent && !self.spellings(place).is_empty()
    }

    fn payers(&self, place: usize) -> Payers {
        let name = &self.payments[place].name;
        let is_right = name.text().is_none_or(|it| it.right_spelling().is_none());
        let has_member_id = || match name.text() {
            Some(text) => text.namesake().is_some(),
            None => name.as_transaction().is_some_and(Transaction::has_spellings),
        };
        match name.has_bic() {
            true if is_right => Payers::Before(ProtocolVersion::V7),
            false if !has_member_id() => Payers::Before(ProtocolVersion::V6),
            _ => Payers::Any,
        }
    }

    pub fn answer(&mut self, asked: Asked, reply: Result<Reply>) {
        let Asked { wait, ref places, height, at_ms, .. } = asked;
        self.queues[wait as usize].1 = false;
        match (wait, reply) {
            (Wait::Earlier, Err(gap)) if gap.is_pruned() => {
                self.coverage = Coverage::Unread;
                places.iter().for_each(|&place| self.doubt(place, Doubt::Unlisted(gap.clone())));
            }
            (Wait::Reuse, Err(gap)) if gap.is_pruned() => {
                places.iter().for_each(|&place| self.doubt(place, Doubt::Unindexed(gap.clone())));
            }
            (Wait::LastUse, Err(gap)) if gap.is_pruned() => {
                places.iter().for_each(|&place| self.refuse(place, gap.clone()));
            }
            (_, Err(cause)) => places.iter().for_each(|&place| self.fail(place, cause.clone())),
            (_, Ok(Reply::Sender(sender))) => {
                self.learn(sender);
                self.sending.is_rechecked = true;
                for &place in places {
                    self.marks[place].note_check(height, at_ms);
                    self.check_from(place, Check::Floor);
                }
            }
            (_, Ok(Reply::Earlier(found, coverage))) => self.take_earlier(places, found, coverage),
            (Wait::Log, Ok(Reply::Entries(found))) => {
                let mut found = self.sort_out(&asked, found);
                for &place in places {
                    self.add_entries(place, found.remove(&place).unwrap_or_default());
                }
            }
            (_, Ok(Reply::Entries(found))) => {
                let mut found = self.sort_out(&asked, found);
                for &place in places {
                    let seen = found.remove(&place).unwrap_or_default();
                    self.weigh(place, Evidence::after(Check::Spellings, seen));
                }
            }
            (_, Ok(Reply::Names(UsedSpellings { each, gap }))) => {
                self.rare_gap = gap.filter(|_| !self.is_signed()).or(self.rare_gap.take());
                self.rare.extend(places.iter().copied().zip(each).filter(|it| !it.1.is_empty()));
                places.iter().for_each(|&place| self.check_after(place, Check::Names));
            }
            (_, Ok(Reply::Fates(sender, findings))) => {
                self.learn(sender);
                self.take_findings(&asked, findings);
            }
            (_, Ok(Reply::Uses(uses))) => self.take_uses(&asked, &uses),
            (_, Ok(Reply::Orders(orders))) => {
                let needed = places.iter().filter_map(|&place| self.needed_order(place));
                self.orders.extend(needed.map(|it| it.id).collect_vec().into_iter().zip(orders));
                places.iter().for_each(|&place| self.add_entries(place, Vec::new()));
            }
            (_, Ok(Reply::Holders(holders))) => {
                let mut holders = holders.into_iter();
                for &place in places {
                    let (reference, created) = (self.payments[place].reference(), holders.next());
                    self.refuse(place, Error::Redated { reference, created: created.flatten() });
                }
            }
            (_, Ok(Reply::Paused)) => places.iter().for_each(|&place| self.lapse(place)),
        }
    }

    fn learn(&mut self, sender: Sender) {
        if sender.height >= self.sender.height {
            self.sender = sender;
        }
    }

    /// By place, the orders of `found` that were asked for.
    fn sort_out(&self, asked: &Asked, mut found: Vec<Sent>) -> Found {
        if found.is_empty() {
            return Found::new();
        }
        // In this order, look-ups among millions of references stay in the processor's cache.
        found.sort_unstable_by_key(|sent| (sent.reference, sent.record.height, sent.record.id));
        found.dedup();
        let wanted = self.wanted(asked);
        let places =
            |sent: Sent| wanted.places(sent.reference).dedup().map(move |at| (at, sent.into()));
        found.into_iter().flat_map(places).into_group_map()
    }

    fn take_earlier(
        &mut self,
        places: &[usize],
        found: Vec<(usize, Result<Seen>)>,
        coverage: Coverage,
    ) {
        self.coverage = coverage;
        let mut found = found.into_iter().into_group_map();
        for &place in places {
            match found.remove(&place).unwrap_or_default().into_iter().collect() {
                Ok(seen) => self.weigh(place, Evidence::after(Check::Earlier, seen)),
                Err(gap) if Error::is_pruned(&gap) => self.doubt(place, Doubt::Unlisted(gap)),
                Err(cause) => self.fail(place, cause),
            }
        }
    }

    fn take_findings(&mut self, asked: &Asked, Findings { found, absent, gap }: Findings) {
        absent.into_iter().for_each(|(place, absence)| self.marks[place].absent = Some(absence));
        let mut found = self.sort_out(asked, found);
        // That node may have left some out, and the chain drops an atomic bulk with a logged member.
        let is_whole = matches!(self.setup.goal, Goal::Whole) && asked.wait == Wait::Fate;
        if is_whole && found.len() < asked.places.len() {
            return asked.places.iter().for_each(|&place| self.check_after(place, Check::Fate));
        }
        for &place in &asked.places {
            let doubt = (asked.wait == Wait::Proof).then(|| self.doubt_of(place).clone());
            let seen = found.remove(&place).unwrap_or_default();
            self.weigh(place, Evidence::of_statement(seen, doubt, gap.clone()));
        }
    }

    /// The statement and the log have shown no outcome of the payment at `place`.
    pub(super) fn conclude(&mut self, place: usize, doubt: Option<Doubt>, gap: Option<Error>) {
        let through = self.absence(place, Coverage::Lives).map(|it| it.through());
        let is_below_floor = self.is_below_floor(place);
        // The proof must reach the state whose floor it is, or the payment could lie between the two.
        if is_below_floor && through >= Some(self.sender.height) {
            return match self.can_be_redated(place) {
                true => self.set(place, State::Waiting(Wait::LastUse)),
                false => self.refuse(place, Error::TooOld),
            };
        }
        match (doubt, gap.or_else(|| self.rare_gap(place).cloned())) {
            (Some(Doubt::Apart), _) if through.is_none() => self.fail(place, Error::NoStatement),
            (_, Some(gap)) if is_below_floor => self.refuse(place, gap),
            (None, _) => self.check_after(place, Check::Fate),
            // Another answer has brought a newer state meanwhile.
            (Some(Doubt::BelowFloor), _) if through.is_some() => {
                self.doubt(place, Doubt::BelowFloor)
            }
            (Some(Doubt::BelowFloor), _) => self.refuse(place, Error::NoStatement),
            (Some(Doubt::Unlisted(gap)), _) => self.fail(place, gap),
            (Some(Doubt::Unindexed(gap)), _) => self.refuse(place, gap),
            (Some(Doubt::Redated), _) => self.set(place, State::Waiting(Wait::Holder)),
            (Some(Doubt::Misspelt(right)), _) => {
                let given = self.payments[place].reference();
                self.refuse(place, Error::Misspelt { given, right });
            }
            (Some(Doubt::Apart), _) => self.refuse(place, Error::Repeats),
            (Some(Doubt::Lapsed { last_valid, .. }), _) if through >= Some(last_valid) => {
                self.refuse(place, Error::Expired { last_valid });
            }
            (Some(Doubt::Lapsed { was_sent: false, .. }), gap) => {
                self.fail(place, gap.unwrap_or(Error::NoStatement));
            }
            (Some(Doubt::Lapsed { last_valid, .. }), _) => {
                self.refuse(place, Error::NotYet { last_valid });
            }
            (Some(Doubt::Void), _) if through.is_some() => self.refuse(place, Error::Voided),
            (Some(Doubt::Void), _) => self.refuse(place, Error::NoStatement),
        }
    }

    /// `uses` has those of the payments' own references first.
    fn take_uses(&mut self, asked: &Asked, uses: &[[bool; 2]]) {
        let Asked { wait, places, others, height, at_ms } = asked;
        let (own, of_others) = uses.split_at(places.len());
        // The log shows a lasting order under another spelling, which may be only a claim.
        let is_taken = |place: usize, [is_taken, is_alike]: [bool; 2]| match self.payments[place]
            .details
            .created
        {
            Some(_) => is_taken || is_alike,
            None => is_taken && !is_alike,
        };
        let taken =
            others.iter().zip(of_others).filter(|(it, uses)| is_taken(it.1 as usize, **uses));
        let alike = taken.clone().filter(|(_, [_, is_alike])| *is_alike);
        let alike = Vec::from_iter(alike.map(|(it, _)| it.1 as usize));
        let taken = Vec::from_iter(taken.map(|(it, _)| it.1 as usize));
        for (&place, &[is_used, is_repeat]) in places.iter().zip(own) {
            // The chain itself answers a true repeat.
            match (wait, !is_repeat && (is_used || taken.binary_search(&place).is_ok())) {
                (Wait::LastUse, true) => self.set(place, State::Waiting(Wait::Holder)),
                (Wait::LastUse, false) => self.refuse(place, Error::TooOld),
                // Another spelling has its `created`, so it may well be paid, and only the statement can tell.
                _ if alike.binary_search(&place).is_ok() => {
                    self.doubt(place, Doubt::Unindexed(Error::NoStatement));
                }
                (_, true) => self.doubt(place, Doubt::Redated),
                (_, false) => {
                    self.marks[place].note_check(*height, *at_ms);
                    self.check_after(place, Check::Reuse);
                }
            }
        }
    }
}

type Found = std::collections::HashMap<usize, Vec<Seen>>;
