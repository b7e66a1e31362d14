//! What a bank's systems or another bank can give a gateway, beyond a pacs.008's own reading. Whatever the
//! sender's gateway seals passes the checks of the receiver's, and is written as it can be read again.

use std::sync::LazyLock;

use keyturn_chain::{
    AccountId, Action, Amount, Annex, Details, Entry, Listing, Mailbox, Outcome, Pledge, Purpose,
    Reference, Register, Role, Row,
};
use keyturn_crypto::{MemberSecret, ProtocolVersion, Salt};
use keyturn_iso20022::{Currency, Directory, Other, Plaintext, Recipient, Scheme, Submission};

const RECEIVER: AccountId = AccountId([1; 32]);
const SENDER: AccountId = AccountId([2; 32]);

static BANK: LazyLock<(MemberSecret, Currency, Directory)> = LazyLock::new(|| {
    let (secret, account) = (MemberSecret::from_seed(&[1; 32]), RECEIVER);
    let listing =
        Listing { agent: "BBBBFRPP".parse().expect("it is a BIC"), account, is_current: true };
    let mailbox =
        Mailbox { account, secret: secret.fingerprint(), key: Some(secret.message_key()) };
    let register =
        Register { is_on: true, rows: vec![Row::Listing(listing), Row::Mailbox(mailbox)] };
    (
        secret,
        Currency::new("EUR", None).expect("it is one"),
        Directory::default().with_register(&register),
    )
});

pub fn check(input: &[u8]) {
    drop(Plaintext::unpack(input));
    for kind in ["pacs.008", "pacs.004", "camt.056", "camt.029"] {
        let Ok(document) = String::from_utf8(input.to_vec()) else { break };
        let plaintext = Plaintext { salt: Salt([1; 32]), kind: kind.to_owned(), document };
        let (commitment, purpose) = (plaintext.commitment().unwrap_or_default(), Purpose::Tell);
        let message = keyturn_chain::Message { receiver: RECEIVER, commitment, purpose };
        drop(receive(&plaintext, Reference([0; 16]), &Action::Message(message.into())));
    }
    for (plaintext, reference, action) in sealed(input).unwrap_or_default() {
        let listed =
            receive(&plaintext, reference, &action).expect("an honest message has no problem");
        let again = Plaintext { document: listed, ..plaintext.clone() };
        assert_eq!(again.content(), plaintext.content(), "the inbox lists another message");
    }
}

/// What a gateway would send for `input`.
fn sealed(input: &[u8]) -> keyturn_iso20022::Result<Vec<(Plaintext, Reference, Action)>> {
    let (secret, currency, directory) = &*BANK;
    let mut all = Vec::new();
    let now = "2027-01-05T00:00Z[UTC]".parse().expect("it is a time");
    match Submission::parse(input)? {
        Submission::Other(Other::Answers(_), _) => {}
        Submission::Other(Other::Enquiries(all), _) => {
            for it in all {
                drop((it.original.references(directory, &SENDER), it.asked(&SENDER, directory)));
            }
        }
        Submission::Transfers(message) => {
            let (first_version, answer_within) = (ProtocolVersion::V7, Default::default());
            let scheme = Scheme {
                account: SENDER,
                secret,
                currency,
                directory,
                now,
                first_version,
                answer_within,
            };
            let plan = scheme.plan(&message)?;
            message.objection_of(&SENDER, directory).map_or(Ok(()), Err)?;
            if let Some(objection) = plan[0].objection.clone() {
                // The plan runs the receiver's check, which would hide what that wrongly refuses.
                assert!(
                    !objection.to_string().contains("the other bank would refuse"),
                    "{objection}"
                );
                return Err(objection);
            }
            for it in plan {
                let unpacked =
                    it.delivery.map(|it| Plaintext::unpack(&it.plaintext).expect("it was packed"));
                all.extend(unpacked.map(|plaintext| (plaintext, it.reference, it.action)));
            }
        }
        Submission::Other(Other::Returns(returns), _) => {
            for it in returns {
                let reference = it
                    .original
                    .references(directory, &RECEIVER)
                    .pop()
                    .unwrap_or(Reference([3; 16]));
                let (amount, details) = (Amount(9999), Details::NONE);
                let payment =
                    Pledge { sender: RECEIVER, reference, receiver: SENDER, amount, details };
                let attempt = it.of(&payment, currency, directory, &now)?.attempt(2, secret);
                all.push((attempt.plaintext, attempt.reference, attempt.message));
            }
        }
        Submission::Other(Other::Tellings(tellings), _) => {
            for it in tellings {
                let (action, plaintext) = it.order(SENDER, it.receiver(directory)?, secret);
                all.push((plaintext, it.reference(RECEIVER), action));
            }
        }
    }
    Ok(all)
}

