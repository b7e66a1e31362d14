//! Every kind of message is checked whole before any of it is sent, and again by the bank that gets it.

use std::sync::Arc;
use std::time::Duration;

use keyturn::localnet::free_ports;
use keyturn_chain::{Action, Amount, Message, Purpose, Reference};
use keyturn_client::{Client, Letter, Name, Paid, Payment, Teller, Wallet};
use keyturn_crypto::Salt;
use keyturn_iso20022::Plaintext;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::returns::{recall, repayment};
use super::*;
use crate::operators::api;
use crate::relay::{Fault, Relay};
use crate::support::ask;

impl Town {
    /// `options` give its banks, and say whether it is closed.
    pub(super) fn of(options: &str) -> Self {
        let sandbox = Sandbox::new();
        sandbox.ok(&format!("localnet up --dir net --validators 1 --block-ms 100 --epoch-blocks 10 --accounts 100 {options}"));
        let net = Localnet::open(&sandbox.path("net")).unwrap().with_binary(BINARY);
        net.kill_gateways().unwrap();
        Self { sandbox, net }
    }

    pub(super) fn closed() -> Self {
        Self::of("--banks 2 --closed")
    }

    /// A command of release 0.5.0.
    fn old(&self, words: &str) -> Command {
        let own = self.sandbox.keyturn(words);
        let mut command = Command::new(std::env::var("KEYTURN_RELEASE_0_5").unwrap());
        command.args(own.get_args()).current_dir(self.sandbox.path(""));
        command.envs(own.get_envs().filter_map(|(key, value)| Some((key, value?))));
        command
    }

    pub(super) fn old_gateway(&self, bank: usize) -> Bank {
        let command = self.old(&format!("gateway --from net/bank{bank} --answer-within 600"));
        let gateway = Gateway::run(&self.sandbox, command, free_ports(1).unwrap());
        Bank { gateway, cursor: Mutex::default() }.caught_up()
    }

    /// Sends `bank0` a letter that no gateway has checked.
    fn post_raw(
        &self,
        from: usize,
        (kind, document): (&str, String),
        reference: Reference,
        purpose: Purpose,
    ) {
        let plaintext = Plaintext { salt: Salt([7; 32]), kind: kind.to_owned(), document };
        let open = |bank| Wallet::open(&self.sandbox.path(&format!("net/bank{bank}"))).unwrap();
        let (from, to) = (open(from), open(0));
        let key = to.member_secret().unwrap().unwrap().message_key().into();
        let message =
            Message { receiver: to.id, commitment: plaintext.commitment().unwrap(), purpose };
        let letter = Some(Letter { key, plaintext: plaintext.pack().unwrap() });
        let bare = Payment::new(Name::lasting(reference), Action::Message(message.into()));
        let paid = ask(async {
            let teller = Teller::open(&Client::start(self.sandbox.light(&self.net)), from).await?;
            Ok(teller.pay(&[Payment { letter, ..bare }], Default::default()).await?.remove(0))
        });
        assert!(matches!(paid.unwrap(), Paid::Now(it) if !it.outcome.is_rejected()));
    }

    /// Leaves `bank1` too little for a return while `work` runs.
    pub(super) fn while_poor<T>(&self, work: impl FnOnce() -> T) -> T {
        let amount = format!("--amount {} --again", OPENING as i64 + self.paid());
        self.sandbox.ok(&format!("transfer --from net/bank1 --to test:9 {amount}"));
        let result = work();
        self.sandbox.ok(&format!("transfer --from test:9 --to net/bank1 {amount}"));
        result
    }
}

#[track_caller]
fn cause(status: u16, code: &str, answer: (u16, Value)) -> String {
    refused(status, code, answer)["error"]["message"].as_str().unwrap().to_owned()
}

/// A return with no `RtrId`, in the message `id`.
fn unnamed(id: &str, names: &str, sum: &str) -> String {
    repayment("", names, sum, "").replace("<RtrId></RtrId>", "").replace(">R<", &format!(">{id}<"))
}

/// One message with the transactions of two.
fn joined(one: &str, other: &str) -> String {
    let second = &other[other.find("<TxInf>").unwrap()..other.find("</PmtRtr>").unwrap()];
    one.replace("</PmtRtr>", &format!("{second}</PmtRtr>")).replace("<NbOfTxs>1", "<NbOfTxs>2")
}

fn quoted(xml: &str) -> String {
    let inner = format!("<SplmtryData><Envlp>{xml}</Envlp></SplmtryData>");
    document("camt.054.001.08", "BkToCstmrDbtCdtNtfctn", &inner)
}

