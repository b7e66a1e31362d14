//! What one bank seals, and what the other makes of it.

use keyturn_chain::{
    Action, Amount, Annex, Capsule, Details, Entry, Height, Listing, Mailbox, Opener, Outcome,
    Pledge, Reference, Register, Role, Row, TransferId, Verdict, encode,
};
use keyturn_crypto::{Hash, Salt};
use keyturn_iso20022::{
    Answer, MAX_DOCUMENT_BYTES, Other, Plaintext, Received, Recipient, Result, Return, Submission,
    Telling,
};

use crate::schemas::{assert_valid, public};
use crate::{Bank, TRANSFER, account, edited, transaction};

pub const HEADER: &str = "<MsgId>M</MsgId><CreDtTm>2027-01-04T09:00:00Z</CreDtTm>";

impl Bank {
    /// The account 1 has a message key. With an `agent`, the register is on and gives it that.
    pub fn sealing(mut self, agent: Option<&str>) -> Self {
        let (account, secret) = (account(1), self.secret.fingerprint());
        let listing =
            agent.map(|it| Listing { agent: it.parse().unwrap(), account, is_current: true });
        let mailbox =
            Row::Mailbox(Mailbox { account, secret, key: Some(self.secret.message_key()) });
        let rows = listing.map(Row::Listing).into_iter().chain([mailbox]).collect();
        self.directory = self.directory.with_register(&Register { is_on: agent.is_some(), rows });
        self
    }

    fn check(
        &self,
        plaintext: &Plaintext,
        reference: Reference,
        action: &Action,
    ) -> Result<Received> {
        let Action::Message(message) = action else { panic!("{action:?} has no message") };
        let (role, outcome) = match message.purpose {
            keyturn_chain::Purpose::Hold(_) => (Role::Creditor, Outcome::Held),
            keyturn_chain::Purpose::Pay(_) => (Role::Receiver, Outcome::Settled),
            keyturn_chain::Purpose::Tell => (Role::Told, Outcome::Delivered),
        };
        let entry = Entry {
            height: Height(1),
            position: 0,
            transfer: TransferId::default(),
            reference,
            details: Details::NONE,
            annex: Some(Annex::Message(message.commitment).into()),
            role,
            counterparty: account(0),
            amount: message.purpose.amount().unwrap_or_default(),
            outcome,
            balance: Amount(0),
        };
        let Self { currency, directory, .. } = self;
        Recipient { account: message.receiver, currency, directory }.check(plaintext, &entry)
    }

    /// Each transaction as the other bank's inbox lists it.
    pub fn delivered(&self, text: &str) -> Vec<String> {
        let deliver = |it: keyturn_iso20022::Instruction| {
            let sealed = it.delivery.unwrap().plaintext;
            assert_eq!(sealed.len() % 128, 0);
            self.check(&Plaintext::unpack(&sealed).unwrap(), it.reference, &it.action)
                .unwrap()
                .write(7)
        };
        self.plan(text).unwrap().into_iter().map(deliver).collect()
    }
}

/// Reads a message of the kind that `take` takes, which must have no objection.
fn read<T>(text: impl AsRef<[u8]>, take: impl FnOnce(Other) -> Option<T>) -> Result<T> {
    let Submission::Other(other, objection) = Submission::parse(text.as_ref())? else { panic!() };
    objection.map_or_else(|| Ok(take(other).unwrap()), Err)
}

fn answers(text: impl AsRef<[u8]>) -> Result<Vec<Answer>> {
    read(text, |it| if let Other::Answers(all) = it { Some(all) } else { None })
}

pub fn returns(text: &str) -> Result<Vec<Return>> {
    read(text, |it| if let Other::Returns(all) = it { Some(all) } else { None })
}

fn tellings(text: &str) -> Result<Vec<Telling>> {
    read(text, |it| if let Other::Tellings(all) = it { Some(all) } else { None })
}

