//! The sockets, keys and clock around a [`Run`].

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keyturn_api::ErrorCode;
use keyturn_chain::{Checkpoint, Height, Order, Transfer};
use keyturn_crypto::ProtocolVersion;
use tokio::sync::{Mutex as Turn, OnceCell};
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, timeout, timeout_at};

use super::asking::{Asking, PATIENCE};
use super::flow::Flow;
use super::packing::Packing;
use super::run::{Asked, Attempt, Ending, Goal, Member, Reply, Run, Setup, Signing, View};
use crate::light::off_thread;
use crate::log::Sender;
use crate::record::Sent;
use crate::{Answer, Client, Error, Light, Paid, Payer, Payment, Pending, Record, Result, Wallet};

/// The most payments that wait for receipts at one time.
const IN_FLIGHT: usize = 16_384;

/// What signs for an account.
#[derive(Debug)]
pub(super) struct Keys {
    /// Held while the keys are read again.
    payer: Turn<Option<Payer>>,
    wallet: Option<Wallet>,
}

/// What a run sends through.
pub(super) struct Outlet<'a> {
    pub client: &'a Client,
    pub keys: &'a Keys,
    /// The transfers of [`Goal::Submit`].
    pub given: Vec<Transfer>,
}

/// The keys that have signed an attempt, and whether others have replaced them since.
type Signer = Option<Arc<(Payer, OnceCell<Result<bool>>)>>;

enum Event {
    Answered(Asked, Box<Result<Reply>>),
    Signed(Attempt, Result<(Vec<Transfer>, Signer)>),
}

impl Keys {
    pub fn new(payer: Option<Payer>, wallet: Option<Wallet>) -> Self {
        Self { payer: Turn::new(payer), wallet }
    }

    /// Reads the keys again, unless that has just been done, and says whether they differ from `used`.
    async fn renew(&self, light: &Light, used: &Payer) -> Result<bool> {
        let (mut payer, used) = (self.payer.lock().await, used.signatories());
        let payer = payer.as_mut().expect("it has signed");
        if let Some(wallet) = self.wallet.as_ref().filter(|_| payer.signatories() == used) {
            *payer = wallet.payer(light).await?;
        }
        Ok(payer.signatories() != used)
    }

    /// With other keys once the present ones fail.
    async fn sign(&self, light: &Light, orders: Vec<Order>) -> Result<(Vec<Transfer>, Signer)> {
        loop {
            let payer = self.payer.lock().await.clone();
            let payer = payer.ok_or_else(|| Error::MissingKey("this teller has no keys".into()))?;
            match payer.sign(light.network(), orders.clone()).await {
                Err(Error::Unsigned(_)) if self.renew(light, &payer).await? => {}
                signed => return Ok((signed?, Some(Arc::new((payer, OnceCell::new()))))),
            }
        }
    }
}

impl Light {
    /// For a run that begins now, after the verified height `began`.
    pub(super) fn setup(&self, goal: Goal, slot: u64, began: Height) -> Setup {
        let (window, first_version) = (self.genesis().window_blocks, self.genesis().version);
        let has_old_clients = self.end_of_orders_before(ProtocolVersion::V7).is_none();
        Setup { goal, window, first_version, has_old_clients, slot, began }
    }

    /// Has this machine remember the `results` of a run: the height of its newest receipt, and what a dated
    /// account has paid. If that fails, the next run reads it.
    pub(super) async fn keep_results(&self, sender: &Sender, results: &[Paid]) {
        if sender.floor().is_some() && results.iter().any(|it| matches!(it, Paid::Now(_))) {
            drop(timeout(PATIENCE, Box::pin(self.used_names(sender.id()).keep())).await);
        }
        let acknowledged = results.iter().filter_map(|paid| match paid {
            Paid::Now(record) | Paid::Before(record) => record.proved_height(),
            _ => None,
        });
        acknowledged.max().inspect(|&height| self.note_acknowledged(height));
    }

    fn view(&self) -> View {
        let (height, time_ms) = self.newest().map(|it| (it.height, it.time_ms)).unwrap_or_default();
        let (block_ms, version) = (self.block_time().as_millis() as u64, self.version());
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        View { height, time_ms, block_ms, version, now_ms }
    }
}

impl Asking<'_> {
    /// Answers the questions of a run that sends nothing.
    pub async fn look_up(&self, run: &mut Run<'_>) -> Result<()> {
        while let Some((asked, question)) = run.next_question(&self.light.view()) {
            run.answer(asked, Box::pin(self.answer(question)).await);
        }
        run.is_over().map(|is_over| assert!(is_over, "it has nothing left to ask"))
    }
}