/// It is too long to deliver, since it cannot be compressed.
fn attachment() -> String {
    let mut random = StdRng::seed_from_u64(1);
    let scan = hex::encode(Vec::from_iter((0..40_000).map(|_| random.random::<u8>())));
    format!(r#"<SplmtryData><Envlp><Scan xmlns="urn:example">{scan}</Scan></Envlp></SplmtryData>"#)
}

const FAR_AHEAD: &str = "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt>";

#[test]
fn each_return_that_is_called_settled_has_moved_its_own_money() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    let paid = about(&alder.transfer(&transfer(1), &birch, ACCEPT).0["id"]);
    let [first, second] = ["M-1", "M-2"].map(|id| unnamed(id, &paid, "2"));
    let twice = cause(400, "malformed", birch.post(&joined(&first, &first)));
    assert!(twice.contains("transaction 2") && town.paid() == 1250, "{twice}");
    assert_eq!([birch.send(&first), birch.send(&first)], ["ACSC"; 2]);
    assert_eq!((&*first_outcome(birch.post(&second)), town.paid()), ("settled", 1050));
}

#[test]
fn a_message_with_a_fault_in_any_transaction_sends_none() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    let [one, two] = [1, 2].map(|it| about(&alder.transfer(&transfer(it), &birch, ACCEPT).0["id"]));
    let sound = repayment("R-1", &one, "1", "");
    let second = |rest: &str| joined(&sound, &repayment("R-2", &two, "1", rest));
    for (xml, fault) in [
        (second(FAR_AHEAD), "due on 2999"),
        (sound.replace("<SttlmInf>", &format!("{FAR_AHEAD}<SttlmInf>")), "due on 2999"),
        (second(&attachment()), "too long"),
        (second(&agent("InstgAgt", "BANKDE00")), "another account"),
        (quoted(&sound), "camt.054"),
    ] {
        let said = cause(400, "malformed", birch.post(&xml));
        assert!(said.contains(fault), "{fault}: {said}");
    }
    assert_eq!(birch.send(&repayment("R-0", &two, "1", "")), "ACSC");
    let said = cause(409, "conflict", birch.post(&second("")));
    assert!(said.contains("transaction 2"), "{said}");

    let long = format!("<TxInf><CxlId>C-2</CxlId>{}</TxInf></Undrlyg>", attachment());
    let recalled = recall("K-1", "BANKDE01", 1);
    let elsewhere = recalled.replace("</TxInf>", &(agent("Assgne", "BANKDE00") + "</TxInf>"));
    for xml in [recalled.replace("</Undrlyg>", &long), quoted(&recalled), elsewhere] {
        refused(400, "malformed", alder.post(&xml));
    }
    // Under the same id, another recall would get a conflict.
    assert_eq!(alder.send(&recall("K-1", "BANKDE01", 2)), "ACTC");
    assert_eq!((&birch.receive::<1>()[0]["kind"], town.paid()), (&"camt.056".into(), 2400));
}

#[test]
fn a_quoted_answer_accepts_nothing_and_a_message_with_its_outcome_keeps_its_status() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    let id = std::thread::scope(|scope| {
        scope.spawn(|| alder.send(&transfer(1)));
        let [message] = birch.receive();
        let accepted = answer(&message["id"], ACCEPT);
        let quotation = birch.post(&quoted(&accepted));
        assert_eq!([birch.send(&accepted), birch.send(&quoted(&accepted))], ["ACSC"; 2]);
        refused(400, "malformed", quotation);
        about(&message["id"])
    });
    let (returned, recalled) = (repayment("R-1", &id, "1", ""), recall("K-1", "BANKDE01", 1));
    for xml in [returned.clone(), quoted(&returned), repayment("R-1", &id, "1", FAR_AHEAD)] {
        assert_eq!(birch.send(&xml), "ACSC");
    }
    assert_eq!([alder.send(&recalled), alder.send(&quoted(&recalled))], ["ACTC"; 2]);
    assert_eq!(town.paid(), 1150);
}

