//! A stopped network of which each case of a test harms a copy.

use std::path::{Path, PathBuf};

use keyturn::localnet::free_ports;
use rand::RngExt;
use rand::rngs::StdRng;

use super::*;

const LANES: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Harm {
    Flip,
    Cut,
    Loss,
}

impl Harm {
    pub const ALL: [Self; 3] = [Self::Flip, Self::Cut, Self::Loss];

    pub fn strike(self, path: &Path, random: &mut StdRng) {
        let mut bytes = fs::read(path).unwrap();
        let at = random.random_range(0..bytes.len());
        match self {
            Self::Flip => bytes[at] ^= 1 << random.random_range(0..8),
            Self::Cut => bytes.truncate(at),
            Self::Loss => return fs::remove_file(path).unwrap(),
        }
        fs::write(path, bytes).unwrap();
    }
}

/// Its only node's data lies apart in `data`, and its archive is in `history`.
pub struct Source {
    pub sandbox: Sandbox,
    config: Config,
    /// The archive's last block.
    pub last: u64,
    /// Its first payment.
    pub rent: Value,
}

impl Source {
    /// The archive has a handover. In the present layout it also has a snapshot, the log and indexes.
    pub fn new(has_old_layout: bool) -> Self {
        let sandbox = Sandbox::new();
        let archive = Some(directory(&sandbox));
        let net = sandbox.network(&Init { archive, keep_certificates: true, ..quick(1) });
        let node = net.node(0).unwrap();
        let rent = sandbox.ok(&format!("{PAY} rent"));
        sandbox.ok("key rotate --home net/node0 --scheme ed25519");
        await_status(&node, "the key takes effect", |now| now.committee == 1);
        if !has_old_layout {
            load_until_a_snapshot(&sandbox, &net);
            until("it is uploaded", || {
                let mut all = objects::all(&sandbox, "history", "snapshots").into_iter();
                all.any(|(height, path)| {
                    height > 0 && path.parent().unwrap().ends_with("manifests")
                })
            });
        }
        let later = height_of(&sandbox.ok(&format!("{PAY} fuel"))) + 30;
        let now = await_status(&node, "it is archived", |now| now.archived >= Some(later));
        if has_old_layout {
            let to = now.archived.unwrap();
            sandbox.ok(&format!("export --node {} --archive old --to {to}", node.url()));
        }
        net.down().unwrap();
        if has_old_layout {
            objects::into_old_layout(&sandbox, "old");
            fs::rename(sandbox.path("history/nodes"), sandbox.path("old/nodes")).unwrap();
            fs::remove_dir_all(sandbox.path("history")).unwrap();
            fs::rename(sandbox.path("old"), sandbox.path("history")).unwrap();
        }
        fs::rename(net.home(0).data_dir(), sandbox.path("data")).unwrap();
        let last = match has_old_layout {
            true => now.archived.unwrap().0,
            false => 10 * last_epoch(&sandbox, "history") + 9,
        };
        Self { config: net.home(0).config().unwrap(), sandbox, last, rent }
    }

    /// A copy with ports of its own, and its node.
    pub fn copy(&self) -> (Sandbox, Node) {
        let (sandbox, port) = (Sandbox::new(), free_ports(2).unwrap());
        let from = ["net", "history"].map(|it| self.sandbox.path(it));
        assert!(sandbox.command("cp").arg("-a").args(from).arg(".").status().unwrap().success());
        let mut config = Config { archive: Some(directory(&sandbox)), ..self.config.clone() };
        config.p2p.set_port(port);
        config.api.set_port(port + 1);
        Home::new(sandbox.path("net/node0")).write_config(&config).unwrap();
        let node = Node::with_passes(&config.api_url(), sandbox.observers_passes(), None).unwrap();
        (sandbox, node)
    }
}

pub fn files_under(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files_under(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

/// Runs so many cases, a few at a time.
pub fn in_lanes<T: Send>(cases: usize, run: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let lane = &|first| Vec::from_iter((first..cases).step_by(LANES).map(&run));
    std::thread::scope(|scope| {
        let lanes = Vec::from_iter((0..LANES).map(|first| scope.spawn(move || lane(first))));
        lanes.into_iter().flat_map(|lane| lane.join().unwrap()).collect()
    })
}
