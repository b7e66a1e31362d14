//! A history of a lasting and a dated account, whose events come in a drawn order.

use keyturn::localnet::Localnet;
use keyturn_chain::{Action, Amount, format_time};
use keyturn_client::ReferenceText;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::{Value, json};

use crate::operators::{activation, pass};
use crate::paying::short_window;
use crate::support::{Sandbox, wait_blocks};

pub const SENDERS: [&str; 2] = ["lasting", "dated"];

/// One unit for `test:1`, which may never be sent.
#[derive(Debug, Clone)]
pub struct Payment {
    pub sender: &'static str,
    pub reference: String,
    pub created: Option<u64>,
}

impl Payment {
    /// The options of `transfer` and of `payment draft`.
    pub fn options(&self) -> String {
        let Self { sender, reference, created } = self;
        let created =
            created.map(|it| format!("--created {}", format_time(it))).unwrap_or_default();
        format!("--from {sender} --to test:1 --amount 1 --reference {reference} {created}")
    }

    /// Whether a statement's `entry` has its reference and its creation time.
    pub fn names(&self, entry: &Value) -> bool {
        let reference = self.reference.parse::<ReferenceText>().unwrap().reference();
        entry["reference"] == json!(reference) && entry["created"].as_u64() == self.created
    }
}

#[derive(Clone, Copy)]
enum Event {
    Plan(&'static str),
    /// Sends any planned payment, however long ago that was created.
    Pay,
    /// Plans two dated payments under the reference of an earlier one, and has the first paid.
    Reuse,
    /// Another account pays or holds under the reference of one of the payments.
    Incoming {
        end: Option<&'static str>,
    },
    OwnHold,
    Cancel,
    Issue,
    Suspend,
    Rekey,
    Window,
    Handover,
}

pub struct Story {
    pub sandbox: Sandbox,
    pub net: Localnet,
    pub shop: Value,
    pub payments: Vec<Payment>,
}

impl Story {
    pub fn begin() -> Self {
        let sandbox = Sandbox::new();
        let net = sandbox.network(&short_window(1));
        sandbox.ok("account new lasting --suite classical");
        sandbox.ok("account open lasting --from test:0 --amount 10000");
        for name in ["dated", "accept", "decline", "pay"] {
            sandbox.ok(&format!("account new {name} --suite classical --dated"));
            sandbox.ok(&format!("account open {name} --from lasting --amount 1000"));
        }
        let shop = sandbox.ok("account show test:1")["id"].take();
        Self { sandbox, net, shop, payments: Vec::new() }
    }

    pub fn play(&mut self, random: &mut StdRng) {
        use Event::*;
        self.enact("--asset EUR --decimals 2 --issuer lasting");
        // In every history, one dated payment is left behind by the floor and one is paid below it.
        let first = [SENDERS[0], SENDERS[1], SENDERS[1]].map(|sender| self.plan(sender, None));
        self.sandbox.ok(&format!("transfer {}", first[2].options()));
        let mut events = vec![OwnHold, Cancel, Issue, Suspend, Rekey, Window, Handover, Reuse];
        events.extend([None, Some("accept"), Some("decline")].map(|end| Incoming { end }));
        events.extend([Plan(SENDERS[0]), Plan(SENDERS[1]), Pay, Pay].repeat(4));
        events.shuffle(random);
        for event in events.into_iter().chain([Window, Plan(SENDERS[0]), Plan(SENDERS[1])]) {
            self.apply(event, random);
        }
    }