#[test]
fn a_rejected_return_is_not_paid_once_its_banks_secret_is_replaced() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    let [one, two] = [1, 2].map(|it| about(&alder.transfer(&transfer(it), &birch, ACCEPT).0["id"]));
    let by_uetr = |id, number| {
        let names = uetr(number) + r#"<OrgnlIntrBkSttlmAmt Ccy="EUR">12.50</OrgnlIntrBkSttlmAmt>"#;
        repayment(id, &names, "1", &agent("InstdAgt", "BANKDE00"))
    };
    let rejected = repayment("R-1", &one, "1", "");
    assert_eq!(town.while_poor(|| birch.send(&rejected)), "RJCT AM04");
    for _ in 0..2 {
        std::fs::remove_file(town.sandbox.path("net/bank1/member.secret")).unwrap();
        town.sandbox.ok("member key --from net/bank1 --lost");
    }
    assert_eq!((&*first_outcome(birch.post(&rejected)), town.paid()), ("rejected", 2500));

    // A rejection under the new secret stops no later return.
    assert_eq!(town.while_poor(|| birch.send(&repayment("R-2", &two, "1", ""))), "RJCT AM04");
    assert_eq!((&*birch.send(&by_uetr("R-3", 2)), town.paid()), ("ACSC", 2400));
    assert_eq!(alder.receive::<1>()[0].get("problem"), None);
}

#[test]
fn a_rejected_return_is_not_paid_after_the_loss_of_a_secret_that_the_register_lacks() {
    let town = Town::closed();
    let (sandbox, alder) = (&town.sandbox, town.gateway(0, ""));
    for (number, option) in [(1, "--lost"), (2, "")] {
        let (name, bic) = (format!("keyless{number}"), format!("MUTEDE0{number}"));
        sandbox.ok(&format!("account new {name}"));
        sandbox.ok(&format!("account open {name} --from test:0 --amount 1"));
        sandbox.ok(&format!("member add {name} --agent {bic} --from test:0"));
        sandbox.ok(&format!("member key --from {name} --no-publish"));
        let gateway = Gateway::start(sandbox, &format!("--from {name}"));
        let bank = Bank { gateway, cursor: Mutex::default() }.caught_up();
        assert_eq!(alder.send(&transfer(number).replace("BANKDE01", &bic)), "ACSC");
        let xml = repayment("R", &about(&bank.receive::<1>()[0]["id"]), "12.50", "");
        sandbox.ok(&format!("transfer --from {name} --to test:9 --amount 1000 --again"));
        assert_eq!(bank.send(&xml), "RJCT AM04");
        sandbox.ok(&format!("transfer --from test:9 --to {name} --amount 1000 --again"));
        std::fs::remove_file(sandbox.path(&format!("{name}/member.secret"))).unwrap();
        sandbox.ok(&format!("member key --from {name} {option}"));
        assert_eq!(first_outcome(bank.post(&xml)), "rejected");
    }
}

#[test]
#[ignore = "needs release 0.5.0, in KEYTURN_RELEASE_0_5"]
fn release_0_5_reads_a_return_with_no_id_and_its_own_are_recognised() {
    let town = Town::closed();
    let ([alder, old], birch) = ([0, 1].map(|it| town.old_gateway(it)), town.gateway(1, ""));
    let paid = [1, 2, 3].map(|it| about(&alder.transfer(&transfer(it), &old, ACCEPT).0["id"]));
    let [settled, rejected, new] = paid.map(|it| unnamed("M-1", &it, "2"));
    assert_eq!(old.send(&settled), "ACSC");
    assert_eq!(town.while_poor(|| old.send(&rejected)), "RJCT AM04");
    assert_eq!([&settled, &rejected, &new].map(|it| birch.send(it)), ["ACSC", "RJCT AM04", "ACSC"]);
    let ids = alder.receive::<2>().map(|it| texts(&it["xml"], &["RtrId"]));
    assert_eq!((ids, town.paid()), (["".to_owned(), "M-1".to_owned()], 3350));
}

#[test]
#[ignore = "needs release 0.5.0, in KEYTURN_RELEASE_0_5"]
#[should_panic(expected = "it passes for a resend")]
fn known_limit_a_second_return_is_told_from_an_equal_one_that_release_0_5_made_with_no_id() {
    let town = Town::closed();
    let ([alder, birch], old) = (town.both(), town.old_gateway(1));
    let paid = about(&alder.transfer(&transfer(1), &birch, ACCEPT).0["id"]);
    assert_eq!(old.send(&unnamed("M-1", &paid, "2")), "ACSC");
    assert_eq!(birch.post(&unnamed("M-2", &paid, "2")).0, 409, "it passes for a resend");
}

