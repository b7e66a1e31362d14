//! Damages each file that a walk of a home finds, in each way, and starts the node.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, thread};

use keyturn_chain::Height;
use keyturn_node::{Config, Home};

use super::{Running, copy, place};
use crate::golden::{files, scratch_copy};
use crate::support::{DEADLINE, Sandbox};

const THREADS: usize = 8;
const REMEDIES: [&str; 3] = ["put back a good copy", "--accept-retention", "remove it"];

#[derive(Debug, Clone, Copy)]
enum Harm {
    FlipStart,
    FlipMiddle,
    FlipEnd,
    Cut,
    OlderCopy,
}

impl Harm {
    const ALL: [Self; 5] =
        [Self::FlipStart, Self::FlipMiddle, Self::FlipEnd, Self::Cut, Self::OlderCopy];

    /// The damaged bytes, unless they would be the same.
    fn apply(self, good: &[u8], older: Option<&Vec<u8>>) -> Option<Vec<u8>> {
        let mut bytes = good.to_vec();
        match self {
            Self::FlipStart => *bytes.first_mut()? ^= 1,
            Self::FlipMiddle => *bytes.get_mut(good.len() / 2)? ^= 1,
            Self::FlipEnd => *bytes.last_mut()? ^= 1,
            Self::Cut => bytes.truncate(good.len() / 2),
            Self::OlderCopy => bytes.clone_from(older?),
        }
        (bytes != good).then_some(bytes)
    }
}

/// A stopped home with three eras, snapshots, an index and every certificate, and an earlier copy.
struct Subject {
    sandbox: Sandbox,
    home: Home,
    older: BTreeMap<PathBuf, Vec<u8>>,
    /// A block that it had acknowledged, as `HEIGHT:HASH`.
    checkpoint: String,
    tip: Height,
}

impl Subject {
    fn new() -> Self {
        let sandbox = scratch_copy("format-1");
        crate::golden::release_0_2::Running::raise(&sandbox, None);
        let home = Home::new(sandbox.path("home"));
        place(&home, None);
        let run_to = |last_digit| {
            let mut node = Running::start(&sandbox, &home);
            node.until("it votes", |it| it.voting);
            let epoch = node.status().unwrap().height.0 / 10 + 1;
            node.until_height(Height(10 * epoch + last_digit));
            node.status().unwrap()
        };
        run_to(5);
        let older = files(home.dir());
        let last = run_to(3);
        let checkpoint = format!("{}:{}", last.height, last.hash);
        Self { sandbox, home, older, checkpoint, tip: last.height }
    }

    fn try_all(&self, peer: Option<&Home>) {
        // A copy lacks any draft of the record's mark that the kill has left.
        copy(&self.sandbox, self.home.dir(), &self.sandbox.path("listed"));
        let paths = files(&self.sandbox.path("listed")).into_keys();
        let cases: Vec<_> = paths.flat_map(|it| Harm::ALL.map(|harm| (it.clone(), harm))).collect();
        assert!(cases.len() > 100);
        let (cases, failures) = (Mutex::new(cases.into_iter().enumerate()), Mutex::new(Vec::new()));
        let next = || cases.lock().unwrap().next();
        thread::scope(|scope| {
            for _ in 0..THREADS {
                scope.spawn(|| {
                    while let Some((number, (file, harm))) = next() {
                        let home = Home::new(self.sandbox.path(&format!("case-{number}")));
                        if let Err(failure) = self.try_one(&home, &file, harm, peer) {
                            let failure = format!("{harm:?} {}: {failure}", file.display());
                            eprintln!("{failure}");
                            failures.lock().unwrap().push(failure);
                        }
                    }
                });
            }
        });
        assert_eq!(failures.into_inner().unwrap(), [""; 0]);
    }

    fn try_one(
        &self,
        home: &Home,
        file: &Path,
        harm: Harm,
        peer: Option<&Home>,
    ) -> Result<(), String> {
        copy(&self.sandbox, self.home.dir(), home.dir());
        place(home, peer);
        if peer.is_some() {
            home.write_config(&Config { validator: None, ..home.config().unwrap() }).unwrap();
        }
        let path = home.dir().join(file);
        let Some(bytes) = harm.apply(&fs::read(&path).unwrap(), self.older.get(file)) else {
            return Ok(());
        };
        fs::write(&path, bytes).unwrap();
        // Settings that are still valid are an edit, and may name addresses that are not this test's.
        if path == home.config_path() && home.config().is_ok() {
            return Ok(());
        }
        let mut before = files(home.dir());
        let mut node = Running::start(&self.sandbox, home);
        let outcome = self.watch(&mut node, file, peer.is_some());
        drop(node);
        let after = files(home.dir());
        // A follower moves the record's batches into the record. A validator must keep each of their
        // files until it takes its turn for a new height, as for the claim of the seat.
        let is_used_again =
            |path: &PathBuf| after.get(path).and_then(|it| first_write(it)) > Some(self.tip);
        before.retain(|path, _| {
            !(path.starts_with("data/signing.batches") && (peer.is_some() || is_used_again(path)))
        });
        outcome.and_then(|()| require_nothing_deleted(&before, &after))
    }

