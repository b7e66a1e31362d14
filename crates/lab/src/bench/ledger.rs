//! `bench ledger`: what a payment costs a validator, from the bytes of its batch to the state root.

use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use keyturn::failure::Result;
use keyturn::output::{Report, progress};
use keyturn::test_accounts::TestAccounts;
use keyturn_chain::control::BlockSettings;
use keyturn_chain::{
    AccountId, AccountKind, Action, Amount, Details, Founder, Genesis, Header, History, Order,
    Payment, Reference, Round, ValidatorId, Weight, decode, encode,
};
use keyturn_crypto::{Hash, ProtocolVersion, Suite};
use keyturn_ledger::{Batch, Bundle, PreVerified, Restore, State, allocation};
use rand::prelude::*;
use rand_distr::Zipf;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

const LANES: usize = 150;
const BALANCE: Amount = Amount(1_000_000_000);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(1..))]
    accounts: u32,
    /// The suite of every account.
    #[arg(long, default_value = "classical")]
    suite: Suite,
    /// Open the accounts as dated ones, which is not timed.
    #[arg(long)]
    dated: bool,
    /// Payments under one signature.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    bulk: u16,
    #[arg(long, default_value_t = ProtocolVersion::usual().0)]
    protocol_version: u16,
    /// Payments a block.
    #[arg(long, default_value_t = 15_000, value_parser = clap::value_parser!(u32).range(1..=262_144))]
    transfers: u32,
    /// From block 1,200 on, as many references are released as are taken.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..))]
    blocks: u32,
    /// Transfers with a bad signature in each block, all in one lane.
    #[arg(long, default_value_t = 0)]
    forged: usize,
    /// The percentage of each block that this node has admitted before, which is not timed.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    admitted: u8,
    /// Threads for the timed steps. Making keys and signing use every core.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// Count the processor time of all threads in place of the elapsed time, as a busy machine needs.
    #[arg(long)]
    processor_time: bool,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Microseconds a payment are medians over the blocks.
#[derive(Debug, Serialize)]
struct Figures {
    /// To decode and hash the batches.
    receive_us: f64,
    pre_verify_us: f64,
    /// The batches arrive before the last block is applied, and pass the gate again after it.
    gate_again_us: f64,
    /// All that is left between that and the header.
    execute_us: f64,
    /// To make the body, once the vote is on its way.
    list_us: f64,
    /// To index the block's references, while it is voted on.
    expect_us: f64,
    /// To encode the batches and the body for the disk.
    encode_us: f64,
    /// To change the state, and free the block's memory.
    apply_us: f64,
    /// In place of pre-verifying and execution, for a node that catches up.
    replay_us: f64,
    transfers_per_s: f64,
    body_bytes_a_payment: usize,
    slowest_apply_ms: f64,
    /// The whole process, before the snapshot. Only Linux tells.
    rss_mb: Option<u64>,
    snapshot_mb: u64,
    freeze_ms: f64,
    chunks_ms: f64,
    restore_ms: f64,
}

struct Bench {
    args: Args,
    accounts: TestAccounts,
    ids: Vec<AccountId>,
    genesis: Genesis,
    pool: rayon::ThreadPool,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        progress(format_args!("making {} accounts", self.accounts));
        keyturn_accelerator::install();
        let accounts = TestAccounts::new([0; 32], self.accounts.into());
        let funder = TestAccounts::new([0; 32], 1);
        let (genesis, state, ids) = first_state(
            if self.dated { &funder } else { &accounts },
            self.suite,
            ProtocolVersion(self.protocol_version),
        )?;
        let pool = rayon::ThreadPoolBuilder::new().thread_name(|_| "timed".to_owned());
        let pool = pool.num_threads(self.threads.into()).build()?;
        let figures = Bench { args: self, accounts, ids, genesis, pool }.measure(state)?;
        super::table(&figures)
    }
}

fn first_state(
    accounts: &TestAccounts,
    suite: Suite,
    version: ProtocolVersion,
) -> Result<(Genesis, State, Vec<AccountId>)> {
    // In one allocation, which leaves no trace in the process's memory once it is freed.
    let encoded = |index| encode(&accounts.signer_of_suite(index, suite).keys());
    let width = encoded(0).len();
    let mut keys = vec![0; width * accounts.count as usize];
    let each = keys.par_chunks_mut(width).enumerate();
    each.for_each(|(index, bytes)| bytes.copy_from_slice(&encoded(index as u64)));
    let balance = Amount(u64::MAX / accounts.count);
    let funded = || keys.chunks(width).map(|one| (decode(one).expect("it was encoded"), balance));
    let founder = Founder::sign("bench", "bench".to_owned(), Weight(1), &accounts.signer(0));
    let genesis = Genesis::new("bench".to_owned(), 0, vec![founder], allocation(funded())?);
    let max_block_bytes = *BlockSettings::MAX_BLOCK_BYTES.end();
    // The slowest pace gives a block the most room in the log.
    let block_ms = *BlockSettings::BLOCK_MS.end();
    let genesis = Genesis { version, block_ms, max_block_bytes, ..genesis };
    genesis.check()?;
    let state = State::genesis(&genesis, funded())?;
    Ok((genesis, state, funded().map(|(keys, _)| AccountId::of(&keys)).collect()))
}