pub fn document(definition: &str, body: &str, inner: &str) -> String {
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}"><{body}>{inner}</{body}></Document>"#
    )
}

/// Two transactions with totals, prefixes, and supplements in other namespaces.
fn rich() -> String {
    let supplement = r#"<SplmtryData><Envlp><x:Note xmlns:x="urn:x" x:by="a&amp;b" xml:lang="fr">1 &lt; <plain xmlns="">2</plain></x:Note></Envlp></SplmtryData>"#;
    let second = transaction()
        .replace("0001<", "0002<")
        .replace("12.50", "1")
        .replace("</Cdtr>", &format!("</Cdtr>{supplement}"));
    let totals = r#"<NbOfTxs>2</NbOfTxs><CtrlSum>13.5</CtrlSum><TtlIntrBkSttlmAmt Ccy="EUR">13.50</TtlIntrBkSttlmAmt>"#;
    edited("</FIToFI", &format!("{second}{supplement}</FIToFI"))
        .replace("<NbOfTxs>1</NbOfTxs>", totals)
}

#[test]
fn each_transaction_is_delivered_alone_with_all_that_it_says() {
    let [one, two] = &Bank::usual().sealing(Some("BBBBFRPP")).delivered(&rich())[..] else {
        panic!()
    };
    let header = r#"<MsgId>00000000000000000000000000000007</MsgId><CreDtTm>2027-01-04T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><TtlIntrBkSttlmAmt Ccy="EUR">1</TtlIntrBkSttlmAmt>"#;
    let note = r#"<Note xmlns:n0="urn:x" n0:by="a&amp;b" xml:lang="fr" xmlns="urn:x">1 &lt; <plain xmlns="">2</plain></Note>"#;
    assert!(two.contains(header) && !two.contains("12.50"), "{two}");
    assert_eq!([one, two].map(|it| it.matches(note).count()), [1, 2], "{two}");
}

#[test]
fn a_transaction_that_fails_its_schema_is_neither_sent_nor_believed() {
    let bank = Bank::usual().sealing(None);
    let honest = bank.only(TRANSFER);
    let sealed = Plaintext::unpack(&honest.delivery.unwrap().plaintext).unwrap();
    for (old, new, cause) in [
        ("SLEV", "FREE", "CdtTrfTxInf/ChrgBr must be DEBT or"),
        ("<Nm>Ann Lee</Nm>", "<Nm>Ann</Nm><Nm>Lee</Nm>", "Dbtr may not have Nm there"),
        ("<ChrgBr>SLEV</ChrgBr>", "", "needs ChrgBr before Dbtr"),
        ("Ann Lee", &"A".repeat(141), "Dbtr/Nm must have 1 to 140"),
        ("2027-01-04T09:00:00Z", "2027-02-30T09:00:00Z", "CreDtTm must be like"),
    ] {
        let refusal = bank.plan(&edited(old, new)).unwrap_err().to_string();
        assert!(refusal.contains(cause), "{refusal}");
        let forged = Plaintext { document: sealed.document.replace(old, new), ..sealed.clone() };
        let problem = bank.check(&forged, honest.reference, &honest.action).unwrap_err();
        assert!(problem.to_string().contains(cause), "{problem}");
    }
    let unknown = repayment(HEADER, "<Note/>");
    assert!(returns(&unknown).unwrap_err().to_string().contains("have Note"));
}

#[test]
fn another_version_is_delivered_as_the_one_whose_schema_is_known() {
    let bank = Bank::usual().sealing(None);
    let older = edited("001.08", "001.02").replace("BICFI", "BIC").replace(">12.50<", "> 12.50\n<");
    for other in [older, edited("001.08", "001.13")] {
        assert_eq!(bank.delivered(&other), bank.delivered(TRANSFER));
    }
}

