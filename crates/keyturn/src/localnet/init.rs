//! Writes a test network: its genesis, its funded accounts and a home for each validator.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Context;
use keyturn_archive::Location;
use keyturn_chain::control::BlockSettings;
use keyturn_chain::{Access, Amount, Founder, Genesis, Reader, ValidatorId};
use keyturn_crypto::{Keys, ProtocolVersion, Scheme, SecretKey};
use keyturn_files::ReaderDir;
use keyturn_ledger::State;
use keyturn_node::home::Retention;
use keyturn_node::{Config, Home};
use keyturn_store::SigningRecord;
use rayon::prelude::*;

use super::seats::{Seat, seats};
use super::{Init, Localnet, home_in};
use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::files;
use crate::network::{GENESIS_FILE, NETWORK_FILE, Network, Validator};
use crate::test_accounts::{SEED_FILE, TestAccounts};

const NAME: &str = "localnet";
/// The name of a closed network's reader, and of its directory.
const READER: &str = "reader";
const MAX_ACCOUNTS: u64 = 100_000_000;

impl Init {
    fn absolute_archive(&self) -> Result<Option<Location>> {
        self.archive.as_ref().map(|it| Ok(it.within(&std::env::current_dir()?))).transpose()
    }

    /// Refuses options that an existing network does not have, rather than ignore them.
    pub(super) fn check_fits(&self, localnet: &Localnet) -> Result<()> {
        let genesis = localnet.genesis()?;
        for (option, asked, actual) in [
            ("--validators", self.validators.map(|n| n as u64), genesis.validators.len() as u64),
            ("--epoch-blocks", self.epoch_blocks, genesis.epoch_blocks),
            ("--block-ms", self.block_ms.map(u64::from), genesis.block_ms.into()),
            ("--window-blocks", self.window_blocks, genesis.window_blocks),
            (
                "--max-block-bytes",
                self.max_block_bytes.map(u64::from),
                genesis.max_block_bytes.into(),
            ),
            (
                "--protocol-version",
                self.protocol_version.map(|v| v.0.into()),
                genesis.version.0.into(),
            ),
            ("--accounts", self.accounts, genesis.accounts.count),
        ] {
            if asked.is_some_and(|asked| asked != actual) {
                let dir = localnet.dir.display();
                return Err(failure(
                    BAD_INPUT,
                    format!("{dir} has a network with {option} {actual}"),
                ));
            }
        }
        if self.closed && !genesis.access.is_closed {
            let dir = localnet.dir.display();
            return Err(failure(BAD_INPUT, format!("{dir} has a network that began open")));
        }
        if self.archive.is_some() && self.absolute_archive()? != localnet.home(0).config()?.archive
        {
            let dir = localnet.dir.display();
            return Err(failure(BAD_INPUT, format!("{dir} has a network without that --archive")));
        }
        Ok(())
    }
}

/// No block would ever commit.
fn require_live(version: ProtocolVersion) -> Result<()> {
    let least = ProtocolVersion::OLDEST_LIVE;
    let cause = format!(
        "this release votes from protocol version {least} on; release 0.4.1 runs version {version}"
    );
    version.is_live().then_some(()).ok_or_else(|| failure(BAD_INPUT, cause))
}