impl Bench {
    /// Has the one account of genesis open all the others.
    fn open_dated(&mut self, state: &mut State, history: &mut History) -> Result<()> {
        let (funder, kind) = (self.ids.remove(0), AccountKind::Dated);
        let (network, signer) =
            (self.genesis.hash(), self.accounts.signer_of_suite(0, self.args.suite));
        for numbers in Vec::from_iter(0..self.accounts.count).chunks(state.capacity().openings) {
            let open = state.height().next();
            let opening = |&number: &u64| {
                let keys = self.accounts.signer_of_suite(number, self.args.suite).keys().into();
                let action = Action::Open { keys, amount: BALANCE, kind, asset: None };
                Order::new(funder, Reference(u128::from(number).to_le_bytes()), open, action)
                    .sign(&network, &signer)
            };
            let transfers: Vec<_> = numbers.par_iter().map(opening).collect();
            self.ids.extend(transfers.iter().map(|it| it.order.effect().1));
            let batch =
                Batch::new(ValidatorId(0), open, Bundle { controls: Vec::new(), transfers });
            let batches = state.pre_verify(&[Arc::new(batch)]);
            let block = state.execute_trusting(Round(0), 0, Hash::default(), &batches);
            if block.body.postings.len() != numbers.len() + 1 {
                bail!("the chain has not opened all dated accounts");
            }
            history.push(block.header(history.cursor()).hash());
            state.apply(block);
        }
        Ok(())
    }

    fn measure(&mut self, mut state: State) -> Result<Figures> {
        progress(format_args!("running {} blocks", self.args.blocks));
        let mut history = History::new(self.genesis.epochs(), self.genesis.hash());
        if self.args.dated {
            self.open_dated(&mut state, &mut history)?;
        }
        let mut rng = StdRng::seed_from_u64(self.args.seed);
        let (mut steps, mut tip, mut body_bytes) = ([const { Vec::new() }; 9], None, 0);
        let mut uncommitted = None;
        for _ in 0..self.args.blocks {
            let sent = self.batches(&state, &mut rng)?;
            let received = |bytes: &Vec<u8>| Batch::decode_first(&mut &bytes[..]).map(Arc::new);
            let (batches, receive) =
                self.time(|| sent.iter().map(received).collect::<Result<Vec<_>, _>>());
            let batches = batches?;
            let (mut pre_verified, pre_verify) = self.time(|| state.pre_verify(&batches));
            let ((), apply) = self.time(|| uncommitted.take().map_or((), |it| state.apply(it)));
            let ((), gate_again) = self.time(|| {
                pre_verified.iter_mut().for_each(PreVerified::reopen);
                state.pre_verify_next(&mut pre_verified, Duration::MAX);
            });
            // Every reference here is new. `bench references` times the index.
            for batch in &mut pre_verified {
                let Some(query) = batch.query(&state) else { continue };
                let unused = vec![None; query.keys().len()];
                batch.take_answer(query.answer(state.height(), unused)?);
            }
            let (block, execute) =
                self.time(|| state.execute_for_header(Round(0), 0, Hash::default(), &pre_verified));
            let (block, list) = self.time(|| block.finish());
            if self.args.forged == 0 && block.body.transfers.len() != self.args.transfers as usize {
                bail!("a block dropped payments: bulks need protocol version 3");
            }
            let header = block.header(history.cursor());
            let encoding;
            (body_bytes, encoding) = self.time(|| {
                batches.iter().for_each(|batch| drop(std::hint::black_box(encode(batch))));
                encode(&block.body).len()
            });
            let (replayed, replay) = self.time(|| state.replay(&header, block.body.clone()));
            replayed?;
            let ((), expect) = self.time(|| state.expect(&block.expected()));
            uncommitted = Some(block);
            let ((), free) = self.time(|| drop((batches, pre_verified)));
            let times = [
                receive,
                pre_verify,
                gate_again,
                execute,
                list,
                expect,
                encoding,
                apply + free,
                replay,
            ];
            steps.iter_mut().zip(times).for_each(|(all, ms)| all.push(ms));
            history.push(header.hash());
            tip = Some(header);
        }
        uncommitted.into_iter().for_each(|block| state.apply(block));
        steps.iter_mut().for_each(|step| step.sort_by(f64::total_cmp));
        let each_us = |step: &Vec<f64>| step[step.len() / 2] * 1e3 / f64::from(self.args.transfers);
        let all_us = steps.each_ref().map(each_us);
        let [
            receive_us,
            pre_verify_us,
            gate_again_us,
            execute_us,
            list_us,
            expect_us,
            encode_us,
            apply_us,
            replay_us,
        ] = all_us;
        let rss_mb =
            keyturn_node::Memory::of_this_process().map(|memory| memory.resident_bytes / 1_000_000);
        let (snapshot_mb, [freeze_ms, chunks_ms, restore_ms]) =
            self.snapshot(state, tip.as_ref())?;
        let round = |value: f64| (value * 100.0).round() / 100.0;
        Ok(Figures {
            receive_us: round(receive_us),
            pre_verify_us: round(pre_verify_us),
            gate_again_us: round(gate_again_us),
            execute_us: round(execute_us),
            list_us: round(list_us),
            expect_us: round(expect_us),
            encode_us: round(encode_us),
            apply_us: round(apply_us),
            replay_us: round(replay_us),
            transfers_per_s: (1e6 / (all_us.iter().sum::<f64>() - replay_us)).round(),
            body_bytes_a_payment: body_bytes / self.args.transfers as usize,
            slowest_apply_ms: round(steps[7].last().copied().unwrap_or_default()),
            rss_mb,
            snapshot_mb,
            freeze_ms: round(freeze_ms),
            chunks_ms: round(chunks_ms),
            restore_ms: round(restore_ms),
        })
    }

