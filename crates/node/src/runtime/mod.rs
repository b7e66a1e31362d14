//! Runs a node: the threads around the replica and the executor.

mod barrier;
mod disk;
mod executor;
mod inbox;
mod link_keys;
mod links;
mod net;
mod post;
mod process;
mod record;
mod reload;
mod remote_keys;
mod serve;
mod start_times;
mod timeline;
mod tuning;
mod upkeep;
mod usage;
mod verifier;
mod watch;
mod workers;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
pub(crate) use disk::{DiskTrouble, DiskWatch};
pub(crate) use inbox::{Command, Inbox};
use keyturn_chain::{Genesis, ValidatorId};
use keyturn_crypto::Keyring;
use keyturn_mesh::{Credentials, Mesh, RECENT_COMMITTEES, descriptors};
use keyturn_protocol::executor::{Executor, Settings as ExecutorSettings};
use keyturn_protocol::wiring::Waited;
use keyturn_protocol::{Input, Replica, Settings};
use keyturn_signer::Credential;
use keyturn_storage::{ChainReader, ChainWriter, Guard, Proofs};
use keyturn_store::{ChainStore, DiskProbe, Keeper};
use link_keys::LinkKeeper;
pub(crate) use link_keys::OwnKeys;
use links::SyncMail;
use net::Net;
use post::Post;
use record::SharedRecord;
use reload::Reload;
pub use tuning::parse as parse_tuning;
use watch::Watch;
use workers::Parts;

use crate::priority::Priority;
use crate::{Config, Counters, Handle, Home, View, archive, damage, http, signals};

/// Runs the node of `home` until SIGTERM or SIGINT, or until a thread fails.
///
/// It takes over the process: its signals, its panics and its limits. The caller should exit next.
pub fn run(home: &Home) -> Result<()> {
    home.require_no_stop()?;
    start_and_run(home).map_err(damage::with_remedy)
}