#[test]
fn only_an_instant_payments_deadline_counts_from_its_acceptance() {
    let (bank, now) = (Bank::usual().sealing(None), 1_799_096_400_000);
    let instant = |time| {
        edited("</GrpHdr>", "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf></GrpHdr>")
            .replace("2025-01-04T09:00:00.250Z", time)
    };
    let texts =
        [TRANSFER.to_owned(), instant("2027-01-04T20:59:58Z"), instant("2030-01-01T00:00:00Z")];
    assert_eq!(texts.map(|it| bank.only(&it).deadline().unwrap() - now), [7000, 5000, 7000]);
}

#[test]
fn a_plaintext_unpacks_only_within_its_bound() {
    let plaintext = |length| Plaintext {
        salt: Salt([1; 32]),
        kind: "pacs.008".into(),
        document: "a".repeat(length),
    };
    let longest = plaintext(MAX_DOCUMENT_BYTES);
    assert_eq!(Plaintext::unpack(&longest.pack().unwrap()), Ok(longest));
    plaintext(MAX_DOCUMENT_BYTES + 1).pack().unwrap_err();
    let (mut bomb, mut deflate) = ([0; 1024], zlib_rs::Deflate::new(6, false, 15));
    let status = deflate.compress(
        &vec![b'a'; MAX_DOCUMENT_BYTES + 1],
        &mut bomb,
        zlib_rs::DeflateFlush::Finish,
    );
    assert_eq!(status, Ok(zlib_rs::Status::StreamEnd));
    let sealed = |packing: u8, bytes: &[u8]| encode(&([1u8; 32], "pacs.008", packing, bytes));
    for wrong in [sealed(1, &bomb), sealed(2, b"a"), sealed(0, &[0xff]), vec![0xff; 64]] {
        Plaintext::unpack(&wrong).unwrap_err();
    }
    assert_eq!(Plaintext::unpack(&sealed(0, b"a")), Ok(plaintext(1)));
}

/// The file was made from the specification, with other libraries. What was once sealed must always open.
#[test]
fn a_letter_that_another_program_has_sealed_opens() {
    let (encapsulation, letter) = include_bytes!("sealed.bin").split_at(1120);
    let key = Bank::usual().secret.opening_keys().next().unwrap();
    let capsule = Capsule { key: key.fingerprint(), encapsulation: encapsulation.into() };
    let opener = Opener::new((&key, &capsule), Hash([2; 32]), account(3), account(4)).unwrap();
    let opened = opener.open(Reference([5; 16]), Hash([6; 32]), letter).unwrap();
    let (kind, document) = ("pacs.008".into(), "<Document/>".into());
    assert_eq!(Plaintext::unpack(&opened), Ok(Plaintext { salt: Salt([7; 32]), kind, document }));
}

#[test]
fn an_answer_says_one_thing_of_one_message() {
    let group = |status| {
        format!("<OrgnlGrpInfAndSts><OrgnlMsgId>ID</OrgnlMsgId>{status}</OrgnlGrpInfAndSts>")
    };
    let own = |status| format!("<TxInfAndSts><TxSts>{status}</TxSts></TxInfAndSts>");
    let read = |inner: &str| answers(document("pacs.002.001.10", "FIToFIPmtStsRpt", inner));
    let declined = group("<GrpSts>RJCT</GrpSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>");
    assert_eq!(read(&declined).unwrap()[0].verdict, Verdict::Decline("AC04".parse().unwrap()));
    assert_eq!(read(&(group("") + &own("ACCP"))).unwrap()[0].verdict, Verdict::Accept);
    for (wrong, cause) in [
        (declined + &own("ACCP"), "agrees"),
        (own("ACCP"), "OrgnlMsgId"),
        (group("") + &own("ACCP") + &own("ACCP"), "twice"),
        (group("") + &own("ACCP</TxSts><TxSts>RJCT"), "twice"),
        (group("") + &own("ACSP"), "ACCP or RJCT"),
        (String::new(), "1 to 10000"),
    ] {
        assert!(read(&wrong).unwrap_err().to_string().contains(cause), "{wrong}");
    }
}

