//! Accounts of several holders.

use std::path::{Path, PathBuf};

use keyturn_chain::{AccountId, AccountKind, AssetCode, Transfer};
use keyturn_client::{AccountFile, Wallet};
use keyturn_crypto::{Joint, Owner, ProtocolVersion};
use serde_json::json;

use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::output::{Report, progress};

#[derive(Debug, clap::Args)]
pub struct Holders {
    /// Make an account for which any M of its holders must sign. It has no keys of its own
    #[arg(long, value_name = "M", requires = "holder", conflicts_with_all = ["suite", "pkcs11"])]
    threshold: Option<u8>,
    /// Its 2 to 8 holders: their wallets, or copies of their account.json
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "threshold")]
    holder: Vec<PathBuf>,
}

impl Holders {
    pub fn are_given(&self) -> bool {
        self.threshold.is_some()
    }

    pub fn create(
        self,
        directory: &Path,
        kind: (AccountKind, Option<AssetCode>),
    ) -> Result<Report> {
        let keys = |path: &PathBuf| {
            let nested =
                || format!("{} has several holders itself, and cannot be one", path.display());
            AccountFile::read_for_new_use(path)?
                .keys
                .sole()
                .cloned()
                .ok_or_else(|| failure(BAD_INPUT, nested()))
        };
        let holders = self.holder.iter().map(keys).collect::<Result<Vec<_>>>()?;
        let threshold = self.threshold.unwrap_or_default();
        let owner = Owner::from(Joint::new(threshold, holders).code(BAD_INPUT)?);
        if !Transfer::has_room_for(&owner, ProtocolVersion::newest()) {
            let cause = "so many keys and signatures of these suites do not fit in one transfer; \
                         name fewer holders, or lower the threshold";
            return Err(failure(BAD_INPUT, cause));
        }
        if !Transfer::has_room_for(&owner, ProtocolVersion::V4) {
            progress("warning: so many keys and signatures need protocol version 5");
        }
        let wallet = Wallet::create_with(directory, kind, || anyhow::Ok(owner.clone()))?;
        let (id, file, suite) = (wallet.id, wallet.account_file(), owner.suite());
        let text = format!(
            "account {id}, held by {}\nEach holder signs with its own wallet's first keys\nA funded \
             account opens it with `keyturn account open`, from the public file {}",
            describe(&owner).unwrap_or_default(),
            file.display()
        );
        let fields = json!({
            "id": id, "suite": suite, "file": file.to_string_lossy(), "threshold": threshold,
            "holders": names(&owner),
        });
        Ok(Report::new(&fields, text))
    }
}

/// Each holder, by the id that its keys have in an `account.json`.
pub fn names(owner: &Owner) -> Vec<AccountId> {
    owner.holders().iter().map(AccountId::of).collect()
}

/// Who must sign, with a line for each holder. `None` if there is only one.
pub fn describe(owner: &Owner) -> Option<String> {
    let lines = owner
        .holders()
        .iter()
        .filter_map(|keys| Some(format!("\n  {}  {}", AccountId::of(keys), keys.suite()?)));
    let (threshold, lines) = (owner.threshold(), lines.collect::<String>());
    owner.sole().is_none().then(|| format!("any {threshold} of{lines}"))
}