impl Outlet<'_> {
    /// Does what `run` asks for until that is over. `on_block` gets the height of each receipt.
    pub async fn drive(
        &self,
        (run, asking): (&mut Run<'_>, &Asking<'_>),
        mut on_result: impl FnMut(usize, &Paid),
        mut on_block: impl FnMut(Height),
    ) -> Result<()> {
        let (light, said_before) = (self.client.light(), self.client.said_blocks());
        let mut events = FuturesUnordered::<BoxFuture<'_, Event>>::new();
        let (mut members, mut flow) = (FuturesUnordered::new(), Flow::new(self.client.copied()));
        let mut is_signing = false;
        loop {
            let view = light.view();
            if !is_signing
                && flow.has_room()
                && members.len() + Order::MAX_MEMBERS <= IN_FLIGHT
                && let Some(attempt) = run.next_attempt(&view)
            {
                is_signing = true;
                events.push(self.sign(attempt, asking).boxed());
            }
            while let Some((asked, question)) = run.next_question(&view) {
                events.push(
                    asking.answer(question).map(|it| Event::Answered(asked, it.into())).boxed(),
                );
            }
            for place in run.take_ended() {
                on_result(place, run.result(place).expect("it has ended"));
            }
            if run.is_over()? {
                return Ok(());
            }
            tokio::select! {
                Some(event) = events.next() => match event {
                    Event::Answered(asked, reply) => run.answer(asked, *reply),
                    Event::Signed(attempt, signed) => {
                        is_signing = false;
                        let (transfers, signer) = signed?;
                        let give_up = attempt.give_up_ms.and_then(instant_at);
                        let mut sent = attempt.members.into_iter();
                        for transfer in transfers {
                            let bytes = flow.open(&transfer);
                            for (pending, member) in self.client.submit_bulk(transfer, None).into_iter().zip(&mut sent) {
                                let ending = self.ending(pending, signer.clone(), give_up, &said_before);
                                members.push(ending.map(move |ending| (member, bytes, ending)));
                            }
                        }
                    }
                },
                Some(first) = members.next() => {
                    // Those that end together are then signed again together.
                    let (mut next, copied): (Option<(Member, _, _)>, _) = (Some(first), self.client.copied());
                    while let Some((member, bytes, ended)) = next {
                        let (ending, began_after): (Ending, Option<Height>) = ended?;
                        flow.close(bytes, copied);
                        began_after.into_iter().for_each(|height| run.began_after(height));
                        if let Ending::Committed(record) = &ending {
                            on_block(record.height);
                        }
                        run.end_attempt(member, ending);
                        next = unconstrained(members.next()).now_or_never().flatten();
                    }
                }
                else => unreachable!("a run that is not over waits for something"),
            }
        }
    }

    async fn sign(&self, attempt: Attempt, asking: &Asking<'_>) -> Event {
        let (light, sender) = (self.client.light(), asking.sender.id());
        let payments = || attempt.members.iter().map(|it| it.payment(sender, asking.payments));
        let signed = async {
            let orders = match attempt.signing {
                Signing::Given(number) => {
                    return Ok((vec![self.given[number].clone()], None));
                }
                Signing::Atomic { last_valid } => Vec::from_iter(Payment::atomic_order(
                    &Vec::from_iter(payments()),
                    sender,
                    last_valid,
                )),
                Signing::Bulks { last_valid } => {
                    let (network, version) = (light.network(), light.version());
                    let packing = Packing { network, version, sender, last_valid };
                    let payments = Vec::from_iter(payments());
                    match payments.iter().any(|it| it.letter.is_some()) {
                        true => off_thread(move || packing.orders(&payments)).await?,
                        false => packing.orders(&payments)?,
                    }
                }
            };
            self.keys.sign(light, orders).await
        };
        let signed = signed.await;
        Event::Signed(attempt, signed)
    }

    /// How one member ends, and the height of its receipt if that block is among those `said_before`.
    async fn ending(
        &self,
        mut pending: Pending,
        signer: Signer,
        give_up: Option<Instant>,
        said_before: &[Checkpoint],
    ) -> Result<(Ending, Option<Height>)> {
        let answer = match give_up {
            Some(time) => timeout_at(time, pending.answer()).await.ok(),
            None => Some(pending.answer().await),
        };
        let ending = match answer {
            None => Ending::Lapsed,
            Some(Answer::Committed(receipt)) => {
                let header = &receipt.header;
                let is_old = said_before
                    .iter()
                    .any(|it| it.height == header.height && it.hash == header.hash());
                return Ok((
                    Ending::Committed(Record::of(&receipt)),
                    is_old.then_some(header.height),
                ));
            }
            Some(Answer::Conflict(receipt)) => {
                Ending::Rival(Record::of(&receipt), receipt.transfer.order.into())
            }
            Some(Answer::Logged(proof)) => Ending::Logged(Sent::logged(&proof.entry)),
            Some(Answer::Refused(cause)) => {
                let doubted =
                    signer.as_deref().filter(|_| cause.api_code() == Some(ErrorCode::Forged));
                let renewed = doubted.map(|(payer, is_replaced)| {
                    Box::pin(
                        is_replaced.get_or_init(|| self.keys.renew(self.client.light(), payer)),
                    )
                });
                match OptionFuture::from(renewed).await.cloned().transpose()? {
                    Some(true) => Ending::Lapsed,
                    _ => Ending::Refused(cause),
                }
            }
        };
        Ok((ending, None))
    }
}

fn instant_at(time_ms: u64) -> Option<Instant> {
    let left = Duration::from_millis(time_ms).saturating_sub(UNIX_EPOCH.elapsed().ok()?);
    Instant::now().checked_add(left)
}
