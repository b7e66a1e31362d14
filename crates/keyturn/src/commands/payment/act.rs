//! One order that is sent at once, or else drafted for signers who keep their keys apart.

use std::path::{Path, PathBuf};

use keyturn_chain::{Action, Details, Height, Order, Reference};
use keyturn_client::ReferenceText;
use keyturn_payments::drafts::Request;
use keyturn_payments::{Payroll, Purpose, Row};

use super::summary::Summary;
use crate::commands::sending::{Sending, require_named};
use crate::destination::Destination;
use crate::failure::Result;
use crate::output::Report;
use crate::party::Party;
use crate::paying::notices;
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Acting {
    #[command(flatten)]
    pub sending: Sending,
    /// Send nothing, and write the order to this file for `payment sign`. That needs no key, and
    /// is how an account of several holders orders it
    #[arg(long, value_name = "FILE", conflicts_with = "receipt")]
    draft: Option<PathBuf>,
}

impl Acting {
    pub fn is_draft(&self) -> bool {
        self.draft.is_some()
    }

    pub fn run(&self, source: &Source, from: &Party, action: Action) -> Result<Report> {
        let Some(path) = &self.draft else { return self.sending.run(source, from, action) };
        let Sending { reference, again, details, .. } = &self.sending;
        let (reference, again, details) = (reference.clone(), *again, details.details());
        let (payroll, purpose) = Single { reference, again, action, details }.name(source, from)?;
        write_draft(source, from, &payroll, purpose, path)
    }
}

/// The one order of a draft, as its user has given it.
pub(super) struct Single {
    pub reference: Option<ReferenceText>,
    pub again: bool,
    pub action: Action,
    pub details: Details,
}

impl Single {
    /// Draws a reference if it has none.
    pub fn name(self, source: &Source, from: &Party) -> Result<(Payroll, Purpose)> {
        let Self { reference, again, action, details } = self;
        let sender = from.id(&source.roots)?;
        require_named(from, &action, reference.is_some() || again)?;
        let (reference, purpose) = match reference {
            Some(text) => (text, Purpose::Sign),
            None => (Reference(rand::random()).into(), Purpose::SignNew),
        };
        let (_, to, amount) =
            Order::new(sender, reference.reference(), Height::GENESIS, action.clone()).effect();
        let mut payroll = Payroll::default();
        let row = Row { line: 1, reference, to, amount, padded: Vec::new() };
        payroll.push_action(row, action, details);
        Ok((payroll, purpose))
    }
}

pub fn write_draft(
    source: &Source,
    from: &Party,
    payroll: &Payroll,
    purpose: Purpose,
    path: &Path,
) -> Result<Report> {
    let (out, sender) = (Destination::new(path)?, from.id(&source.roots)?);
    let search = &from.search(Height::GENESIS)?;
    let request = Request { sender, search, payroll, purpose, new_keys: None, valid_hours: None };
    let drafting = async |light| Ok(request.draft(&light, &notices(source)).await?.document);
    let document = source.run("the nodes", drafting)?;
    out.write_json(&document)?;
    let report = Summary { document: &document, payroll: &document.payroll(path)?, cleared: None };
    let note = match document.is_empty() {
        true => "it has had its outcome before, and nothing is left to sign".to_owned(),
        false => format!("the draft is in {}", path.display()),
    };
    Ok(report.report("it orders", usize::MAX)?.headed(&note))
}