    fn apply(&mut self, event: Event, random: &mut StdRng) {
        let (sandbox, any) = (&self.sandbox, self.payments.choose(random).unwrap().clone());
        let Payment { sender, reference, .. } = &any;
        match event {
            Event::Plan(sender) => _ = self.plan(sender, None),
            Event::Pay => _ = sandbox.run(&format!("transfer {}", any.options())),
            Event::Reuse => self.reuse(),
            Event::Incoming { end } => {
                let (from, now) = (end.unwrap_or("pay"), format_time(self.now()));
                let hold = if end.is_some() { "--hold 600" } else { "" };
                let name = format!("--reference {reference} --created {now}");
                let sent = sandbox
                    .ok(&format!("transfer --from {from} --to {sender} --amount 1 {name} {hold}"));
                end.inspect(|end| self.end_hold(&sent, end, sender));
            }
            Event::OwnHold => {
                let hold =
                    "transfer --from lasting --to test:2 --amount 1 --hold 600 --reference H";
                let end = if random.random() { "accept" } else { "decline" };
                self.end_hold(&sandbox.ok(hold), end, "test:2");
            }
            Event::Cancel => {
                let payment = self.plan("lasting", None);
                self.sign_cancellation(&payment);
                self.sandbox.ok("payment submit cancel");
            }
            Event::Issue => {
                for verb in ["issue", "redeem"] {
                    sandbox.ok(&format!(
                        "account {verb} --from lasting --amount 1 --reference {verb}"
                    ));
                }
            }
            Event::Suspend => {
                for verb in ["suspend", "reinstate"] {
                    sandbox.ok(&format!("account {verb} dated --from lasting --reference {verb}"));
                }
            }
            Event::Rekey => {
                _ = sandbox
                    .ok(&format!("account rekey {sender} --without-backup --suite classical"))
            }
            Event::Window => wait_blocks(&self.net, 0, 42),
            Event::Handover => _ = sandbox.ok("localnet migrate --dir net --suite hybrid"),
        }
    }

    fn reuse(&mut self) {
        let text = self.payments[2].reference.clone();
        wait_blocks(&self.net, 0, 42);
        let [paid, _] = [(); 2].map(|()| self.plan("dated", Some(text.clone())));
        let action = Action::Pay {
            receiver: self.shop.as_str().unwrap().parse().unwrap(),
            amount: Amount(1),
        };
        let mut payment = keyturn_client::Payment::new(
            text.parse::<ReferenceText>().unwrap().reference(),
            action,
        );
        payment.details.created = paid.created;
        crate::wallets::send_unchecked(&self.sandbox, &self.net, "dated", &payment);
    }

    /// It is drafted at once, since no draft is made of a payment that has had its outcome.
    fn plan(&mut self, sender: &'static str, reference: Option<String>) -> Payment {
        let (new, created) =
            (format!("PAY-{}", self.payments.len()), (sender == "dated").then(|| self.now()));
        let payment = Payment { sender, reference: reference.unwrap_or(new.clone()), created };
        let (file, unused) = (draft_of(&payment), Payment { sender, reference: new, created });
        self.sandbox.ok(&format!("payment draft {} --out {file}", unused.options()));
        // Nor is one made under a reference that has paid.
        let rename = format!("sed -i s/{}/{}/ {file}", unused.reference, payment.reference);
        crate::wallets::shell(&self.sandbox, &rename);
        self.payments.push(payment.clone());
        payment
    }

    /// Writes the file `cancel`.
    pub fn sign_cancellation(&self, payment: &Payment) {
        self.sandbox.speak_for(payment.sender);
        self.sandbox.ok(&format!("payment cancel {} --out cancel", draft_of(payment)));
        self.sandbox.ok(&format!("payment sign cancel --from {} --out cancel", payment.sender));
    }

    fn end_hold(&self, hold: &Value, end: &str, receiver: &str) {
        self.sandbox.ok(&format!("hold {end} {} --from {receiver}", hold["id"].as_str().unwrap()));
    }

    fn enact(&self, change: &str) {
        activation(&self.sandbox, &self.net, &pass(&self.sandbox, 0..1, change));
    }

    /// A time that is later than that of any block so far.
    fn now(&self) -> u64 {
        wait_blocks(&self.net, 0, 1);
        self.sandbox.ok("account show test:1")["time"].as_u64().unwrap()
    }
}

fn draft_of(Payment { reference, created, .. }: &Payment) -> String {
    format!("draft-{reference}-{}", created.unwrap_or_default())
}
