//! One bank pays another while faults are drawn from a seed. Whatever either is told must be the ledger's.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use keyturn::localnet::free_ports;
use keyturn_api::ErrorCode;
use keyturn_chain::{Entry, Height, Outcome, Reference, Role};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use reqwest::Method;

use super::hostile::{FORGERIES, forge, hide_a_letter};
use super::*;
use crate::gateway::{http, send};
use crate::operators::{activation, api, pass};
use crate::relay::{Fault, Relay};
use crate::support::{ask, at_version, quick, until};

const BANKS: [&str; 2] = ["bank0", "bank1"];
const PAYERS: u64 = 3;
/// Forgeries have the numbers from this one on.
const FORGED: u32 = 9000;
const HISTORY: &str = "statement|/envelopes|/transfers/";

#[derive(Debug, Clone, Copy)]
enum Event {
    Kill,
    Halt,
    Rotate,
    Lose,
    Delist,
    Lie,
    Prune,
    Forge,
}

struct Run {
    sandbox: Sandbox,
    net: Localnet,
    /// Each gateway asks this node first. It hides letters, or has no history, while the flags say so.
    liar: [Relay; 2],
    flags: [Arc<AtomicBool>; 2],
    first_port: u16,
    is_over: AtomicBool,
    sent: AtomicU32,
    /// Every status that either bank has had, by reference.
    told: Mutex<Vec<(Reference, String)>>,
}

fn reference(number: u32) -> Reference {
    format!("3f2b8c1e7a454d099b6e{number:012}").parse().unwrap()
}

impl Run {
    fn new() -> Self {
        let sandbox = Sandbox::new();
        let net = sandbox.network(&at_version(6, quick(1)));
        activation(
            &sandbox,
            &net,
            &pass(&sandbox, 0..1, "--asset EUR --decimals 2 --issuer test:0"),
        );
        let mut directory = "agent,account\n".to_owned();
        for (number, bank) in BANKS.iter().enumerate() {
            let id = sandbox.ok(&format!("account new {bank}"))["id"].take();
            sandbox.ok(&format!("account open {bank} --from test:0 --amount 90000000"));
            sandbox.ok(&format!("member key --from {bank} --no-publish"));
            directory += &format!("BANKDE0{number},{id}\n");
        }
        fs::write(sandbox.path("agents.csv"), directory).unwrap();
        let flags: [Arc<AtomicBool>; 2] = Default::default();
        let during = |flag: usize, fault| Fault::While(flags[flag].clone(), Box::new(fault));
        let hiding = Relay::new(api(&net, 0), "/envelopes", during(0, hide_a_letter()));
        let pruned = Relay::new(&hiding.url, HISTORY, during(1, Fault::Refuse(ErrorCode::Pruned)));
        let (is_over, sent, told) = Default::default();
        Self {
            sandbox,
            net,
            liar: [pruned, hiding],
            flags,
            first_port: free_ports(4).unwrap(),
            is_over,
            sent,
            told,
        }
    }

    /// Each bank has two copies: 0 and 1 are the payer's.
    fn start(&self, copy: usize, options: &str) -> Gateway {
        self.start_at(copy, &self.nodes(), options)
    }

    fn nodes(&self) -> String {
        [&*self.liar[0].url, api(&self.net, 0)].join(",")
    }

    fn start_at(&self, copy: usize, nodes: &str, options: &str) -> Gateway {
        let bank = BANKS[copy / 2];
        let words = format!("gateway --from {bank} --answer-within 2 --node {nodes} {options}");
        Gateway::run(&self.sandbox, self.sandbox.keyturn(&words), self.first_port + copy as u16)
    }

    fn call(
        &self,
        bank: u16,
        random: &mut StdRng,
        path: &str,
        body: Option<String>,
    ) -> (u16, Value) {
        let port = self.first_port + 2 * bank + random.random_range(0..2);
        let token = keyturn_gateway::Token::text_in(&self.sandbox.path("token")).unwrap();
        let method = if body.is_some() { Method::POST } else { Method::GET };
        let request = http().request(method, format!("http://127.0.0.1:{port}/v1/iso20022{path}"));
        send(request.bearer_auth(token).body(body.unwrap_or_default()))
    }

    /// Sends a transaction through either copy, and notes its status. It is false if that is not known yet.
    fn pay(&self, number: u32, random: &mut StdRng) -> bool {
        let (status, body) = self.call(0, random, "", Some(transfer(number)));
        match status {
            200 => self.told.lock().push((reference(number), texts(&body, &["TxSts", "Cd"]))),
            409 => self.told.lock().push((reference(number), "conflict".to_owned())),
            _ => assert!(status == 0 || status >= 500, "{status} {body}"),
        }
        matches!(status, 200 | 409)
    }

    fn keep_paying(&self, mut random: StdRng) {
        while !self.is_over.load(Relaxed) {
            let number = match self.sent.load(Relaxed) {
                sent @ 1.. if random.random_bool(0.3) => random.random_range(0..sent),
                _ => self.sent.fetch_add(1, Relaxed),
            };
            self.pay(number, &mut random);
            sleep(Duration::from_millis(random.random_range(20..100)));
        }
    }

