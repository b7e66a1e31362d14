//! The kinds of message that a gateway reads.

use std::fmt;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Transfer,
    Report,
    Return,
    Enquiry,
    Recall,
    Resolution,
}

impl Kind {
    const ALL: [Self; 6] =
        [Self::Transfer, Self::Report, Self::Return, Self::Enquiry, Self::Recall, Self::Resolution];

    /// Such as `pacs.008`.
    pub fn name(self) -> &'static str {
        self.names().0
    }

    /// Its name, and that of the element below `Document`.
    fn names(self) -> (&'static str, &'static str) {
        match self {
            Self::Transfer => ("pacs.008", "FIToFICstmrCdtTrf"),
            Self::Report => ("pacs.002", "FIToFIPmtStsRpt"),
            Self::Return => ("pacs.004", "PmtRtr"),
            Self::Enquiry => ("pacs.028", "FIToFIPmtStsReq"),
            Self::Recall => ("camt.056", "FIToFIPmtCxlReq"),
            Self::Resolution => ("camt.029", "RsltnOfInvstgtn"),
        }
    }

    pub(crate) fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.name() == name)
    }

    /// The first version of pacs.008 names its body after itself.
    pub(crate) fn of_body(name: &str) -> Option<Self> {
        let first = (name == "pacs.008.001.01").then_some(Self::Transfer);
        Self::ALL.into_iter().find(|it| it.names().1 == name).or(first)
    }

    /// The one whose name `text` has, such as `pacs.008.001.08`.
    pub(crate) fn within(text: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| text.contains(it.name()))
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}
