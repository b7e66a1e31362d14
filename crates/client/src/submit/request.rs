//! One request to one node, and the checking of its receipts.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use itertools::Itertools;
use keyturn_api::{ApiError, ErrorCode, JointProgress, JointReceipts, LogProofs, Receipts};
use keyturn_chain::{AccountId, Contents, Header, Height, Order, Receipt, Transfer};
use tokio::time::Instant;

use super::Driver;
use super::answer::{Answer, Submitted};
use crate::failover::{Failure, RequestId, TicketId};
use crate::{Error, Node, Result};

/// How long a receipt waits for the commit stream's certificate before that is asked for.
const CERTIFICATE_GRACE: Duration = Duration::from_millis(100);

pub(super) struct Request {
    driver: Arc<Driver>,
    id: RequestId,
    node: usize,
    tickets: Vec<(TicketId, Arc<Submitted>)>,
    /// The place of each transfer's first payment. A node's results count payments.
    starts: Vec<usize>,
    left: Instant,
    /// The newest verified height at that time.
    height: Height,
}

impl Request {
    pub fn new(
        driver: Arc<Driver>,
        id: RequestId,
        node: usize,
        tickets: Vec<(TicketId, Arc<Submitted>)>,
    ) -> Self {
        let counts = tickets.iter().map(|(_, submitted)| submitted.transfer.order.member_count());
        let starts = counts.scan(0, |next, count| Some(std::mem::replace(next, *next + count)));
        let (left, height) = (Instant::now(), driver.light.height());
        Self { driver, id, node, starts: starts.collect(), tickets, left, height }
    }

    pub async fn run(self) {
        let failure = self.exchange().await.err().map(|error| self.fail(&error));
        self.driver.report(|failover, now| failover.ended(now, self.id, failure));
    }

    fn node(&self) -> &Node {
        &self.driver.light.pool().nodes[self.node]
    }

    async fn exchange(&self) -> Result<()> {
        let transfers: Vec<_> = self.tickets.iter().map(|(_, sent)| &sent.transfer).collect();
        let mut frames = self.node().submit_for_joint_proofs(&transfers).await?;
        self.driver.report(|failover, now| failover.admitted(now, self.id));
        let mut may_ask_again = true;
        while let Some(progress) = frames.next().await? {
            // A closed network proves a repeat only to its sender.
            if let JointProgress::Failed(errors) = &progress
                && let senders @ [_, ..] = &self.senders_not_permitted(errors)[..]
                && std::mem::take(&mut may_ask_again)
                && frames.renews_tokens(senders).await?
            {
                frames = self.node().submit_for_joint_proofs(&transfers).await?;
                continue;
            }
            match progress {
                JointProgress::Joint(receipts) => {
                    self.confirm(&receipts.header, &receipts.listings).await?;
                    self.deliver(self.check_jointly(*receipts)?)?;
                }
                JointProgress::Committed(receipts) => {
                    self.confirm(&receipts.header, &receipts.inclusions).await?;
                    self.deliver(self.check_each(*receipts)?)?;
                }
                JointProgress::Logged(proofs) => {
                    self.confirm(&proofs.header, &proofs.inclusions).await?;
                    self.deliver_logged(*proofs)?;
                }
                JointProgress::Failed(errors) => self.take_back(&errors)?,
            }
        }
        Ok(())
    }

    fn senders_not_permitted(&self, errors: &[(u32, ApiError)]) -> Vec<AccountId> {
        let untold = errors.iter().filter(|(_, error)| error.code == ErrorCode::NotPermitted);
        let sender =
            |(place, _): &(u32, _)| Some(self.payment(*place).ok()?.1.transfer.order.sender);
        untold.filter_map(sender).unique().collect()
    }

    /// The transfer of the payment at `place`, and which of its members that is.
    fn payment(&self, place: u32) -> Result<(TicketId, &Submitted, usize)> {
        let index = self.starts.partition_point(|&start| start <= place as usize) - 1;
        let ((ticket, submitted), member) =
            (&self.tickets[index], place as usize - self.starts[index]);
        if member >= submitted.transfer.order.member_count() {
            return Err(self.node().bad_answer("a result for no transfer"));
        }
        Ok((*ticket, submitted, member))
    }

    /// Checks that `header` is committed, and notes how long its `results` have taken.
    async fn confirm<T>(&self, header: &Header, results: &[(u32, T)]) -> Result<()> {
        let came = Instant::now();
        self.driver.light.pool().note_alive(self.node);
        let has_stream = self.driver.certificate_streams.load(Relaxed) > 0;
        let grace = if has_stream { CERTIFICATE_GRACE } else { Duration::ZERO };
        self.driver.light.confirm(self.node(), header, grace).await.map_err(|error| {
            // Other nodes gave these errors, so they do not say that this one is down.
            match error.api_code().is_some() || error.is_transient() {
                true => self.node().lacks(ErrorCode::Undecided, "no node proves its block"),
                false => error,
            }
        })?;
        let (confirming, mut stages) = (came.elapsed(), self.driver.stages.lock());
        for (_, submitted, _) in results.iter().map_while(|it| self.payment(it.0).ok()) {
            let Some(at) = submitted.at.lock().take() else { continue };
            let payments = submitted.transfer.order.member_count() as u32;
            stages.sending += payments * (self.left - at);
            stages.network += payments * (came - self.left);
            stages.certificate += payments * confirming;
        }
        Ok(())
    }

