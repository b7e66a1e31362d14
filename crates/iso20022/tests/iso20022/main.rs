mod delivering;
mod directory;
mod envelopes;
mod fields;
mod planning;
mod reading;
mod resends;
mod schemas;
mod zones;

use keyturn_chain::{AccountId, Action, Amount, Height, Outcome, TransferId};
use keyturn_crypto::{MemberSecret, ProtocolVersion};
use keyturn_iso20022::{Currency, Directory, Ending, Instruction, Message, Proved, Scheme, Status};

const TRANSFER: &str = include_str!("transfer.xml");
const UETR: &str = "<UETR>3f2b8c1e-7a45-4d09-9b6e-000000000001</UETR>";

fn account(byte: u8) -> AccountId {
    format!("{byte:02x}").repeat(32).parse().unwrap()
}

fn pay(to: u8, amount: u64) -> Action {
    Action::Pay { receiver: account(to), amount: Amount(amount) }
}

fn proved(outcome: Outcome) -> Proved {
    Proved { id: TransferId([7; 32]), height: Height(u64::MAX), outcome }
}

#[track_caller]
fn edited(old: &str, new: &str) -> String {
    assert!(TRANSFER.contains(old), "{old}");
    TRANSFER.replace(old, new)
}

/// The one transaction of [`TRANSFER`].
fn transaction() -> &'static str {
    &TRANSFER[TRANSFER.find("<CdtTrfTxInf>").unwrap()..TRANSFER.find("</FIToFI").unwrap()]
}

struct Bank {
    currency: Currency,
    directory: Directory,
    secret: MemberSecret,
    first_version: ProtocolVersion,
}

impl Bank {
    /// The agents have the accounts 1, 2 and so on.
    fn new(currency: &str, agents: &[&str]) -> Self {
        let mut directory = Directory::default();
        (1..).zip(agents).for_each(|(byte, it)| directory.insert(it, None, account(byte)).unwrap());
        Self {
            currency: Currency::new(currency, None).unwrap(),
            directory,
            secret: MemberSecret::from_seed(&[1; 32]),
            first_version: ProtocolVersion::V6,
        }
    }

    /// Its one agent has the account 1. A member id is an American routing number.
    fn of_one(currency: &str, agent: &str) -> Self {
        let (mut bank, is_member) = (Self::new(currency, &[]), agent.parse::<u32>().is_ok());
        bank.directory.insert(agent, is_member.then_some("USABA"), account(1)).unwrap();
        bank
    }

    fn usual() -> Self {
        Self::new("EUR", &["BBBBFRPPXXX", "021000021"])
    }

    /// It is 5 January 2027 in its zone, and still the day before in UTC.
    fn plan(&self, text: &str) -> keyturn_iso20022::Result<Vec<Instruction>> {
        let (Self { currency, directory, secret, first_version }, account) = (self, account(0));
        let now = "2027-01-05T08:00+11:00[+11:00]".parse().unwrap();
        let (first_version, answer_within) = (*first_version, std::time::Duration::from_secs(7));
        let scheme =
            Scheme { account, secret, currency, directory, now, first_version, answer_within };
        let message = Message::parse(text.as_bytes())?;
        message.objection_of(&account, directory).map_or(Ok(()), Err)?;
        let plan = scheme.plan(&message)?;
        plan.iter().find_map(|it| it.objection.clone()).map_or(Ok(plan), Err)
    }

    fn only(&self, text: &str) -> Instruction {
        self.plan(text).unwrap().remove(0)
    }

    /// The statuses on a chain that takes each instruction.
    fn statuses(&self, text: &str) -> Vec<Status> {
        let status = |it: Instruction| {
            it.status(
                Ending::Own(proved(match it.action {
                    Action::Cancel => Outcome::Rejected(keyturn_chain::Reason::Cancelled),
                    _ => Outcome::Settled,
                })),
                false,
            )
            .unwrap()
        };
        self.plan(text).unwrap().into_iter().map(status).collect()
    }

    fn codes(&self, text: &str) -> Vec<&'static str> {
        self.statuses(text).iter().map(code).collect()
    }
}

fn code(status: &Status) -> &'static str {
    match status {
        Status::Settled(_) => "ACSC",
        Status::Rejected(fault, _) => fault.code,
        other => panic!("only a credit transfer is {other:?}"),
    }
}
