//! Founding a network, among operators who share no secret, and applying to join one.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use keyturn_chain::{AccountId, Amount, Founder, Genesis, Member, Weight};
use keyturn_crypto::{Keys, ProtocolVersion, PublicKey, Scheme, SecretKey, Signer, Suite};
use keyturn_files::Purpose;
use keyturn_files::files::create_directory;
use keyturn_node::Home;
use keyturn_signer::{Credential, KeyStore, has_known_owner, store_of_home};
use keyturn_store::SigningRecord;

use super::Descriptor;
use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::files;
use keyturn_client::AccountFile;
use keyturn_payments::csv::table;

/// A would-be validator.
#[derive(Debug, clap::Args)]
pub struct Candidate {
    /// The home to make its keys in
    #[arg(long, value_name = "DIR")]
    pub home: PathBuf,
    /// The operator's name, the same for all its validators
    #[arg(long, value_name = "NAME", value_parser = name)]
    pub operator: String,
    /// The voting weight that was agreed for it
    #[arg(long, value_parser = weight)]
    pub weight: Weight,
    /// Where to write its descriptor, which is public
    #[arg(long, value_name = "FILE")]
    pub out: PathBuf,
}

impl Candidate {
    /// The home's newest keys of `suite`, made if there are none.
    pub fn signer(&self, suite: Suite) -> Result<Signer> {
        let home = Home::new(&self.home);
        require_unused(&home)?;
        let keys = store_of_home(home.dir()).code(BAD_INPUT)?;
        let mut files = keys.list().code(BAD_INPUT)?;
        files.retain(has_known_owner);
        let secret = |&scheme| match files.iter().rfind(|f| f.secret.public().scheme == scheme) {
            Some(file) => Ok(file.secret.clone()),
            None => make_key(&home, &*keys, scheme),
        };
        Ok(Signer::new(suite.schemes().iter().map(secret).collect::<Result<Vec<_>>>()?)?)
    }
}

/// The signing record names a key before its file exists, since a repeat after a failure could not
/// tell that file from one that has signed elsewhere. A signer's guard names the keys that it makes.
fn make_key(home: &Home, keys: &dyn KeyStore, scheme: Scheme) -> Result<SecretKey> {
    let dir = keys.key_dir();
    let secret = match dir {
        Some(_) => SecretKey::generate(scheme),
        None => keys.generate(scheme)?.secret,
    };
    create_directory(home.dir(), 0o700).with_context(|| home.dir().display().to_string())?;
    note_new_keys(home, [secret.public()].into_iter())?;
    if let Some(dir) = dir {
        dir.add(secret.clone())?;
    }
    Ok(secret)
}

/// Has the home's signing record say that `keys`, which were made just now, have never signed.
pub fn note_new_keys<'a>(home: &Home, keys: impl Iterator<Item = &'a PublicKey>) -> Result<()> {
    let keys = keys.map(PublicKey::fingerprint).collect();
    let signer = Credential::signer_of(home.dir())?;
    SigningRecord::init_for(&home.data_dir(), keys, signer)
        .context("cannot write the signing record")
}

pub fn require_unused(home: &Home) -> Result<()> {
    Purpose::Home.require_no_other(home.dir()).code("exists")?;
    if !home.config_path().exists() {
        return Ok(());
    }
    Err(failure("exists", format_args!("{} is already a node's home", home.dir().display())))
}

/// The founders of the network `name`, in an order that does not depend on that of `paths`, and the
/// time of genesis by their clocks: a builder's own clock would give each builder another hash.
pub fn read_founders(name: &str, paths: &[PathBuf]) -> Result<(Vec<Founder>, u64)> {
    let mut founders: Vec<Founder> = Vec::new();
    let (mut owners, mut times_ms) = (HashMap::new(), Vec::new());
    for path in paths {
        let (founder, time_ms) = match Descriptor::read(path)? {
            Descriptor::Founder { founder, time_ms } => (founder, time_ms),
            other => return Err(other.misplaced(path)),
        };
        let mut check = || {
            founder.keys.check(ProtocolVersion::newest())?;
            let changed = || format!("it was changed, or made for another network than {name:?}");
            founder.verify(name).with_context(changed)?;
            ensure!(Member::is_name(&founder.operator), NOT_A_NAME);
            ensure!(founder.weight.is_allowed(), NOT_A_WEIGHT);
            let suite = founders.first().unwrap_or(&founder).keys.suite();
            ensure!(
                founder.keys.suite() == suite,
                "its suite is not that of {}",
                paths[0].display()
            );
            match founder.keys.iter().find_map(|key| owners.insert(key.clone(), path)) {
                Some(other) => Err(anyhow::anyhow!("it has the same key as {}", other.display())),
                None => Ok(()),
            }
        };
        check().with_context(|| path.display().to_string()).code(BAD_INPUT)?;
        times_ms.push((time_ms, founder.weight));
        founders.push(founder);
    }
    founders.sort_by_cached_key(|founder| (founder.operator.clone(), founder.keys.fingerprint()));
    Ok((founders, founding_time(times_ms).context("no descriptor")?))
}

