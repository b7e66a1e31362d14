//! The ways to ask about a payment, and what each answer claims by the documents.

use keyturn_chain::format_time;
use serde_json::{Value, json};

use super::story::{Payment, Story};
use super::views::View;

pub enum Claim {
    Settled,
    /// This order has the payment's name.
    Outcome {
        id: Value,
    },
    /// Another order has it.
    Taken,
    Unpaid {
        through: u64,
    },
    /// Its receiver has not had it.
    Unreceived {
        through: u64,
    },
    /// It has not been paid, and never will be.
    Never,
    /// A payment with another creation time has its reference, which says nothing of this one.
    Reused,
    Unknown,
}

#[derive(Clone, Copy)]
pub enum Question {
    Transfer,
    Receipt,
    Withdrawal,
    GatewayPayment,
    GatewayLookUp,
}

impl Question {
    pub const ALL: [Self; 5] = [
        Self::Transfer,
        Self::Receipt,
        Self::Withdrawal,
        Self::GatewayPayment,
        Self::GatewayLookUp,
    ];

    /// What the answer claims, and the answer itself.
    pub fn ask(self, story: &Story, view: &View, payment: &Payment) -> (Claim, Value) {
        let Payment { sender, reference, created } = payment;
        let run = |command: &str| story.sandbox.run(&format!("{command} {}", view.nodes)).1;
        let said = match self {
            Self::Transfer => run(&format!("transfer {}", payment.options())),
            Self::Receipt => run(&format!("receipt get --from {sender} --reference {reference}")),
            Self::Withdrawal => {
                story.sign_cancellation(payment);
                run("payment submit cancel")
            }
            Self::GatewayPayment => {
                let mut body = json!({"reference": reference, "to": story.shop, "amount": 1});
                created.inspect(|&created| body["created"] = created.into());
                view.gateway(sender).pay(&body).1
            }
            Self::GatewayLookUp => {
                let query = created.map(|it| format!("?created={it}")).unwrap_or_default();
                view.gateway(sender).get(&format!("/v1/payments/{reference}{query}")).1
            }
        };
        (self.claim(&said, payment), said)
    }

    fn claim(self, said: &Value, payment: &Payment) -> Claim {
        let outcome = |id: &Value| {
            if id.is_null() { Claim::Unknown } else { Claim::Outcome { id: id.clone() } }
        };
        match (self, said["error"]["code"].as_str()) {
            (_, Some("conflict")) => Claim::Taken,
            (_, Some("too_old")) => Claim::Never,
            (_, Some("reused")) => Claim::Reused,
            (_, Some("unpaid")) => {
                Claim::Unpaid { through: said["unpaid_through"].as_u64().unwrap() }
            }
            (_, Some("incoming")) => {
                Claim::Unpaid { through: said["unsent_through"].as_u64().unwrap() }
            }
            (_, Some("absent")) => {
                let rest =
                    said["error"]["message"].as_str().unwrap().split_once("through ").unwrap().1;
                Claim::Unpaid { through: rest.split_once(',').unwrap().0.parse().unwrap() }
            }
            (_, Some(_)) => Claim::Unknown,
            (Self::Withdrawal, None) if said["withdrawn"] == 1 => Claim::Never,
            (Self::Withdrawal, None) => outcome(&said["not_withdrawn"][0]["id"]),
            (Self::Receipt, None) if said["created"].as_u64() != payment.created => Claim::Reused,
            (_, None) => outcome(&said["id"]),
        }
    }
}

/// What the gateway of its receiver says of each payment of `sender`.
pub fn of_the_receiver<'a>(
    story: &'a Story,
    view: &View,
    sender: &str,
) -> Vec<(&'a Payment, Claim, Value)> {
    let id = story.sandbox.ok(&format!("account show {sender}"))["id"].take();
    let ask = |payment: &'a Payment| {
        let query = payment.created.map(|it| format!("?created={it}")).unwrap_or_default();
        let path = format!("/v1/incoming/{}/{}{query}", id.as_str().unwrap(), payment.reference);
        let (status, said) = view.shop.get(&path);
        let claim = match status {
            200 => Claim::Outcome { id: said["id"].clone() },
            404 => Claim::Unreceived { through: said["unpaid_through"].as_u64().unwrap() },
            _ => Claim::Unknown,
        };
        (payment, claim, said)
    };
    story.payments.iter().filter(|it| it.sender == sender).map(ask).collect()
}

/// Runs a file with the payments of `sender`, which a last row stops that no balance covers.
pub fn of_a_stopped_file<'a>(
    story: &'a Story,
    view: &View,
    sender: &str,
) -> Vec<(&'a Payment, Claim, Value)> {
    let mut references = std::collections::HashSet::new();
    let rows =
        story.payments.iter().filter(|it| it.sender == sender && references.insert(&it.reference));
    let rows = Vec::from_iter(rows);
    let line = |reference: &str, amount: u64, created: Option<u64>| {
        let created = created.map(format_time).unwrap_or_default();
        format!("{},{amount},{reference},{created}\n", story.shop)
    };
    let mut file = "to,amount,reference,created\n".to_owned();
    file.extend(rows.iter().map(|it| line(&it.reference, 1, it.created)));
    file += &line("TOO-MUCH", 1 << 40, rows.last().unwrap().created);
    std::fs::write(story.sandbox.path("day.csv"), file).unwrap();
    let report = story.sandbox.run(&format!("pay day.csv --from {sender} {}", view.nodes)).1;
    assert_ne!(report["error"]["code"], "bad_input", "{report}");
    let judge = |payment: &'a Payment| {
        let Some(unpaid) = report["unpaid"].as_array() else {
            return (payment, Claim::Unknown, report.clone());
        };
        let Some(row) = unpaid.iter().find(|row| row["reference"] == payment.reference) else {
            return (payment, Claim::Settled, report.clone());
        };
        let claim = match (row["outcome"].as_str(), row["unpaid_through"].as_u64()) {
            (Some("refused"), _) => Claim::Never,
            (_, Some(through)) => Claim::Unpaid { through },
            (Some("conflict"), _) => Claim::Taken,
            _ => Claim::Unknown,
        };
        (payment, claim, row.clone())
    };
    rows.into_iter().map(judge).collect()
}