    /// The snapshot's megabytes, and the time of each step from `state` to a copy of it.
    fn snapshot(&self, state: State, tip: Option<&Header>) -> Result<(u64, [f64; 3])> {
        let (frozen, freeze_ms) = self.time(|| state.freeze());
        let manifest = frozen.manifest();
        let (chunks, chunks_ms) = self.time(|| frozen.into_chunks().collect::<Vec<_>>());
        drop(state);
        let (restored, restore_ms) = self.time(|| {
            let mut restore = Restore::new(&self.genesis, manifest, tip)?;
            (0..).zip(&chunks).try_for_each(|(index, chunk)| restore.add(index, chunk))?;
            restore.finish()
        });
        restored?;
        let bytes: usize = chunks.iter().map(Vec::len).sum();
        Ok((bytes as u64 / 1_000_000, [freeze_ms, chunks_ms, restore_ms]))
    }

    /// The result of `step`, and its milliseconds.
    fn time<T: Send>(&self, step: impl FnOnce() -> T + Send) -> (T, f64) {
        let clock =
            if self.args.processor_time { ClockId::ProcessCPUTime } else { ClockId::Monotonic };
        self.pool.install(|| {
            let start = clock_gettime(clock);
            let result = step();
            let taken = clock_gettime(clock) - start;
            (result, taken.tv_sec as f64 * 1e3 + taken.tv_nsec as f64 / 1e6)
        })
    }

    /// The encodings of one block's batches. The busy accounts are scattered, since neighbours share
    /// their hashing.
    fn batches(&self, state: &State, rng: &mut StdRng) -> Result<Vec<Vec<u8>>> {
        const LARGE_PRIME: u64 = 4_294_967_291;
        let ranks = Zipf::new(self.args.accounts.into(), 1.0_f64)?;
        let draw = |rng: &mut StdRng| ranks.sample(rng) as u64 * LARGE_PRIME % self.accounts.count;
        let drawn: Vec<_> =
            (0..self.args.transfers).map(|_| (draw(rng), draw(rng), rng.random())).collect();
        let (network, open) = (self.genesis.hash(), state.height().next());
        let signer = |index| self.accounts.signer_of_suite(index, self.args.suite);
        let payment = |&(_, receiver, reference): &(u64, u64, _)| {
            let details = Details { created: self.args.dated.then_some(open.0), ..Details::NONE };
            Payment {
                details,
                ..Payment::new(Reference(reference), self.ids[receiver as usize], Amount(1))
            }
        };
        let transfer = |drawn: &[(u64, u64, _)]| {
            let (signer, payments) =
                (signer(drawn[0].0), Vec::from_iter(drawn.iter().map(payment)));
            let order = Order::bulk(self.ids[drawn[0].0 as usize], open + 100, &payments);
            order.expect("no chunk is empty").sign(&network, &signer)
        };
        let mut transfers: Vec<_> = drawn.par_chunks(self.args.bulk.into()).map(transfer).collect();
        transfers.iter_mut().take(self.args.forged).for_each(|sent| sent.signatures.0[32] ^= 1);
        let admitted = &transfers[..transfers.len() * usize::from(self.args.admitted) / 100];
        state.admit_many(admitted).verify(admitted);
        let batch = |(lane, transfers): (u32, &[_])| {
            let bundle = Bundle { controls: Vec::new(), transfers: transfers.to_vec() };
            encode(&Batch::new(ValidatorId(lane), open, bundle))
        };
        Ok((0..).zip(transfers.chunks(transfers.len().div_ceil(LANES))).map(batch).collect())
    }
}