/// The median, as earlier releases build it. But a third of the weight must be no later, and a third no
/// earlier, so that a right clock is on each side.
fn founding_time(mut times_ms: Vec<(u64, Weight)>) -> Option<u64> {
    times_ms.sort_unstable();
    let total = Weight(times_ms.iter().map(|(_, weight)| weight.0).sum());
    let reaches_a_third = || {
        let mut passed = Weight(0);
        move |(_, weight): &&(u64, Weight)| {
            passed.0 += weight.0;
            !passed.is_under_a_third_of(total)
        }
    };
    let earliest = times_ms.iter().find(reaches_a_third())?.0;
    let latest = times_ms.iter().rfind(reaches_a_third())?.0;
    Some(times_ms[(times_ms.len() - 1) / 2].0.clamp(earliest, latest))
}

/// The first accounts, from a CSV file with the columns `account` and `balance`.
pub fn read_accounts(path: &Path) -> Result<Vec<(Keys, Amount)>> {
    let columns = table::Columns { required: &["account", "balance"], quantity: Some("balance") };
    let accounts = table::read(path, columns, |row| {
        row.require_uncut(|column| column == "balance")?;
        row.require_unsplit("balance")?;
        let file = files::directory_of(path).join(row.get::<PathBuf>("account")?);
        let account = AccountFile::read_for_new_use(&file)
            .map_err(|error| row.error(format!("{error:#}")))?;
        let joint = "an account of several holders cannot be in genesis; open it afterwards";
        let keys = account.keys.sole().ok_or_else(|| row.error(joint))?;
        if account.id != AccountId::of(keys) {
            let cause = "a `dated` account, or one that names an `asset`, cannot be in genesis; \
                         open it afterwards";
            return Err(row.error(cause));
        }
        Ok((keys.clone(), row.get("balance")?))
    })?;
    if accounts.is_empty() {
        let why = "lists no account, and only an account can open another";
        return Err(failure(BAD_INPUT, format_args!("{} {why}", path.display())));
    }
    Ok(accounts)
}

/// As [`read_accounts`], for a list that must be the one in `genesis`.
pub fn read_accounts_of(genesis: &Genesis, path: &Path) -> Result<Vec<(Keys, Amount)>> {
    let accounts = read_accounts(path)?;
    if keyturn_ledger::allocation(accounts.iter().cloned()).code(BAD_INPUT)? != genesis.accounts {
        let why = "is not the list of accounts that the genesis was built from";
        return Err(failure(BAD_INPUT, format_args!("{} {why}", path.display())));
    }
    Ok(accounts)
}

const NOT_A_NAME: &str = "a name is 1 to 64 bytes of printable text";
const NOT_A_WEIGHT: &str = "a weight is a whole number from 1 to 2^40";

/// Parses the name of an operator or a network.
pub fn name(text: &str) -> Result<String, &'static str> {
    Member::is_name(text).then(|| text.to_owned()).ok_or(NOT_A_NAME)
}

fn weight(text: &str) -> Result<Weight, &'static str> {
    text.parse().ok().filter(|&weight| Weight::is_allowed(weight)).ok_or(NOT_A_WEIGHT)
}

/// Parses a protocol version that this build can run, so that a slip proposes nothing.
pub fn protocol_version(text: &str) -> Result<ProtocolVersion, String> {
    let known = ProtocolVersion::FIRST..=ProtocolVersion::newest();
    let version = text.parse().ok().map(ProtocolVersion).filter(|version| known.contains(version));
    version.ok_or_else(|| format!("this build knows protocol versions 1 to {}", known.end()))
}

/// The reader whose `reader.json` this is. A committee has only the fingerprint, and so cannot see weak keys.
pub fn read_reader(path: &Path) -> Result<keyturn_chain::Reader> {
    let file = keyturn_files::ReaderFile::read(path).code(BAD_INPUT)?;
    let unfit =
        |cause: &dyn std::fmt::Display| failure(BAD_INPUT, format!("{}: {cause}", path.display()));
    file.keys.suite().ok_or_else(|| unfit(&"it has no keys"))?;
    file.keys.check(ProtocolVersion::newest()).map_err(|cause| unfit(&cause))?;
    name(&file.name).map_err(|cause| unfit(&cause))?;
    Ok(file.listed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_light_founders_do_not_set_the_time_of_genesis() {
        let heavy = [100, 101, 102].map(|time_ms| (time_ms, Weight(30)));
        for wrong_ms in [0, 999] {
            let light = [(wrong_ms, Weight(1)); 4];
            assert!((100..=102).contains(&founding_time([&heavy[..], &light].concat()).unwrap()));
        }
        for count in 1..10 {
            let equal = (0..count).map(|time_ms| (time_ms, Weight(1)));
            assert_eq!(founding_time(equal.collect()), Some((count - 1) / 2));
        }
    }
}