#[test]
#[ignore = "needs release 0.5.0, in KEYTURN_RELEASE_0_5"]
#[should_panic(expected = "it is paid")]
fn known_limit_a_rejected_return_stays_unpaid_after_release_0_5_has_replaced_the_secret() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    let xml =
        repayment("R-1", &about(&alder.transfer(&transfer(1), &birch, ACCEPT).0["id"]), "1", "");
    assert_eq!(town.while_poor(|| birch.send(&xml)), "RJCT AM04");
    std::fs::remove_file(town.sandbox.path("net/bank1/member.secret")).unwrap();
    assert!(town.old("member key --from net/bank1 --lost").output().unwrap().status.success());
    birch.post(&xml);
    assert_eq!(town.paid(), 1250, "it is paid");
}

#[test]
#[should_panic(expected = "it is paid")]
fn known_limit_a_rejected_return_stays_unpaid_after_a_new_secret_is_made_with_no_publish() {
    let town = Town::closed();
    let sandbox = &town.sandbox;
    sandbox.ok("account new keyless");
    sandbox.ok("account open keyless --from test:0 --amount 1");
    sandbox.ok("member add keyless --agent MUTEDEFF --from test:0");
    let start = || {
        sandbox.ok("member key --from keyless --no-publish");
        Bank { gateway: Gateway::start(sandbox, "--from keyless"), cursor: Mutex::default() }
    };
    let bank = start().caught_up();
    assert_eq!(town.gateway(0, "").send(&transfer(1).replace("BANKDE01", "MUTEDEFF")), "ACSC");
    let xml = repayment("R", &about(&bank.receive::<1>()[0]["id"]), "12.50", "");
    sandbox.ok("transfer --from keyless --to test:9 --amount 1000 --again");
    assert_eq!(bank.send(&xml), "RJCT AM04");
    sandbox.ok("transfer --from test:9 --to keyless --amount 1000 --again");
    std::fs::remove_file(sandbox.path("keyless/member.secret")).unwrap();
    let (_, answer) = start().post(&xml);
    assert!(!answer.to_string().contains("ACSC"), "it is paid");
}

/// Has a bank's own program return so many cents of `bank0`'s transaction `number`, and gives its problem.
fn problem_of_return(
    town: &Town,
    alder: &Bank,
    (from, number, attempt): (usize, u32, u32),
    cents: u64,
) -> String {
    let original = format!("3f2b8c1e7a454d099b6e{number:012}").parse().unwrap();
    let reference = Reference::of_return(town.id("net/bank0"), original, None, attempt);
    let xml = repayment("R", &uetr(number), &format!("{}.{:02}", cents / 100, cents % 100), "");
    town.post_raw(from, ("pacs.004", xml), reference, Purpose::Pay(Amount(cents)));
    let [listed] = alder.receive();
    assert!(listed["xml"].is_string() && listed["outcome"] == "settled", "{listed}");
    listed["problem"].as_str().unwrap_or("none").to_owned()
}

#[test]
fn only_the_paid_banks_first_return_of_at_most_the_amount_is_listed_as_sound() {
    let town = Town::of("--banks 3 --closed");
    let [alder, birch] = town.both();
    for (number, verdict) in [(1, ACCEPT), (2, ACCEPT), (3, DECLINE)] {
        alder.transfer(&transfer(number), &birch, verdict);
    }
    for (attempt, cents, expected) in [
        ((2, 1, 1), 1, "not the account"),
        ((1, 1, 1), 1000, "none"),
        ((1, 1, 2), 1250, "returned before"),
        ((1, 2, 1), 1251, "more than"),
        ((1, 3, 1), 1250, "has made the payment"),
        ((1, 9, 1), 1250, "has made the payment"),
    ] {
        let problem = problem_of_return(&town, &alder, attempt, cents);
        assert!(problem.contains(expected), "{attempt:?}: {problem}");
    }
}

#[test]
fn returns_whose_proofs_come_slowly_are_listed_in_several_pages() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    for number in 1..=12 {
        let paid = about(&alder.transfer(&transfer(number), &birch, ACCEPT).0["id"]);
        assert_eq!(birch.send(&repayment("R", &paid, "12.50", "")), "ACSC");
    }
    let slowly = Fault::Edit(Arc::new(|answer| {
        std::thread::sleep(Duration::from_secs(1));
        answer.to_vec()
    }));
    let relay = Relay::new(api(&town.net, 0), "/facts", slowly);
    let late = town.gateway(0, &format!("--node {}", relay.url));
    let (start, mut listed) = (alder.cursor.lock().clone(), Vec::new());
    *late.cursor.lock() = start;
    while listed.len() < 12 {
        let cursor = late.cursor.lock().clone();
        let page = late.page(&format!("cursor={cursor}"));
        assert!((1..12).contains(&page.len()), "{page:?}");
        listed.extend(page);
    }
    assert_eq!(listed, alder.receive::<12>());
}