pub fn repayment(header: &str, more: &str) -> String {
    let own = format!(
        r#"<RtrId>R</RtrId><OrgnlTxId>T</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy="EUR">1.50</RtrdIntrBkSttlmAmt>{more}"#
    );
    let settlement = "<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>";
    document(
        "pacs.004.001.09",
        "PmtRtr",
        &format!("<GrpHdr>{header}{settlement}</GrpHdr><TxInf>{own}</TxInf>"),
    )
}

fn returned(bank: &Bank, text: &str, number: u32) -> keyturn_iso20022::Attempt {
    repaid(bank, text).attempt(number, &bank.secret)
}

/// `text` as a return of 2.00 on 5 January 2027.
pub fn repaid(bank: &Bank, text: &str) -> keyturn_iso20022::Repayment {
    let (sender, receiver, reference) = (account(1), account(0), Reference([3; 16]));
    let payment =
        Pledge { sender, reference, receiver, amount: Amount(200), details: Details::NONE };
    let now = "2027-01-05T08:00Z[UTC]".parse().unwrap();
    returns(text).unwrap()[0].of(&payment, &bank.currency, &bank.directory, &now).unwrap()
}

fn recall(case: &str) -> Telling {
    let agent = "<Agt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></Agt>";
    let assignment = format!(
        "<Id>{case}</Id><Assgnr>{agent}</Assgnr><Assgne>{agent}</Assgne><CreDtTm>2027-01-04T09:00:00Z</CreDtTm>"
    );
    let inner = format!(
        "<Assgnmt>{assignment}</Assgnmt><Undrlyg><TxInf><CxlId>C</CxlId></TxInf></Undrlyg>"
    );
    tellings(&document("camt.056.001.08", "FIToFIPmtCxlReq", &inner)).unwrap().remove(0)
}

#[test]
fn each_transaction_of_a_recall_is_the_message_that_it_would_be_alone() {
    let (bank, agent) =
        (Bank::usual(), "<Agt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></Agt>");
    let read = |rest: &str| {
        let inner = format!(
            "<Assgnmt><Id>K</Id><Assgnr>{agent}</Assgnr><Assgne>{agent}</Assgne><CreDtTm>2027-01-04T09:00:00Z</CreDtTm></Assgnmt>{rest}"
        );
        let text = document("camt.056.001.08", "FIToFIPmtCxlReq", &inner);
        let order = |it: Telling| {
            (it.reference(account(1)), it.order(account(0), account(1), &bank.secret))
        };
        tellings(&text).map(|all| Vec::from_iter(all.into_iter().map(order)))
    };
    let own = ["<CxlId>C</CxlId>", "<OrgnlTxId>1</OrgnlTxId>", "<OrgnlTxId>2</OrgnlTxId>"];
    let [one, two, three] = own.map(|it| format!("<TxInf>{it}</TxInf>"));
    let count = |count| format!("<CtrlData><NbOfTxs>{count}</NbOfTxs></CtrlData>");
    let groups = format!("<Undrlyg>{one}{two}</Undrlyg><Undrlyg>{three}</Undrlyg>");
    let all = read(&(count(3) + &groups)).unwrap();
    assert_eq!(all.len(), 3);
    for ((reference, (action, plaintext)), own) in all.iter().zip([&one, &two, &three]) {
        let alone = read(&format!("{}<Undrlyg>{own}</Undrlyg>", count(1))).unwrap().remove(0);
        assert_eq!((reference, action), (&alone.0, &alone.1.0));
        bank.check(plaintext, *reference, action).unwrap();
    }
    for (wrong, cause) in [
        (count(2) + &groups, "should be 3"),
        (format!("<Undrlyg>{two}{two}</Undrlyg>"), "same ids"),
        (groups.clone() + "<Undrlyg/>", "needs a TxInf"),
    ] {
        assert!(read(&wrong).unwrap_err().to_string().contains(cause), "{wrong}");
    }
}

