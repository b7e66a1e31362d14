//! What each element of a pacs.008 is to a payment. One that is not listed here stops its message.

/// What the reader does with an element.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Text(Text),
    /// It holds listed elements, and no text.
    Group,
    /// Neither it nor anything in it says whether, when or whom to pay.
    Harmless,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Text {
    /// No transaction can be matched with its outcome unless this is readable.
    Essential,
    /// Only a transaction with no outcome yet needs this to be readable.
    Condition,
    /// Release 0.4.1 told two payments apart by it. Spaces and signs do not count, nor do the
    /// letters that a message in Latin-1 loses.
    Customer,
}

/// The kind of the element at `path` below `GrpHdr`.
pub(crate) fn in_header(path: &str) -> Option<Kind> {
    Some(match split(path) {
        ("MsgId" | "NbOfTxs" | "CtrlSum" | "TtlIntrBkSttlmAmt" | "IntrBkSttlmDt", "") => ESSENTIAL,
        ("XpryDtTm", "") | ("SttlmInf", "SttlmMtd") => CONDITION,
        ("SttlmInf", "") => Kind::Group,
        ("SttlmInf", rest) if matches!(split(rest).0, "SttlmAcct" | "ClrSys") => Kind::Harmless,
        ("CreDtTm" | "BtchBookg" | "PmtTpInf" | "InstgAgt", _) => Kind::Harmless,
        ("InstdAgt", rest) => return in_agent(rest),
        _ => return None,
    })
}

/// The kind of the element at `path` below `CdtTrfTxInf`.
pub(crate) fn in_transaction(path: &str) -> Option<Kind> {
    Some(match split(path) {
        ("PmtId", "InstrId" | "EndToEndId" | "TxId" | "UETR")
        | ("IntrBkSttlmAmt" | "IntrBkSttlmDt", "")
        | ("SttlmTmReq", "FrTm") => ESSENTIAL,
        ("SttlmTmReq", "TillTm" | "RjctTm") | ("AddtlDtTm", "XpryDtTm") => CONDITION,
        ("PmtId" | "SttlmTmReq" | "AddtlDtTm", "") => Kind::Group,
        ("PmtId", "ClrSysRef")
        | ("SttlmTmReq", "CLSTm")
        | ("AddtlDtTm", "AccptncDtTm" | "PoolgAdjstmntDt") => Kind::Harmless,
        ("InstdAgt" | "DbtrAgt" | "CdtrAgt", rest) => return in_agent(rest),
        _ if CUSTOMERS.contains(&path) => Kind::Text(Text::Customer),
        (name, _) if HARMLESS.iter().any(|names| names.contains(&name)) => Kind::Harmless,
        _ => return None,
    })
}

/// Versions 1 and 2 have `BIC` for `BICFI`.
fn in_agent(path: &str) -> Option<Kind> {
    let inner = match split(path) {
        ("" | "FinInstnId", inner) => inner,
        (name, _) => return (name == "BrnchId").then_some(Kind::Harmless),
    };
    Some(match split(inner) {
        ("BICFI" | "BIC", "") | ("ClrSysMmbId", "MmbId") => ESSENTIAL,
        ("ClrSysMmbId", "ClrSysId/Cd" | "ClrSysId/Prtry") => CONDITION,
        ("" | "ClrSysMmbId", "" | "ClrSysId") => Kind::Group,
        ("LEI" | "Nm" | "PstlAdr" | "Othr" | "NmAndAdr" | "PrtryId", _) => Kind::Harmless,
        _ => return None,
    })
}

fn split(path: &str) -> (&str, &str) {
    path.split_once('/').unwrap_or((path, ""))
}

const ESSENTIAL: Kind = Kind::Text(Text::Essential);
const CONDITION: Kind = Kind::Text(Text::Condition);

pub(crate) const CUSTOMERS: [&str; 6] = [
    "Dbtr/Nm",
    "DbtrAcct/Id/IBAN",
    "DbtrAcct/Id/Othr/Id",
    "Cdtr/Nm",
    "CdtrAcct/Id/IBAN",
    "CdtrAcct/Id/Othr/Id",
];

const HARMLESS: [&[&str]; 9] = [
    // Every payment is made at once, so a priority changes nothing. The times are of the past.
    &["PmtTpInf", "SttlmPrty", "SttlmTmIndctn", "AccptncDtTm", "PoolgAdjstmntDt"],
    // These explain the amount between the banks.
    &["InstdAmt", "XchgRate", "AgrdRate", "ChrgBr", "ChrgsInf", "Tax"],
    // These are the legs before and after this one.
    &["PrvsInstgAgt", "PrvsInstgAgt1", "PrvsInstgAgt2", "PrvsInstgAgt3", "InstgAgt"],
    &["PrvsInstgAgtAcct", "PrvsInstgAgt1Acct", "PrvsInstgAgt2Acct", "PrvsInstgAgt3Acct"],
    &["IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3", "DbtrAgtAcct", "CdtrAgtAcct"],
    &["IntrmyAgt1Acct", "IntrmyAgt2Acct", "IntrmyAgt3Acct"],
    // These are for the banks that get the message.
    &["UltmtDbtr", "InitgPty", "Dbtr", "DbtrAcct", "Cdtr", "CdtrAcct", "UltmtCdtr"],
    &["InstrForCdtrAgt", "InstrForNxtAgt", "MndtRltdInf", "PmtSgntr"],
    &["Purp", "RgltryRptg", "RltdRmtInf", "RmtInf", "SplmtryData"],
];

/// Whether the text at `path` may be an id of the bank that sends the message.
pub(crate) fn may_name_sender(path: &str) -> bool {
    let roles = ["InstgAgt", "DbtrAgt", "IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3"];
    roles.contains(&split(path).0)
        && ["/BICFI", "/BIC", "/MmbId"].iter().any(|id| path.ends_with(id))
}