#[test]
#[should_panic(expected = "both are sound")]
fn known_limit_a_second_return_under_the_first_attempt_has_a_problem() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    alder.transfer(&transfer(1), &birch, ACCEPT);
    let problems = [2, 1].map(|it| problem_of_return(&town, &alder, (1, 1, it), 1250));
    assert_ne!(problems, ["none"; 2], "both are sound");
}

#[test]
fn a_transfer_in_another_banks_name_has_a_problem_and_cannot_be_accepted() {
    let town = Town::of("--banks 3 --closed");
    let alder = town.gateway(0, "").caught_up();
    let xml = transfer(1).replace("BANKDE00", "BANKDE02").replace("BANKDE01", "BANKDE00");
    let reference = "3f2b8c1e7a454d099b6e000000000001".parse().unwrap();
    town.post_raw(1, ("pacs.008", xml.clone()), reference, Purpose::Hold(Amount(1250)));
    let [listed] = alder.receive();
    assert!(
        listed["problem"].as_str().is_some_and(|it| it.contains("another account")),
        "{listed}"
    );
    refused(400, "malformed", alder.post(&answer(&listed["id"], ACCEPT)));
    assert_eq!(alder.send(&answer(&listed["id"], DECLINE)), "RJCT AC04");

    // Nor does the gateway of a bank that has left the register send one.
    town.sandbox.ok("member remove BANKDE01 --from test:0");
    let other = xml.replace("0001<", "0002<");
    refused(400, "malformed", town.gateway(1, "--answer-within 1").post(&other));
}

fn details(amount: &str, debtor: &str) -> String {
    let (currency, sum) = amount.split_once(' ').unwrap();
    let amount = format!(r#"<IntrBkSttlmAmt Ccy="{currency}">{sum}</IntrBkSttlmAmt>"#);
    format!("<OrgnlTxRef>{amount}{}</OrgnlTxRef>", agent("DbtrAgt", debtor))
}

#[test]
fn a_bank_that_passes_a_payment_on_gets_the_status_of_the_leg_that_it_names() {
    let town = Town::of("--banks 3 --closed");
    let ([alder, birch], cedar) = (town.both(), town.gateway(2, "").caught_up());
    let hop = |from: u32| {
        agent("InstgAgt", &format!("BANKDE0{from}"))
            + &agent("InstdAgt", &format!("BANKDE0{}", from + 1))
    };
    for (number, debtor) in [(1, "ZZZZUS33"), (2, "BANKDE00")] {
        let leg = |from| {
            transfer(number).replace("BANKDE00", debtor).replace("<Dbtr>", &(hop(from) + "<Dbtr>"))
        };
        alder.transfer(&leg(0), &birch, ACCEPT);
        birch.transfer(&leg(1), &cedar, DECLINE);
        let asked =
            |agents: &str| enquiry(&(uetr(number) + agents + &details("EUR 12.50", debtor)));
        assert_eq!([0, 1].map(|it| birch.send(&asked(&hop(it)))), ["ACSC", "RJCT AC04"]);
        assert!(cause(400, "malformed", birch.post(&asked(""))).contains("InstgAgt"));
    }
}

#[test]
fn a_status_request_about_a_return_or_another_amount_gets_no_status_of_the_payment() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    let by_id = about(&alder.transfer(&transfer(1), &birch, ACCEPT).0["id"]);
    let by_uetr = about(&"M-1".into()) + &uetr(1) + &details("EUR 12.50", "BANKDE00");
    for names in [by_id, by_uetr] {
        assert_eq!(birch.send(&enquiry(&names)), "ACSC");
        for other in ["pacs.004", "camt.056"] {
            refused(400, "malformed", birch.post(&enquiry(&names.replace("pacs.008", other))));
        }
    }
    let passed_on = uetr(1) + &agent("InstgAgt", "BANKDE01") + &details("EUR 12.50", "BANKDE00");
    assert_eq!(alder.send(&enquiry(&passed_on)), "ACSC");
    for amount in ["USD 12.50", "EUR 12.505"] {
        let asked = enquiry(&(uetr(1) + &details(amount, "BANKDE00")));
        assert_eq!(first_outcome(alder.post(&asked)), "settled");
    }
}

#[test]
#[should_panic(expected = "it stays pending")]
fn known_limit_a_transaction_with_a_uetr_is_found_by_its_txid() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    alder.transfer(&transfer(1), &birch, ACCEPT);
    assert_eq!(alder.send(&enquiry("<OrgnlTxId>TX-1</OrgnlTxId>")), "ACSC", "it stays pending");
}