/// Orders keep their commitments for ever, so the specification gives these two contents.
#[test]
fn a_return_and_a_recall_commit_to_all_but_what_a_resend_may_change() {
    let bank = Bank::usual();
    let first = returned(&bank, &repayment(HEADER, ""), 3);
    let content = r#"<TxInf><RtrId>R</RtrId><OrgnlTxId>T</OrgnlTxId><OrgnlClrSysRef>03030303030303030303030303030303</OrgnlClrSysRef><RtrdIntrBkSttlmAmt Ccy="EUR">1.5</RtrdIntrBkSttlmAmt></TxInf>"#;
    assert_eq!(first.plaintext.content().unwrap(), content);
    let resent =
        repayment(&HEADER.replace(">M<", ">N<"), "<IntrBkSttlmDt>2027-01-05</IntrBkSttlmDt>");
    assert_eq!(returned(&bank, &resent, 3).message, first.message);
    assert_ne!(
        returned(&bank, &repayment(HEADER, "<ChrgBr>SLEV</ChrgBr>"), 3).message,
        first.message
    );
    bank.check(&first.plaintext, first.reference, &first.message).unwrap();
    bank.check(&first.plaintext, Reference([3; 16]), &first.message).unwrap_err();

    let [(action, plaintext), (again, _)] =
        ["K", "L"].map(|it| recall(it).order(account(0), account(1), &bank.secret));
    let agent = "<Agt><FinInstnId><BICFI>BBBBFRPPXXX</BICFI></FinInstnId></Agt>";
    let content = format!(
        "<Assgnmt><Assgnr>{agent}</Assgnr><Assgne>{agent}</Assgne></Assgnmt><Undrlyg><TxInf><CxlId>C</CxlId></TxInf></Undrlyg>"
    );
    assert_eq!((plaintext.content().unwrap(), &again), (content, &action));
    bank.check(&plaintext, recall("K").reference(account(1)), &action).unwrap();
    bank.check(&plaintext, recall("K").reference(account(2)), &action).unwrap_err();
}

#[test]
#[ignore = "needs xmllint, and the public samples beside KEYTURN_VECTORS"]
fn every_delivered_document_is_valid() {
    let bank = Bank::usual().sealing(None);
    for text in
        [&rich(), include_str!("full.xml")].into_iter().filter(|it| it.contains("pacs.008.001.08"))
    {
        bank.delivered(text).iter().for_each(|it| assert_valid("pacs.008.001.08", it));
    }
    for (name, currency, agent) in [
        ("cbpr-2026", "RON", "BTRLRO22"),
        ("cbpr-min", "EUR", "OPQRUSUV"),
        ("fedwire-basic", "USD", "USABA:021040078"),
        ("fedwire-scenario5", "USD", "USABA:231981435"),
        ("fedwire-variation4", "USD", "USABA:021040078"),
        ("rtp", "USD", "USABA:000000010"),
    ] {
        let text = std::fs::read_to_string(public(&format!("samples/pacs.008.001.08-{name}.xml")));
        assert_valid(
            "pacs.008.001.08",
            &Bank::new(currency, &[]).sealing(Some(agent)).delivered(&text.unwrap())[0],
        );
    }
    let later = std::fs::read_to_string(public("samples/pacs.008.001.13-sepa.xml")).unwrap();
    let delivered = Bank::new("EUR", &[]).sealing(Some("BNPAFRPP")).delivered(&later);
    assert_valid("pacs.008.001.08", &delivered[0]);
    let it = returned(&bank, &repayment(HEADER, ""), 1);
    assert_valid(
        "pacs.004.001.09",
        &bank.check(&it.plaintext, it.reference, &it.message).unwrap().write(1),
    );
    let declined = std::fs::read(public("samples/pacs.002.001.10-rtp-rejected.xml")).unwrap();
    assert_eq!(answers(&declined).unwrap()[0].verdict, Verdict::Decline("AC03".parse().unwrap()));
}
