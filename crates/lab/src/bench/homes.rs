//! Homes on this machine for nodes that start on a generated history.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use keyturn::failure::Result;
use keyturn::files;
use keyturn::localnet::{Localnet, free_ports};
use keyturn::network::{GENESIS_FILE, Network, Validator};
use keyturn_chain::{Genesis, Height, Weight};
use keyturn_node::Config;

/// Writes `count` homes into `dir`. Each has its addresses, and what `configure` adds to them.
pub fn lay_out(
    dir: &Path,
    genesis: &Genesis,
    count: usize,
    configure: impl Fn(usize, &Network, Config) -> Result<Config>,
) -> Result<Localnet> {
    let base_port = free_ports(2 * count as u16)?;
    let address = |port: usize| SocketAddr::from((Ipv4Addr::LOCALHOST, base_port + port as u16));
    let node = |index| Validator {
        index,
        operator: format!("operator-{index}"),
        weight: Weight(1),
        home: PathBuf::new(),
        api: format!("http://{}", address(2 * index + 1)),
        p2p: address(2 * index).to_string(),
    };
    files::write_json(&dir.join(GENESIS_FILE), genesis)?;
    Network { genesis: dir.join(GENESIS_FILE), validators: (0..count).map(node).collect() }
        .write(dir)?;
    let nodes = Localnet::open(dir)?;
    for index in 0..count {
        let config =
            Config { p2p: address(2 * index), api: address(2 * index + 1), ..Config::default() };
        nodes.home(index).write_config(&configure(index, &nodes.network, config)?)?;
        nodes.home(index).write_genesis(genesis)?;
    }
    Ok(nodes)
}

/// Lets each wait last as long as it takes to check the headers up to `head`. A run that is slower
/// than a thousand blocks a second has failed.
pub fn with_time_for(nodes: Localnet, head: Height) -> Localnet {
    Localnet { timeout: nodes.timeout + Duration::from_millis(head.0), ..nodes }
}

/// Gives `to` the data directory `from`. It shares every file that a node adds nothing to, as long
/// as the committee stays.
pub fn share_data(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    let mut paths =
        fs::read_dir(from)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    for path in &paths {
        let target = to.join(path.file_name().expect("an entry has a name"));
        let is_fixed = match path.extension().and_then(|extension| extension.to_str()) {
            Some("sealed") => Some(path) != paths.last(),
            kind => matches!(kind, Some("handovers" | "snapshots")),
        };
        if path.is_dir() {
            share_data(path, &target)?;
        } else if is_fixed {
            fs::hard_link(path, target)?;
        } else {
            fs::copy(path, target)?;
        }
    }
    Ok(())
}