    /// The payments of `results`, as a block with `contents` would list them.
    fn listed<T>(&self, results: &[(u32, T)], contents: &Contents) -> Result<Vec<Transfer>> {
        // Each result takes a hundred times its bytes once it is a receipt.
        let members = |(_, sent): &(_, Arc<Submitted>)| sent.transfer.order.member_count();
        if results.len() > self.tickets.iter().map(members).sum() {
            return Err(self.node().bad_answer("more results than payments"));
        }
        let listed = |&(place, _): &(u32, T)| {
            let (_, Submitted { transfer, .. }, member) = self.payment(place)?;
            Ok(match contents.witnesses {
                Some(_) => Transfer::bare(transfer.order.member(member)),
                None => transfer.clone(),
            })
        };
        results.iter().map(listed).collect()
    }

    fn check_jointly(&self, receipts: JointReceipts) -> Result<Vec<(u32, Receipt)>> {
        let listed = self.listed(&receipts.listings, &receipts.contents)?;
        receipts.check(listed).map_err(|rejection| self.node().bad_answer(rejection))
    }

    fn check_each(&self, receipts: Receipts) -> Result<Vec<(u32, Receipt)>> {
        let Receipts { header, contents, inclusions } = receipts;
        let listed = self.listed(&inclusions, &contents)?;
        let checked = inclusions.into_iter().zip(listed).map(|((place, inclusion), own)| {
            let receipt = inclusion.receipt(&own, &header, &contents);
            receipt.check_inclusion().map_err(|rejection| self.node().bad_answer(rejection))?;
            Ok((place, receipt))
        });
        checked.collect()
    }

    /// Answers payments with verified receipts of one block.
    fn deliver(&self, receipts: Vec<(u32, Receipt)>) -> Result<()> {
        let Some(height) = receipts.first().map(|(_, it)| it.header.height) else { return Ok(()) };
        self.answer(height, receipts, |own, receipt| {
            let held = &receipt.transfer.order;
            if (own.sender, own.reference) != (held.sender, held.reference) {
                return Err(self.node().bad_answer("a receipt is of another reference"));
            }
            let has_lapsed = height + self.driver.light.genesis().window_blocks < self.height;
            if has_lapsed && own.details.created != held.details.created {
                return Err(self.node().bad_answer("its receipt no longer holds the reference"));
            }
            let answer =
                if own.is_same_payment(held) { Answer::Committed } else { Answer::Conflict };
            Ok(answer(receipt.into()))
        })
    }

    /// Answers repeats with entries of the log, whose header is verified.
    fn deliver_logged(&self, LogProofs { header, sender, inclusions }: LogProofs) -> Result<()> {
        // The entries are old, so they do not show that the node keeps up with the newest block.
        let oldest =
            inclusions.iter().map(|(_, it)| it.entry.height).fold(header.height, Height::min);
        self.answer(oldest, inclusions, |own, inclusion| {
            let proof = inclusion.proof(&sender);
            proof.check(&header).map_err(|rejection| self.node().bad_answer(rejection))?;
            match proof.fate_of(own) {
                Some(_) => Ok(Answer::Logged(proof.into())),
                None => Err(self.node().bad_answer("an entry is of another reference")),
            }
        })
    }

    /// Gives each payment the answer that `check` makes of its result, which is from `height`.
    fn answer<T>(
        &self,
        height: Height,
        results: Vec<(u32, T)>,
        check: impl Fn(&Order, T) -> Result<Answer>,
    ) -> Result<()> {
        let mut finished = Vec::new();
        let delivered = results.into_iter().try_for_each(|(place, result)| {
            let (ticket, submitted, member) = self.payment(place)?;
            let answer = check(&submitted.transfer.order.member(member), result)?;
            let is_last = submitted.finish(member, Some(answer));
            finished.extend(is_last.then_some(ticket));
            Ok(())
        });
        self.driver.report(|failover, now| failover.receipts(now, self.id, height, &finished));
        delivered
    }

    fn take_back(&self, errors: &[(u32, ApiError)]) -> Result<()> {
        for alike in errors.chunk_by(|(_, one), (_, next)| one == next) {
            let code = alike[0].1.code;
            let error =
                Error::Api { node: self.node().url().to_owned(), error: alike[0].1.clone() };
            let payments: Vec<_> = alike.iter().map(|it| self.payment(it.0)).try_collect()?;
            let (mut returned, mut partly_taken) = (Vec::new(), Vec::new());
            for members in payments.chunk_by(|one, next| one.0 == next.0) {
                let (ticket, submitted, _) = members[0];
                submitted.note_error(&error, members.iter().map(|it| it.2).collect());
                // One signature covers a bulk, so a node that has taken any member can commit all.
                let is_part = members.len() < submitted.transfer.order.member_count();
                match code {
                    ErrorCode::Busy if is_part => partly_taken.push(ticket),
                    _ => returned.push(ticket),
                }
            }
            self.driver.note_failure(self.node, &error);
            for (tickets, code) in [(returned, code), (partly_taken, ErrorCode::Undecided)] {
                if !tickets.is_empty() {
                    self.driver.report(|it, now| it.returned(now, self.id, &tickets, code));
                }
            }
        }
        Ok(())
    }

    fn fail(&self, error: &Error) -> Failure {
        for (ticket, submitted) in &self.tickets {
            submitted.note_error(error, Vec::new());
            if error.is_conflict() {
                submitted.refuse();
                self.driver.failover.lock().close(*ticket);
            }
        }
        self.driver.note_failure(self.node, error)
    }
}