fn receive(
    plaintext: &Plaintext,
    reference: Reference,
    action: &Action,
) -> keyturn_iso20022::Result<String> {
    let Action::Message(message) = action else { unreachable!("only a message has a plaintext") };
    let (role, outcome) = match message.purpose {
        Purpose::Hold(_) => (Role::Creditor, Outcome::Held),
        Purpose::Pay(_) => (Role::Receiver, Outcome::Settled),
        Purpose::Tell => (Role::Told, Outcome::Delivered),
    };
    let (height, position, transfer, details, balance) = Default::default();
    let (annex, amount) = (
        Some(Annex::Message(message.commitment).into()),
        message.purpose.amount().unwrap_or_default(),
    );
    let entry = Entry {
        height,
        position,
        transfer,
        reference,
        details,
        annex,
        role,
        counterparty: SENDER,
        amount,
        outcome,
        balance,
    };
    let recipient = Recipient { account: RECEIVER, currency: &BANK.1, directory: &BANK.2 };
    Ok(recipient.check(plaintext, &entry)?.write(1))
}

pub fn seeds() -> Vec<Vec<u8>> {
    let transfer = include_str!("../../iso20022/tests/iso20022/transfer.xml");
    let supplement = r#"<SplmtryData><Envlp><x:a xmlns:x="u" x:b="&amp;" xml:lang="fr">1 <c xmlns="">2</c></x:a></Envlp></SplmtryData></CdtTrfTxInf>"#;
    let document = |definition: &str, body: &str, inner: String| {
        format!(
            r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}"><{body}>{inner}</{body}></Document>"#
        )
    };
    let names = "<OrgnlGrpInf><OrgnlMsgId>I</OrgnlMsgId><OrgnlMsgNmId>N</OrgnlMsgNmId></OrgnlGrpInf><OrgnlTxId>T</OrgnlTxId>";
    let (header, agent) = (
        "<GrpHdr><MsgId>M</MsgId><CreDtTm>2027-01-04T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>",
        "<FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId>",
    );
    let assignment = format!(
        "<Assgnmt><Id>K</Id><Assgnr><Pty/></Assgnr><Assgne><Agt>{agent}</Agt></Assgne><CreDtTm>2027-01-04T09:00:00Z</CreDtTm></Assgnmt>"
    );
    let (reason, sum) = (
        "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>",
        r#"<RtrdIntrBkSttlmAmt Ccy="EUR">1.5</RtrdIntrBkSttlmAmt>"#,
    );
    let packed =
        Plaintext { salt: Salt([1; 32]), kind: "pacs.008".into(), document: transfer.into() }
            .pack();
    let documents = [
        transfer.replace("</CdtTrfTxInf>", supplement),
        document(
            "pacs.002.001.10",
            "FIToFIPmtStsRpt",
            format!("<TxInfAndSts>{names}<TxSts>RJCT</TxSts>{reason}</TxInfAndSts>"),
        ),
        document(
            "pacs.004.001.09",
            "PmtRtr",
            format!("{header}<TxInf>{names}{sum}<InstdAgt>{agent}</InstdAgt></TxInf>"),
        ),
        document("pacs.028.001.03", "FIToFIPmtStsReq", format!("{header}<TxInf>{names}</TxInf>")),
        document(
            "camt.056.001.08",
            "FIToFIPmtCxlReq",
            format!(
                "{assignment}<Undrlyg><TxInf>{names}</TxInf><TxInf><CxlId>C</CxlId></TxInf></Undrlyg>"
            ),
        ),
        document(
            "camt.029.001.09",
            "RsltnOfInvstgtn",
            format!("{assignment}<Sts><Conf>RJCR</Conf></Sts>"),
        ),
    ];
    documents.map(Vec::from).into_iter().chain([packed.expect("it is short").to_vec()]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_seeds_are_valid_enough_to_be_sealed() {
        let letters = |it: &Vec<u8>| Some(sealed(it).ok()?.len());
        assert_eq!(Vec::from_iter(seeds().iter().filter_map(letters)), [1, 0, 1, 0, 2, 1]);
    }

    #[test]
    fn every_letter_of_the_seeds_is_packed_for_its_receiver() {
        let recipient = Recipient { account: RECEIVER, currency: &BANK.1, directory: &BANK.2 };
        for (plaintext, reference, action) in seeds().iter().flat_map(|it| sealed(it)).flatten() {
            let Action::Message(order) = &action else { panic!("it is no message") };
            recipient.pack(&plaintext, (SENDER, reference), order).unwrap();
        }
    }
}
