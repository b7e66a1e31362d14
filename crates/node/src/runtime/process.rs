//! What a node asks of the operating system.

use std::net::{SocketAddr, TcpListener};
use std::{panic, thread};

use anyhow::{Context, Result};
use keyturn_ledger::is_disk_fault;

use super::inbox::{Command, Inbox};
use crate::priority::Priority;

/// Settings for the whole process.
pub fn prepare(workers: usize) -> Result<()> {
    // A broken invariant on one thread must not leave the others answering.
    panic::set_hook(Box::new(|panic| {
        crate::reserve_log_until_exit();
        // The ledger has no way but a panic to say that the disk has failed it.
        if let Some(fault) = panic.payload_as_str().filter(|it| is_disk_fault(it)) {
            tracing::error!("stopping: {fault}");
            std::process::exit(1);
        }
        let backtrace = std::backtrace::Backtrace::capture();
        let thread = thread::current();
        tracing::error!(thread = thread.name(), %backtrace, "stopping on a bug: {panic}");
        std::process::exit(1);
    }));
    // With this signal caught, a limit on file sizes is a failed write like any other.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, std::sync::Arc::default())?;
    keyturn_serve::process::raise_open_files();
    keyturn_accelerator::install();
    let pool = |name: &'static str| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(workers);
        pool.thread_name(move |index| format!("{name}-{index}"))
    };
    if workers > 1 {
        keyturn_ledger::verify_in(pool("api-verify").build()?);
    }
    Ok(pool("worker").build_global()?)
}

/// Starts a thread whose failure stops the node.
pub fn spawn(
    name: &str,
    priority: Priority,
    inbox: &Inbox,
    work: impl FnOnce(&Inbox) -> Result<()> + Send + 'static,
) -> Result<()> {
    let inbox = inbox.clone();
    let run = move || {
        priority.apply_to_this_thread();
        if let Err(error) = work(&inbox) {
            inbox.push(Command::Fail(error));
        }
    };
    thread::Builder::new().name(name.to_owned()).spawn(run).context("cannot start a thread")?;
    Ok(())
}

pub fn listen(address: SocketAddr, purpose: &str) -> Result<TcpListener> {
    crate::listen(&[address]).with_context(|| format!("cannot listen for {purpose} on {address}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::{env, io, process};

    use keyturn_chain::{AccountId, Amount, Founder, Genesis, Weight};
    use keyturn_crypto::{Scheme, SecretKey, Signer};
    use keyturn_ledger::{KeySizes, KeyStore, Restore, State, allocation};
    use keyturn_storage::MemoryKeys;

    use super::*;

    const IS_CHILD: &str = "KEYTURN_TEST_IS_CHILD";

    fn read_a_damaged_key() {
        tracing_subscriber::fmt().with_writer(io::stderr).init();
        prepare(1).unwrap();
        for _ in 0..4 {
            thread::spawn(|| {
                loop {
                    tracing::info!("still at work");
                }
            });
        }
        let signer = |scheme| Signer::from(SecretKey::from_seed(scheme, &[1; 32]));
        let founder = Founder::sign("test", "one".into(), Weight(1), &signer(Scheme::ED25519));
        let keys = signer(Scheme::ML_DSA_65).keys();
        let accounts = [(keys.clone(), Amount(1))];
        let allocation = allocation(accounts.clone()).unwrap();
        let genesis = Genesis::new("test".into(), 0, vec![founder], allocation);
        let (frozen, disk) =
            (State::genesis(&genesis, accounts).unwrap().freeze(), Arc::<MemoryKeys>::default());
        let store =
            KeyStore::new(disk.clone(), KeySizes { memory_bytes: 0, ..KeySizes::default() });
        let mut restore =
            Restore::new(&genesis, frozen.manifest(), None).unwrap().keeping_keys_in(store);
        (0..).zip(frozen.into_chunks()).for_each(|(at, chunk)| restore.add(at, &chunk).unwrap());
        disk.harm(1, |bytes| bytes.fill(0));
        restore.finish().unwrap().account(&AccountId::of(&keys));
    }

    /// The panic hook belongs to the process, so this runs itself in another.
    #[test]
    fn a_damaged_account_key_ends_the_process_with_a_remedy_and_no_word_of_a_bug() {
        if env::var_os(IS_CHILD).is_some() {
            return read_a_damaged_key();
        }
        let mut child = process::Command::new(env::current_exe().unwrap());
        child.args(["--exact", thread::current().name().unwrap()]).env(IS_CHILD, "1");
        let output = child.output().unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        let said = log.lines().last().unwrap();
        assert_eq!(output.status.code(), Some(1), "{said}");
        assert!(said.contains("stopping: the disk has failed to give an account's keys"), "{said}");
        assert!(said.contains("start the node again") && !said.contains("bug"), "{said}");
    }
}