    /// Waits until the node is whole, or has said what is wrong.
    fn watch(&self, node: &mut Running, file: &Path, has_peer: bool) -> Result<(), String> {
        let (started, name) = (Instant::now(), file.to_str().unwrap());
        while started.elapsed() < DEADLINE {
            thread::sleep(Duration::from_millis(100));
            if let Some(error) = node.error() {
                let has_remedy = REMEDIES.iter().any(|it| error.to_lowercase().contains(it));
                return if error.contains(name) && has_remedy { Ok(()) } else { Err(error) };
            }
            let Some(status) = node.status() else { continue };
            let reason = status.reason.unwrap_or_default();
            // A key with a flipped bit is another valid key, and a lost record needs `resume`.
            if reason.starts_with("missing key") && file.starts_with("keys")
                || reason.starts_with("held back") && node.log().contains(name)
            {
                return Ok(());
            }
            if status.height <= self.tip {
                continue;
            }
            let (url, checkpoint) = (node.api.url(), &self.checkpoint);
            let audit =
                format!("audit --genesis genesis.json --node {url} --depth all --timeout 1");
            let mut audit = self.sandbox.keyturn(&format!("{audit} --checkpoint {checkpoint}"));
            // With no peer, old history cannot be mended, and need not stop the chain.
            let is_named = |line: &str| line.contains(name) && line.contains("peers");
            let is_reported = !has_peer
                && (status.history_gaps.iter().any(|gap| is_named(&gap.remedy))
                    || node.log().lines().any(is_named));
            if is_reported || audit.output().unwrap().status.success() {
                return Ok(());
            }
        }
        Err(format!("it neither mends nor stops: {:?}\n{}", node.status(), node.log()))
    }
}

/// The height at which a file of batches was last begun. The frame on its second page starts with that.
fn first_write(batches: &[u8]) -> Option<Height> {
    Some(Height(u64::from_le_bytes(*batches.get(4096..)?.first_chunk()?)))
}

/// Every intact frame of history, and every key, must still be in its file or in one set aside.
fn require_nothing_deleted(
    before: &BTreeMap<PathBuf, Vec<u8>>,
    after: &BTreeMap<PathBuf, Vec<u8>>,
) -> Result<(), String> {
    for (path, bytes) in before {
        // The index and the small files in `data/` are written anew from what the others hold.
        if path.starts_with("data/index") || path.parent() == Some(Path::new("data")) {
            continue;
        }
        let name = path.to_str().unwrap();
        let kept = after.iter().filter(|(other, _)| other.to_str().unwrap().starts_with(name));
        let kept: Vec<u8> = kept.flat_map(|(_, bytes)| bytes).copied().collect();
        let parts = if path.starts_with("data") { intact_frames(bytes) } else { vec![&bytes[..]] };
        let is_kept =
            |part: &&[u8]| part.is_empty() || kept.windows(part.len()).any(|it| it == *part);
        if !parts.iter().all(is_kept) {
            return Err(format!("some of {name} is deleted"));
        }
    }
    Ok(())
}

/// Finds frames by their payloads' checksums, so that a damaged head hides no others.
fn intact_frames(bytes: &[u8]) -> Vec<&[u8]> {
    let number = |at: usize| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    let frame = |start: usize| {
        let payload = bytes.get(start + 20..)?.get(..number(start + 8)? as usize)?;
        (!payload.is_empty() && crc32fast::hash(payload) == number(start + 12)?).then_some(payload)
    };
    (0..bytes.len()).filter_map(frame).collect()
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_validator_with_no_peers_mends_or_names_any_damaged_file_and_deletes_nothing() {
    Subject::new().try_all(None);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_node_names_the_damaged_file_in_its_status_until_a_peer_has_mended_it() {
    let Subject { sandbox, home, tip, .. } = &Subject::new();
    let peer = Home::new(sandbox.path("peer"));
    copy(sandbox, home.dir(), peer.dir());
    place(home, Some(&peer));
    home.write_config(&Config { validator: None, ..home.config().unwrap() }).unwrap();
    let file = "data/sealed/000000000000.sealed";
    let good = fs::read(home.dir().join(file)).unwrap();
    fs::write(home.dir().join(file), Harm::FlipMiddle.apply(&good, None).unwrap()).unwrap();

    let mut node = Running::start(sandbox, home);
    node.until("it answers", |_| true);
    let reason = node.status().unwrap().reason.unwrap();
    assert!(reason.starts_with("damaged file") && reason.contains(file), "{reason}");
    assert!(reason.contains("Put back a good copy"), "{reason}");
    assert!(reason.contains("its signing.* files"), "the record needs its mark: {reason}");

    let _peer = Running::start(sandbox, &peer);
    node.until_height(*tip + 1);
    assert!(!node.status().unwrap().reason.unwrap().contains("damaged"));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_follower_mends_or_names_any_damaged_file_and_deletes_nothing() {
    let subject = Subject::new();
    let peer = Home::new(subject.sandbox.path("peer"));
    copy(&subject.sandbox, subject.home.dir(), peer.dir());
    let mut validator = Running::start(&subject.sandbox, &peer);
    validator.until_height(subject.tip + 3);
    subject.try_all(Some(&peer));
}
