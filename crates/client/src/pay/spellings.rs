//! What a run does about the other spellings of its payments' names. To the chain each is a reference
//! of its own (journal/one-name-for-a-payment.md).

use std::pin::pin;

use itertools::Itertools;
use keyturn_chain::{Height, Reference};
use tokio::time::{Duration, Instant, timeout};

use super::tally::Tally;
use super::{Paid, Payment};
use crate::fate::{Inquiry, Proof, Sought};
use crate::log::Awaited;
use crate::past::Currency;
use crate::record::Sent;
use crate::{Dating, Error, Light, ReferenceText, Result};

/// If no block comes in this time beside two block times, the chain may have halted.
const HALT: Duration = Duration::from_secs(1);

/// Other spellings of payments' names that the log may have, each with its payment's place.
pub(super) struct Logged {
    /// Those that an earlier release can pay under at any moment.
    pub live: Vec<(Reference, u32)>,
    /// An order under one of those is found if it had its outcome by this time.
    pub asked: Instant,
    /// Those in quotes, which no release pays under from protocol version 6 on.
    pub quoted: Vec<(Reference, u32)>,
}

impl Logged {
    /// Those of `payments`, the last of which was `asked` for then.
    pub fn of(light: &Light, payments: &[Payment], asked: Instant) -> Self {
        let (mut live, mut quoted) = (Vec::new(), Vec::new());
        for (Payment { name, .. }, place) in payments.iter().zip(0..) {
            live.extend(name.live_spellings().into_iter().map(|it| (it, place)));
            quoted.extend(name.any_text().and_then(|it| light.quoted(it)).map(|it| (it, place)));
        }
        Self { live, asked, quoted }
    }
}