/// `network.json` comes last, so a directory that has it is complete.
pub(super) fn write(dir: &Path, init: &Init) -> Result<Network> {
    init.protocol_version.map_or(Ok(()), require_live)?;
    let seats = seats(init)?;
    let ours =
        [NETWORK_FILE, GENESIS_FILE, SEED_FILE].into_iter().chain(init.closed.then_some(READER));
    let ours = Vec::from_iter(ours.map(|name| dir.join(name)));
    let homes: Vec<_> = (0..seats.len()).map(|index| home_in(dir, index)).collect();
    let mut paths = ours.iter().map(PathBuf::as_path).chain(homes.iter().map(Home::dir));
    if let Some(path) = paths.find(|path| path.exists()) {
        let cause = format!("{} exists: remove it, or choose another directory", path.display());
        return Err(failure("exists", cause));
    }
    let count = init.accounts.unwrap_or(10_000);
    if !(1..=MAX_ACCOUNTS).contains(&count) {
        return Err(failure(USAGE, format_args!("--accounts must be from 1 to {MAX_ACCOUNTS}")));
    }

    let secrets: Vec<_> = seats.iter().map(|_| SecretKey::generate(Scheme::ED25519)).collect();
    let (accounts, balance) = (TestAccounts::generate(count), init.balance);
    let mut genesis = draft_genesis(init, (&seats, &secrets), &accounts)?;
    let keys = (0..count as usize).into_par_iter().map(|i| accounts.signer(i as u64).keys());
    let funded: Vec<(Keys, Amount)> =
        keys.map(|keys| (keys, balance.unwrap_or(Amount(1_000_000_000)))).collect();
    genesis.accounts = keyturn_ledger::allocation(funded.iter().cloned()).code(BAD_INPUT)?;
    let frozen = State::genesis(&genesis, funded)?.freeze();

    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    keyturn_store::write_genesis_accounts(&homes[0].data_dir(), &genesis, frozen.into_parts())?;
    let peers = seats.iter().map(Seat::p2p_address).collect::<Result<Vec<_>>>()?;
    let archive = init.absolute_archive()?;
    homes.par_iter().zip(secrets).enumerate().try_for_each(|(index, (home, secret))| {
        let mut peers = peers.clone();
        peers.remove(index);
        home.write_config(&Config {
            peers,
            archive: archive.clone(),
            ..config(init, index, &seats[index])
        })?;
        home.write_genesis(&genesis)?;
        home.keys()?.add(secret)?;
        SigningRecord::init(&home.data_dir())?;
        if index > 0 {
            keyturn_store::link_genesis_accounts(&homes[0].data_dir(), &home.data_dir())?;
        }
        anyhow::Ok(())
    })?;
    accounts.write(dir)?;
    if init.closed {
        ReaderDir::new(&dir.join(READER)).create_with(READER.to_owned(), &accounts.reader())?;
    }
    files::write_json(&dir.join(GENESIS_FILE), &genesis)?;
    let network = describe(dir, &seats)?;
    network.write(dir)?;
    Ok(network)
}

/// The genesis but for its accounts, checked before the long work on those.
fn draft_genesis(
    init: &Init,
    (seats, secrets): (&[Seat], &[SecretKey]),
    accounts: &TestAccounts,
) -> Result<Genesis> {
    let founder = |(seat, secret): (&Seat, &SecretKey)| {
        Founder::sign(NAME, seat.operator.clone(), seat.weight, &secret.clone().into())
    };
    let founders = seats.iter().zip(secrets).map(founder).collect();
    let time_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let usual = Genesis::new(NAME.to_owned(), time_ms, founders, keyturn_ledger::allocation([])?);
    let reader = init
        .closed
        .then(|| Reader { name: READER.to_owned(), keys: accounts.reader().keys().fingerprint() });
    let genesis = Genesis {
        version: init.protocol_version.unwrap_or(usual.version),
        access: Access { is_closed: init.closed, readers: Vec::from_iter(reader) },
        epoch_blocks: init.epoch_blocks.unwrap_or(20),
        block_ms: init.block_ms.unwrap_or(usual.block_ms),
        max_block_bytes: init.max_block_bytes.unwrap_or(BlockSettings::USUAL_BLOCK_BYTES),
        window_blocks: init.window_blocks.unwrap_or(usual.window_blocks),
        ..usual
    };
    genesis.check().code(BAD_INPUT)?;
    Ok(genesis)
}

fn config(init: &Init, index: usize, seat: &Seat) -> Config {
    let Init { keep_certificates, body_blocks, signature_blocks, .. } = *init;
    // Unlike `archive_is_replicated`, earlier releases know this setting.
    let discard_last_copy = body_blocks.or(signature_blocks).is_some();
    let usual = Config::default();
    Config {
        validator: Some(ValidatorId(index as u32)),
        p2p: seat.p2p,
        api: seat.api,
        workers: init.workers.unwrap_or(NonZeroUsize::MIN),
        retention: Retention {
            keep_certificates,
            body_blocks,
            signature_blocks,
            discard_last_copy,
            ..usual.retention
        },
        ..usual
    }
}

fn describe(dir: &Path, seats: &[Seat]) -> Result<Network> {
    let validator = |(index, seat): (usize, &Seat)| {
        Ok(Validator {
            index,
            operator: seat.operator.clone(),
            weight: seat.weight,
            home: home_in(dir, index).dir().to_owned(),
            api: seat.api_url(),
            p2p: seat.p2p_address()?.to_string(),
        })
    };
    let validators = seats.iter().enumerate().map(validator).collect::<Result<_>>()?;
    Ok(Network { genesis: dir.join(GENESIS_FILE), validators })
}
