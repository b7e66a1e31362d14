//! A pacs.008 is refused, or gives one status for each transaction, whatever text it holds. No
//! reference is paid twice in it, and its encoding changes nothing.

use std::collections::HashSet;

use keyturn_chain::{Action, Outcome, Reason};
use keyturn_crypto::{MemberSecret, ProtocolVersion};
use keyturn_iso20022::{Currency, Directory, Ending, Message, Proved, Scheme};

pub fn check(input: &[u8]) {
    let Ok(message) = Message::parse(input) else { return };
    // With a zero among its first bytes, it is UTF-16 already.
    if let Ok(text) = str::from_utf8(input)
        && !input[..2].contains(&0)
    {
        let wide = [0xfeff].into_iter().chain(text.trim_start_matches('\u{feff}').encode_utf16());
        let wide = Vec::from_iter(wide.flat_map(u16::to_le_bytes));
        assert_eq!(Message::parse(&wide).as_ref(), Ok(&message), "the encoding matters");
    }
    let (currency, mut directory) =
        (&Currency::new("EUR", None).expect("it is one"), Directory::default());
    directory
        .insert("BBBBFRPP", None, "ab".repeat(32).parse().expect("it is an id"))
        .expect("it is new");
    let now = "2027-01-05T00:00Z[UTC]".parse().expect("it is a time");
    let plan = Scheme {
        currency,
        directory: &directory,
        now,
        account: Default::default(),
        secret: &MemberSecret::from_seed(&[1; 32]),
        first_version: ProtocolVersion::V5,
        answer_within: Default::default(),
    }
    .plan(&message);
    let Ok(plan) = plan else { return };
    let (mut seen, mut paid) =
        (HashSet::new(), plan.iter().filter(|it| it.action != Action::Cancel));
    assert!(paid.all(|it| seen.insert(it.reference)), "a reference is paid twice");
    let outcome = Outcome::Rejected(Reason::Cancelled);
    let proved = Proved { id: Default::default(), height: Default::default(), outcome };
    let statuses =
        Vec::from_iter(plan.iter().filter_map(|it| it.status(Ending::Own(proved), false)));
    assert_eq!(message.report(&statuses, 0, 0).matches("<TxSts>").count(), statuses.len());
}

pub fn seeds() -> Vec<Vec<u8>> {
    let plain = include_str!("../../iso20022/tests/iso20022/transfer.xml");
    let more = "<CtrlSum>12.5</CtrlSum><InstdAgt/><SttlmTmReq><FrTm>10:00:00Z</FrTm></SttlmTmReq>";
    let rich =
        plain.replace("<ChrgBr>SLEV</ChrgBr>", more).replace("INV", "&lt;&#65;<![CDATA[&]]>");
    let supplement = format!("{more}</GrpHdr><SplmtryData><a/></SplmtryData>");
    [plain, &rich, &plain.replace("</GrpHdr>", &supplement)].map(Vec::from).into()
}
