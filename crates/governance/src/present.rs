//! What a proposal would replace, in words, for those who decide on it.

use keyturn_chain::control::{Change, Parameter};
use keyturn_chain::{Access, AssetCode, ValidatorId};

use crate::Governance;

impl Governance {
    pub(crate) fn present_values(&self, change: &Change) -> Vec<String> {
        match change {
            Change::Suite(_) | Change::SuiteWithWindow(..) | Change::Retire(_) => {
                vec![format!("the suite is {}", self.committee.suite)]
            }
            Change::Version(_) => {
                vec![format!("the protocol version is {}", self.committee.version)]
            }
            Change::Members(members) => {
                let named = members.remove.iter().chain(members.reweigh.iter().map(|(id, _)| id));
                named.filter_map(|id| self.present_member(*id)).collect()
            }
            Change::Keys(new) => Vec::from_iter(self.present_member(new.validator)),
            Change::Grants(_) => vec![format!("{} grants are in force", self.grants().size)],
            Change::Parameters(all) => all.iter().map(|one| self.present_value(one)).collect(),
            Change::NameAsset(terms) => vec![self.present_issuer(terms.code)],
            Change::Access(change) => {
                let Access { is_closed, readers } = self.committee.access();
                let state = if *is_closed { "closed" } else { "open" };
                let removed = readers.iter().filter(|it| change.remove.contains(&it.keys));
                let removed =
                    removed.map(|it| format!("the keys {} are those of {:?}", it.keys, it.name));
                let now = format!("the network is {state}, and has {} readers", readers.len());
                std::iter::once(now).chain(removed).collect()
            }
            Change::SetTimeBack(_) | Change::NewAsset(_) => Vec::new(),
        }
    }

    fn present_issuer(&self, code: AssetCode) -> String {
        match &self.assets[self.place_of(code).unwrap_or(0)] {
            Some(old) => {
                format!("the issuer of {} is {}, whom this replaces", old.code, old.issuer)
            }
            None => {
                "the network's first asset has no issuer, and this gives it one, who can create \
                     that money and suspend its accounts"
                    .to_owned()
            }
        }
    }

    fn present_member(&self, id: ValidatorId) -> Option<String> {
        let member = self.committee.member(id)?;
        Some(format!(
            "validator {id} has weight {} and belongs to {:?}",
            member.weight, member.operator
        ))
    }

    fn present_value(&self, parameter: &Parameter) -> String {
        let (accounts, blocks, lasting) =
            (self.account_rules(), self.block_settings(), self.lasting);
        match parameter {
            Parameter::ClassicalAccounts(_) => {
                format!("classical accounts are {}", accounts.classical)
            }
            Parameter::RetiredAccounts(scheme, _) => {
                format!("{scheme} accounts are {}", self.statuses().of_scheme(*scheme))
            }
            Parameter::MaxAccounts(_) => format!("at most {} accounts", accounts.max_accounts),
            Parameter::Openers(_) => match &accounts.openers {
                Some(openers) => format!("{} listed accounts may open others", openers.len()),
                None => "any account may open others".to_owned(),
            },
            Parameter::BlockMs(_) => format!("a block is due every {} ms", blocks.block_ms),
            Parameter::MaxBlockBytes(_) => {
                format!("at most {} bytes a block", blocks.max_block_bytes)
            }
            Parameter::LastingPerSecond(_) => {
                format!("at most {} lasting references a second", lasting.per_second)
            }
            Parameter::LastingPerAccount(_) => {
                format!("at most {} lasting references an account and epoch", lasting.per_account)
            }
        }
    }
}
