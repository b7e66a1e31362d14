//! A bank's pacs.002, which accepts or declines credit transfers.

use itertools::Itertools;
use keyturn_chain::{ReasonCode, Verdict};

use crate::tree::{Document, Element};
use crate::{Error, MAX_TRANSACTIONS, Original, Result};

/// What the paid bank says of one credit transfer.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Answer {
    /// It has a `message`.
    pub original: Original,
    pub verdict: Verdict,
}

impl Answer {
    /// Those of a pacs.002. One with no transactions answers by the status of each group.
    pub(crate) fn all_of(Document { body, .. }: &Document) -> Result<Vec<Self>> {
        let groups = Vec::from_iter(body.all("OrgnlGrpInfAndSts"));
        let transactions = Vec::from_iter(body.all("TxInfAndSts"));
        let answers = match (&groups[..], transactions.is_empty()) {
            (_, true) => each(&groups, |group| Self::read(&Element::default(), Some(group)))?,
            ([only], false) => each(&transactions, |it| Self::read(it, Some(only)))?,
            (_, false) if groups.iter().all(|it| it.all("GrpSts").next().is_none()) => {
                each(&transactions, |it| Self::read(it, None))?
            }
            _ => return Err(Error::new("with several groups, give each status in TxInfAndSts")),
        };
        match answers.iter().map(|it| &it.original.message).duplicates().flatten().next() {
            Some(id) => Err(Error::new(format_args!("it answers {id} twice"))),
            None => Ok(answers),
        }
    }

    fn read(transaction: &Element, group: Option<&Element>) -> Result<Self> {
        let (original, nothing) = (Original::read(transaction, group)?, Element::default());
        if original.message.is_none() {
            return Err(Error::new("it needs the inbox's id in OrgnlMsgId"));
        }
        let group = group.unwrap_or(&nothing);
        let verdict = match (transaction.field("TxSts")?, group.field("GrpSts")?) {
            (Some("ACCP"), None | Some("ACCP" | "PART")) | (None, Some("ACCP")) => Verdict::Accept,
            (Some("RJCT"), None | Some("RJCT" | "PART")) | (None, Some("RJCT")) => {
                Verdict::Decline(reason([transaction, group])?)
            }
            _ => return Err(Error::new("TxSts is ACCP or RJCT, and any GrpSts agrees with it")),
        };
        Ok(Self { original, verdict })
    }
}

/// The first one that is given. The chain has room for a code, and for no text.
fn reason(givers: [&Element; 2]) -> Result<ReasonCode> {
    for reason in givers.into_iter().flat_map(|it| it.all("StsRsnInf")) {
        if let Some(code) = reason.field("Rsn/Cd")?.or(reason.field("Rsn/Prtry")?) {
            return code.parse().map_err(Error::new);
        }
    }
    Err(Error::new("RJCT needs a reason in StsRsnInf/Rsn/Cd, such as AC04"))
}

/// Reads a message's `transactions`. An error says which one it is about.
pub(crate) fn each<E, T>(
    transactions: impl IntoIterator<Item = E, IntoIter: ExactSizeIterator>,
    mut read: impl FnMut(E) -> Result<T>,
) -> Result<Vec<T>> {
    let transactions = transactions.into_iter();
    if !(1..=MAX_TRANSACTIONS).contains(&transactions.len()) {
        return Err(Error::new(format_args!("it must have 1 to {MAX_TRANSACTIONS} transactions")));
    }
    transactions.enumerate().map(|(at, it)| read(it).map_err(|it| it.in_transaction(at))).collect()
}