fn start_and_run(home: &Home) -> Result<()> {
    let began = Instant::now();
    let inherited = remote_keys::inherited_config();
    let is_heir = inherited.is_some();
    let config = Arc::new(inherited.map_or_else(|| home.config(), Ok)?);
    let genesis = Arc::new(home.genesis()?);
    let mut tuning = tuning::from_environment()?;
    tuning.cores = config.workers.try_into().ok();
    process::prepare(config.workers.get())?;
    // It may wait for its addresses, and has nobody to say goodbye to until it listens.
    let exits_at_once = signals::exit_when_stopped()?;
    let mut watch = Watch::new(home)?;
    // Other threads keep the node's files and ports until the process ends.
    home.lock_until_exit()?;
    let p2p = process::listen(config.p2p, "peers")?;
    let api = process::listen(config.api, "HTTP")?;
    let admin = config.admin.map(|address| process::listen(address, "operators")).transpose()?;
    exits_at_once.store(false, SeqCst);

    let store = ChainStore::open_in_home(home.dir(), &home.data_dir(), &genesis);
    let store = store.context("cannot open the chain")?;
    store.check_home().context("the node must be able to write its home, as well as data/")?;
    damage::require_headers(&store, config.validator)?;
    store.set_keepers(config.keeper_count());
    if config.retention.archive_is_replicated || config.retention.discard_last_copy {
        store.rely_on_archive();
    }
    match is_heir {
        // The record may hold what the operator has accepted for a later start.
        true => store.resume_retention(config.store_retention()),
        false => home.require_retention(&store, &config)?,
    }
    // Before the record is tied to the signer, so that a start that is refused changes nothing.
    let lease = watch.lease(genesis.hash(), config.validator)?;
    let signer = Credential::signer_of(home.dir())?;
    let keeper = Keeper { network: genesis.hash(), validator: config.validator, signer };
    let (mut record, mut recovered, batch_files) =
        SharedRecord::open(home, keeper, genesis.version)?;
    let probe = DiskProbe::new(&home.data_dir()).context("cannot write to the disk")?;
    if let Some(lease) = lease {
        watch.connect_signer(lease, &mut record, &mut recovered)?;
    }
    let (validator, keyring) = (config.validator, watch.keyring());
    let voted_at = recovered.votes().map(|vote| vote.statement.height).max();
    recovered.strange_keys = watch.strange_keys();
    let settings = ExecutorSettings {
        validator,
        keyring: keyring.clone(),
        archive: config.retention.keep_certificates,
        body_blocks: config.retention.body_blocks,
        signature_blocks: config.retention.signature_blocks,
        // It uploads each epoch as soon as it has it.
        needs_signatures_first: config.archive.is_some(),
        checkpoint: config.checkpoint,
        published_checkpoint: home.published_checkpoint(&genesis)?,
        old_vote: voted_at.filter(|_| !recovered.strange_keys.is_empty()),
        workers: config.workers,
        ..ExecutorSettings::default()
    };
    let executor = Executor::new(&genesis, settings, store.clone())?;
    let (nonce, guarding) = (rand::random(), watch.guarding());
    let settings = Settings { validator, keyring: keyring.clone(), nonce, guarding };
    let guard = Guard::new(&recovered);
    let first = Waited { height: store.extent().headers.next(), time: Duration::ZERO };
    let waited = Some(watch.waited()).filter(|it| !it.time.is_zero()).unwrap_or(first);
    let mut replica = Replica::new(&genesis, settings, recovered).tuned(tuning).after(waited);
    if config.archive.is_some() {
        replica.handle(Duration::ZERO, Input::ArchiveUnread);
    }

    let (counters, origin) = (Arc::<Counters>::default(), Instant::now());
    let credentials = credentials(&genesis, validator, keyring, &store)?;
    let (limit, needed) =
        (descriptors::limit(), descriptors::needed(credentials.newest().members.len()));
    ensure!(
        limit >= needed,
        "the hard limit on open files is {limit}, and this committee needs {needed}"
    );
    let committee = credentials.newest().number;
    let mut mesh =
        Mesh::new(p2p, &config.dialled(), genesis.clone(), credentials, counters.mesh.clone())?;
    mesh.set_uplink(config.uplink_mbit_s);
    if config.discover {
        mesh.discover(config.advertise.clone(), home.learned_addresses());
        mesh.look_for(watch.standbys());
    }
    mesh.begin_loading();
    let board = mesh.board();
    let own_keys = OwnKeys::new(home, &config, watch.key_files())?;
    let link_keeper = LinkKeeper::new(home, genesis.hash(), board.clone());
    let (links, data) = mesh.split()?;
    let inbox = Inbox::new(links.waker());
    let view = View {
        status: replica.status(),
        lateness: replica.lateness(),
        latest_attendance: replica.latest_attendance(),
    };
    let view = tokio::sync::watch::Sender::new(view);
    let (post, queues) = Post::new(inbox.clone());
    let disk = DiskWatch::default();
    let collects_at = Arc::default();
    let reconciling = archive::Shell::open(home, &config, &genesis)?;
    let handle = Handle {
        home: home.clone(),
        genesis: genesis.clone(),
        config: config.clone(),
        ledger: executor.ledger(),
        reached: executor.reached(),
        store: store.clone(),
        archive: reconciling.as_ref().map(|shell| shell.state.clone()),
        view: view.subscribe(),
        counters: counters.clone(),
        board: board.clone(),
        disk: disk.clone(),
        usable_keys: watch.usable_keys(),
        own_keys,
        voted_at: voted_at.unwrap_or_default(),
        stands_by: watch.stands_by(),
        signer_trouble: watch.signer_trouble(),
        commits: post.commits.clone(),
        events: post.events.clone(),
        inbox: inbox.clone(),
        origin,
        collects_at: Arc::clone(&collects_at),
    };
    tracing::info!(
        validator = validator.map(|id| id.0),
        genesis = %genesis.hash(),
        p2p = %config.p2p,
        api = %config.api,
        opening_ms = began.elapsed().as_millis(),
        "starting"
    );
    if usage::is_wanted() {
        let node = handle.clone();
        process::spawn("usage", Priority::Normal, &inbox, move |_| usage::run(&node))?;
    }
    let node = handle.clone();
    process::spawn("damage", Priority::Normal, &inbox, move |_| damage::stop_if_alone(&node))?;
    let node = handle.clone();
    process::spawn("link-keys", Priority::Normal, &inbox, move |_| link_keeper.run(&node))?;
    if let Some(shell) = reconciling {
        let node = handle.clone();
        process::spawn("archive", Priority::Low, &inbox, move |_| shell.run(&node))?;
    }
    let old_requests = serve::start_for_archive(&handle)?;
    let node = handle.clone();
    process::spawn("api", Priority::Normal, &inbox, |_| http::serve(handle, api, admin))?;
    let (timed, lagging) =
        (DiskProbe::new(&home.data_dir()).context("cannot write to the disk")?, view.subscribe());
    process::spawn("disk", Priority::Normal, &inbox, move |_| disk.run(&timed, &lagging))?;
    let (watched, checkpoint) = (store.clone(), home.checkpoint_file(&genesis));
    process::spawn("home", Priority::Normal, &inbox, move |_| {
        disk::watch_home(&watched, &checkpoint)
    })?;
    let reload = Reload::new(home.clone(), Config::clone(&config), board, store.clone());
    let (own, lease, watched) = (post.clone(), watch.lease_term(), record.clone());
    process::spawn("watch", Priority::Normal, &inbox, move |_| {
        watch.run(reload, &watched, &node, &own)
    })?;
    let parts = Parts {
        executor,
        committee,
        store,
        old_requests,
        guard,
        record: record.clone(),
        batch_files,
        probe,
        counters: counters.clone(),
        origin,
    };
    let head_start = workers::start(parts, (&post, queues), home, &config, &inbox)?;
    let sync = SyncMail { post: post.clone(), counters: counters.mesh.clone() };
    process::spawn("data", Priority::Normal, &inbox, move |_| links::run_data(data, &sync))?;
    Net {
        links,
        replica,
        inbox,
        post,
        head_start: Some(head_start),
        view,
        origin,
        collects_at,
        barrier: Default::default(),
        lease,
        timeline: Default::default(),
        stopping_since: None,
    }
    .run()
    .map(|()| record.close(home.data_dir()))
}

/// What the mesh starts with: this node's keys, and the recent committees that are on disk.
fn credentials(
    genesis: &Genesis,
    validator: Option<ValidatorId>,
    keyring: Keyring,
    store: &ChainStore,
) -> Result<Credentials> {
    let mut credentials = Credentials::new(genesis, validator, keyring);
    let first = store.newest_committee().saturating_sub(RECENT_COMMITTEES as u32);
    for committee in store.link_committees(first).context("cannot read the schedule")? {
        credentials.push(committee);
    }
    // A wiped node does not go back to knowing its peers by the keys of genesis.
    if let Some(anchor) =
        store.anchor()?.filter(|it| it.committee.number > store.newest_committee())
    {
        credentials.push(anchor.committee);
    }
    Ok(credentials)
}