    /// Reads the next page through either copy, and accepts, declines or ignores each transfer in it.
    fn read(&self, (cursor, listed): &mut (String, Vec<Value>), random: &mut StdRng) {
        let wait = random.random_range(0..2);
        let (status, mut page) =
            self.call(1, random, &format!("/inbox?cursor={cursor}&wait={wait}"), None);
        if status != 200 {
            assert!(status == 0 || status >= 500, "{status} {page}");
            return sleep(Duration::from_millis(50));
        }
        *cursor = page["cursor"].as_str().unwrap().to_owned();
        for message in page["messages"].take().as_array().unwrap() {
            listed.push(message.clone());
            let own = message["reference"].as_str().unwrap().parse().unwrap();
            if message["kind"] == "pacs.002" {
                self.told.lock().push((own, texts(&message["xml"], &["TxSts", "Cd"])));
            } else if message["kind"] == "pacs.008" && random.random_bool(0.9) {
                let verdict = [ACCEPT, ACCEPT, DECLINE].choose(random).unwrap();
                if let (200, report) =
                    self.call(1, random, "", Some(answer(&message["id"], verdict)))
                {
                    self.told.lock().push((own, texts(&report, &["TxSts", "Cd"])));
                }
            }
        }
    }

    /// Gives the run time to make some further transfers.
    fn go_on(&self) {
        let sent = self.sent.load(Relaxed);
        until("it goes on", || self.sent.load(Relaxed) >= sent + 4);
    }

    /// Begins or ends a fault of the liar's. Gateways soon shun it, so meanwhile one copy of each bank has
    /// no other node.
    fn toggle(&self, flag: usize, gateways: &mut Vec<Gateway>) {
        let begins = !self.flags[flag].load(Relaxed);
        self.flags[flag].store(false, Relaxed);
        for copy in [1, 3] {
            drop(gateways.remove(copy));
            let nodes = if begins { self.liar[1 - flag].url.clone() } else { self.nodes() };
            gateways.insert(copy, self.start_at(copy, &nodes, ""));
        }
        self.flags[flag].store(begins, Relaxed);
        let asked = || self.liar[1 - flag].requests(["/envelopes", HISTORY][flag]).len();
        let before = asked();
        until("a gateway meets the fault", || !begins || asked() > before);
    }

    /// Raises the version, and then has each event twice. It says from which number on the payer has had its
    /// last secret.
    fn disturb(&self, gateways: &mut Vec<Gateway>, random: &mut StdRng) -> u32 {
        use Event::*;
        let (sandbox, mut last_secret) = (&self.sandbox, 0);
        self.go_on();
        activation(sandbox, &self.net, &pass(sandbox, 0..1, "--protocol-version 7"));
        let mut steps = [
            "member key --from bank0",
            "member key --from bank1",
            "member import agents.csv --from test:0",
        ];
        steps.shuffle(random);
        for step in steps.into_iter().chain(["member start --from test:0"]) {
            sandbox.ok(step);
            self.go_on();
        }
        let mut events = [Kill, Kill, Halt, Rotate, Lose, Delist, Lie, Prune, Forge].repeat(2);
        events.shuffle(random);
        for (forged, event) in (FORGED..).zip(events) {
            let (bank, copy) = (*BANKS.choose(random).unwrap(), random.random_range(0..4));
            println!(
                "{event:?} with {bank} and copy {copy}, after {} transfers",
                self.sent.load(Relaxed)
            );
            match event {
                Kill => {
                    drop(gateways.remove(copy));
                    gateways.insert(copy, self.start(copy, ""));
                }
                Halt => {
                    self.net.pause(&[0]).unwrap();
                    sleep(Duration::from_millis(random.random_range(1000..3000)));
                    self.net.resume(&[0]).unwrap();
                }
                Rotate => drop(sandbox.ok(&format!("member key --from {bank} --rotate"))),
                Lose => {
                    fs::remove_file(sandbox.path(bank).join("member.secret")).unwrap();
                    sandbox.ok(&format!("member key --from {bank} --lost"));
                    // A busy gateway may go by a register of three seconds ago.
                    sleep(Duration::from_secs(3));
                    last_secret =
                        if bank == BANKS[0] { self.sent.load(Relaxed) } else { last_secret };
                }
                Delist => {
                    sandbox.ok("member remove BANKDE01 --from test:0");
                    self.go_on();
                    sandbox.ok("member add bank1 --agent BANKDE01 --from test:0");
                }
                Lie => self.toggle(0, gateways),
                Prune => self.toggle(1, gateways),
                Forge => {
                    let invalid = FORGERIES.len() - 1;
                    forge(sandbox, &self.net, BANKS, random.random_range(0..invalid), forged);
                    forge(sandbox, &self.net, BANKS, invalid, forged + 100);
                }
            }
            self.go_on();
        }
        last_secret
    }