impl<'a> Tally<'a> {
    fn text(&self, place: usize) -> Option<&'a ReferenceText> {
        self.payments[place].name.text()
    }

    fn open_texts(&self) -> impl Iterator<Item = (usize, &'a ReferenceText)> {
        self.open_places().filter_map(|place| Some((place, self.text(place)?)))
    }

    /// Finds the open payments that were made under a former spelling. Sending one finds only its own
    /// reference.
    pub async fn look_up_former(&mut self, on_result: &mut impl FnMut(usize, &Paid)) -> Result<()> {
        if !self.state.as_ref().is_some_and(|state| state.has_logged()) {
            return Ok(());
        }
        self.ask_log_for(&self.former.clone(), Awaited::All, on_result).await?;
        self.look_up_namesakes(on_result).await
    }

    /// Finds the open payments whose texts name a transaction with a member id.
    pub async fn look_up_namesakes(
        &mut self,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        if !self.state.as_ref().is_some_and(|state| state.has_logged()) {
            return Ok(());
        }
        self.meet_namesakes(self.namesakes(), Awaited::All, on_result).await
    }

    fn namesakes(&self) -> Vec<(Reference, u32)> {
        self.open_texts()
            .filter_map(|(place, text)| Some((text.namesake()?, place as u32)))
            .collect()
    }

    async fn meet_namesakes(
        &mut self,
        mut namesakes: Vec<(Reference, u32)>,
        awaited: Awaited,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        namesakes.retain(|it| self.is_open(it.1 as usize));
        let found = self.logged(namesakes.iter().map(|it| it.0).collect(), awaited).await?;
        let found = found.into_iter().into_group_map_by(|it| it.reference);
        for (reference, place) in namesakes {
            let (Some([sent, ..]), place) =
                (found.get(&reference).map(|it| &it[..]), place as usize)
            else {
                continue;
            };
            let guess = self.payments[place].order(self.sender, Height::GENESIS);
            let paid = match self.light.is_transaction(sent, Some(guess)).await {
                Ok(false) => continue,
                Ok(true) => self.judge(place, sent, None),
                Err(error) => Paid::Refused(error),
            };
            // An earlier release may have paid both, and this payment's own outcome comes first.
            let own = vec![self.payments[place].reference()];
            let own = self.logged(own, Awaited::All).await?;
            self.judge_all(own, on_result).await?;
            if self.is_open(place) {
                self.under_former.insert(place);
                self.note(place, paid, on_result);
            }
        }
        Ok(())
    }

    /// As [`Self::look_up_former`], for a teller, whose state of the account may be old. The account's
    /// index spares the request, and all bulks share the reads that keep that up to date.
    pub async fn look_up_spellings(
        &mut self,
        Logged { live, asked, quoted }: &Logged,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let mut sought = [live.as_slice(), quoted].concat();
        sought.retain(|&(_, place)| self.may_be_logged(place));
        let mut namesakes = self.namesakes();
        let is_any = !sought.is_empty() || !namesakes.is_empty();
        let Some(state) = self.state.as_ref().filter(|_| is_any) else { return Ok(()) };
        let currency = match self.light.end_of_quoted_orders() {
            Some(end) if live.is_empty() && namesakes.is_empty() => Currency::Through(end),
            Some(_) => Currency::At(*asked),
            None => Currency::present(),
        };
        let references = Vec::from_iter(sought.iter().chain(&namesakes).map(|it| it.0));
        let index = self.light.index_of(state);
        // A halted node denies nothing, but still proves the outcome of a repeat.
        let places = sought.iter().chain(&namesakes).map(|it| it.1 as usize).sorted().dedup();
        let own = Vec::from_iter(places.map(|place| self.payments[place].reference()));
        let (light, height) = (self.light, self.light.height());
        let mut read = pin!(index.lasting_among(&references, currency));
        let mut used = timeout(HALT + 2 * light.block_time(), &mut read).await.ok();
        if used.as_ref().map_or(light.height() == height, Result::is_err) {
            let repeats = tokio::select! {
                Ok(repeats) = self.logged(own, Awaited::Half) => repeats,
                late = &mut read, if used.is_none() => {
                    used = Some(late);
                    Vec::new()
                }
                else => Vec::new(),
            };
            self.judge_all(repeats, on_result).await?;
            if !sought.iter().chain(&namesakes).any(|it| self.is_open(it.1 as usize)) {
                return Ok(());
            }
        }
        let used = match used {
            Some(used) => used,
            None => read.await,
        };
        let awaited = match used {
            Ok(Some(used)) => {
                sought.retain(|it| used.contains(&it.0));
                namesakes.retain(|it| used.contains(&it.0));
                Awaited::All
            }
            Ok(None) if self.lacks_all(&references, currency).await => return Ok(()),
            Ok(None) | Err(_) => Awaited::Half,
        };
        self.ask_log_for(&sought, awaited, on_result).await?;
        self.meet_namesakes(namesakes, awaited, on_result).await
    }

    /// Whether the state at hand, or an index that another process keeps, shows `references` unused.
    async fn lacks_all(&self, references: &[Reference], currency: Currency) -> bool {
        let (Some(state), Currency::Through(end)) = (&self.state, currency) else { return false };
        let stored = self.light.unused_up_to(self.sender, references).await;
        let last = state.account.posting.entries_hash;
        stored.is_some_and(|it| it.through >= end)
            || (state.height >= end
                && (!state.has_logged() || stored.is_some_and(|it| it.hash == last)))
    }

    fn may_be_logged(&self, place: u32) -> bool {
        self.is_open(place as usize) && self.created(place as usize).is_none()
    }

    async fn ask_log_for(
        &mut self,
        spellings: &[(Reference, u32)],
        awaited: Awaited,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let others = spellings.iter().filter(|it| self.may_be_logged(it.1)).map(|it| it.0);
        let mut found = self.logged(others.collect(), awaited).await?;
        found.retain(|it| !it.is_claim(self.sender));
        // Another payment under a former spelling must not hide this one's own outcome.
        let places = found.iter().flat_map(|sent| self.wanted.places(sent.reference));
        let own = places.map(|place| self.payments[place].reference()).collect();
        found.extend(self.logged(own, Awaited::All).await?);
        self.judge_all(found, on_result).await
    }

    async fn logged(&self, references: Vec<Reference>, awaited: Awaited) -> Result<Vec<Sent>> {
        let mut found = Vec::new();
        let keep = |it: keyturn_chain::LogProof| found.push(Sent::logged(&it.entry));
        self.light.log_entries_from(awaited, self.sender, &references, keep).await?;
        Ok(found)
    }

    /// Ends the open payments at `places`, whose references transactions have claimed. A claim is
    /// rejected whatever becomes of its transaction, so only the latter's outcome is an answer.
    pub async fn follow_claims(
        &mut self,
        mut places: Vec<usize>,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        places.retain(|&place| self.is_open(place));
        let behind = |place| Some((place, self.text(place)?.transaction()?.reference()));
        let claimed = Vec::from_iter(places.into_iter().filter_map(behind));
        let found = self.logged(claimed.iter().map(|it| it.1).collect(), Awaited::All).await?;
        let found = found.into_iter().into_group_map_by(|it| it.reference);
        for (place, reference) in claimed {
            let paid = found.get(&reference).map(|sent| self.judge(place, &sent[0], None));
            self.under_former.insert(place);
            self.note(place, paid.unwrap_or(Paid::Refused(Error::Claimed)), on_result);
        }
        Ok(())
    }

    /// Whether `sent` is the claim of a transaction that the text of the payment at `place` names.
    pub fn is_claimed_by(&self, place: usize, sent: &Sent) -> bool {
        sent.is_claim(self.sender)
            && self.text(place).is_some_and(|it| it.is_special() && it.transaction().is_some())
    }

    /// Ends each open payment whose text may make no new one. It is looked up first, since refusing one
    /// that is paid would have its caller mend the text, and perhaps pay again.
    pub async fn refuse_misspelt(
        &mut self,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let right =
            self.open_texts().filter_map(|(place, text)| Some((place, text.right_spelling()?)));
        let misspelt = Vec::from_iter(right);
        if misspelt.is_empty() {
            return Ok(());
        }
        let is_misspelt = |place| misspelt.binary_search_by_key(&place, |it| it.0).is_ok();
        let references = self.wanted.references();
        let references =
            Vec::from_iter(references.filter(|&it| self.wanted.places(it).any(is_misspelt)));
        // First, so that the mark is not above the state.
        let unused = self.light.unused_up_to(self.sender, &references).await;
        self.learn_state().await?;
        if let Some(state) = &self.state {
            let sought = misspelt.iter().map(|&(place, _)| Sought {
                place,
                reference: self.payments[place].reference(),
                dating: Dating::of(self.created(place)),
            });
            let inquiry = Inquiry::new(self.light, state, &self.wanted, sought.collect());
            let findings = inquiry.starting(Height::GENESIS, unused).run(Proof::AtAnyCost).await?;
            self.judge_all(findings.found, on_result).await?;
        }
        for (place, right) in misspelt {
            if self.is_open(place) {
                let given = self.payments[place].reference();
                self.note(place, Paid::Refused(Error::Misspelt { given, right }), on_result);
            }
        }
        Ok(())
    }
}