    fn statement(&self, bank: &str) -> Vec<Entry> {
        let id = self.sandbox.ok(&format!("account show {bank}"))["id"]
            .as_str()
            .unwrap()
            .parse()
            .unwrap();
        let read = ask(async {
            let light = self.sandbox.light(&self.net);
            Ok(light.statement(id, Height::GENESIS, light.present().await?.height).await?)
        });
        read.unwrap().entries
    }
}

/// Stops the run's threads also if a step fails.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn both_banks_end_with_the_ledgers_status(seed: u64) {
    let (run, seeded) = (&Run::new(), |part| StdRng::seed_from_u64(seed << 8 | part));
    let mut gateways = Vec::from_iter((0..4).map(|copy| run.start(copy, "--directory agents.csv")));
    let (mut inbox, random) = (Default::default(), &mut seeded(0));
    let last_secret = std::thread::scope(|scope| {
        let (_ending, inbox, mut own) = (Ending(&run.is_over), &mut inbox, seeded(1));
        (0..PAYERS)
            .map(|it| seeded(2 + it))
            .for_each(|it| drop(scope.spawn(|| run.keep_paying(it))));
        scope.spawn(move || {
            while !run.is_over.load(Relaxed) {
                run.read(inbox, &mut own);
            }
        });
        run.disturb(&mut gateways, random)
    });
    let sent = run.sent.load(Relaxed);
    (0..sent).for_each(|number| until("it has a status", || run.pay(number, random)));
    until("all holds have ended", || run.sandbox.ok("account show bank0")["held"] == "0");

    let mut ledger = BTreeMap::new();
    for entry in run.statement(BANKS[0]) {
        let status = match (entry.role, entry.outcome) {
            (Role::Payer | Role::Debtor, Outcome::Settled) => "ACSC",
            (Role::Debtor, Outcome::Declined) => "RJCT AC04",
            (Role::Debtor, _) => "RJCT AB05",
            (_, Outcome::Rejected(_)) => "RJCT",
            _ => continue,
        };
        assert_eq!(ledger.insert(entry.reference, status), None, "{entry:?}");
    }
    let received = run.statement(BANKS[1]);
    let received = received
        .iter()
        .filter(|it| matches!(it.role, Role::Receiver | Role::Creditor | Role::Told));
    let places =
        Vec::from_iter(received.map(|it| format!("{:016x}{:08x}", it.height.0, it.position)));
    until("the inbox has all", || {
        run.read(&mut inbox, random);
        inbox.1.len() >= places.len()
    });
    let listed = Vec::from_iter(inbox.1.iter().map(|it| &it["id"].as_str().unwrap()[..24]));
    assert_eq!(listed, places, "each entry is listed once, in order");
    for message in &inbox.1 {
        let own: Reference = message["reference"].as_str().unwrap().parse().unwrap();
        let is_forged =
            (reference(FORGED)..=reference(9999)).contains(&own) && message.get("ends").is_none();
        let is_lost = |problem: &Value| problem.as_str().unwrap().contains("no longer has");
        assert_eq!(
            message.get("problem").is_some_and(|it| is_forged || !is_lost(it)),
            is_forged,
            "{message}"
        );
    }
    let told = run.told.lock();
    for (own, status) in told.iter() {
        match &**status {
            "conflict" => assert!(*own < reference(last_secret), "{own} has a conflict"),
            _ => assert!(
                status.starts_with(ledger[own]),
                "{own} had {status}, and is {}",
                ledger[own]
            ),
        }
    }
    let conflicts = BTreeSet::from_iter(told.iter().filter(|it| it.1 == "conflict").map(|it| it.0));
    for number in (0..sent).filter(|&it| conflicts.contains(&reference(it))) {
        let present = match ledger[&reference(number)] {
            "ACSC" => "settled",
            "RJCT AC04" => "declined",
            "RJCT AB05" => "expired",
            _ => "rejected",
        };
        until("its conflict names the end", || {
            let (status, body) = run.call(0, random, "", Some(transfer(number)));
            let said = body["first"]["outcome"].as_str().filter(|&it| it != "unknown");
            assert!(said.is_none_or(|it| it == present), "it is {present}: {body}");
            status == 200 || said.is_some()
        });
    }
    let kinds = BTreeSet::from_iter(told.iter().map(|it| &*it.1));
    println!("{sent} transfers had {} statuses: {kinds:?}", told.len());
    assert!(["ACSC", "RJCT AB05", "RJCT AC04", "RJCT CNOR"].iter().all(|it| kinds.contains(it)));
}

#[test]
fn both_banks_end_with_the_ledgers_status_on_seed_1() {
    both_banks_end_with_the_ledgers_status(1);
}

#[test]
fn both_banks_end_with_the_ledgers_status_on_seed_2() {
    both_banks_end_with_the_ledgers_status(2);
}

/// It forges a hold with a memo.
#[test]
fn both_banks_end_with_the_ledgers_status_on_seed_3() {
    both_banks_end_with_the_ledgers_status(3);
}

/// It has resends after a lost secret, while their bank is not listed.
#[test]
fn both_banks_end_with_the_ledgers_status_on_seed_6() {
    both_banks_end_with_the_ledgers_status(6);
}
