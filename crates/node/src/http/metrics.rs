//! Prometheus metrics. Events are counted as they happen, and all else is read at a scrape.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use axum::http::StatusCode;
use keyturn_chain::Weight;
use keyturn_chain::control::view::{GovernanceView, KeyState, Stage};
use keyturn_crypto::{ProtocolVersion, Suite};
use keyturn_governance::Governance;
use keyturn_ledger::Holding;
use keyturn_mempool::Tally;
use keyturn_mempool::admission::Admission;
use keyturn_protocol::executor::Committed;
use keyturn_protocol::{Event, Standing};
use keyturn_storage::ChainReader;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry};

use super::App;
use super::senders::Senders;
use crate::Counters;

const DELAY_BUCKETS_S: [f64; 12] =
    [0.025, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 1.0, 2.0, 5.0];

type Labelled<Value, M> = Family<[(&'static str, Value); 1], M>;

pub struct Metrics {
    pub equivocations: Counter,
    blocks: Counter,
    transfers: Counter,
    commit_delay: Histogram,
    skips: Labelled<&'static str, Counter>,
    pulled_batches: Counter,
    overloaded_blocks: Counter,
    paid: Family<[(&'static str, &'static str); 2], Counter>,
    sent_again: Labelled<&'static str, Counter>,
    misbehaviours: Counter,
    answers: Labelled<u16, Counter>,
    senders: Mutex<Senders>,
}

struct Scrape(Registry);

impl Default for Metrics {
    fn default() -> Self {
        let metrics = Self {
            equivocations: Counter::default(),
            blocks: Counter::default(),
            transfers: Counter::default(),
            commit_delay: Histogram::new(DELAY_BUCKETS_S),
            skips: Family::default(),
            pulled_batches: Counter::default(),
            overloaded_blocks: Counter::default(),
            paid: Family::default(),
            sent_again: Family::default(),
            misbehaviours: Counter::default(),
            answers: Family::default(),
            senders: Mutex::default(),
        };
        // A series that starts at its first event hides that event from `rate`.
        for timed_out in [false, true] {
            metrics.count_skips(timed_out, 0);
        }
        metrics.count_paid(&Tally::default());
        for status in [200, 429, 500, 503] {
            drop(metrics.answers.get_or_create(&[("status", status)]));
        }
        metrics
    }
}

impl Metrics {
    pub fn count_event(&self, event: &Event) {
        match event {
            Event::Decided { delay, .. } => self.commit_delay.observe(delay.as_secs_f64()),
            Event::Skipped { timed_out, .. } => self.count_skips(*timed_out, 1),
            Event::Equivocation(_) => _ = self.equivocations.inc(),
            Event::Pulled(batches) => _ = self.pulled_batches.inc_by(*batches as u64),
            Event::Overloaded => _ = self.overloaded_blocks.inc(),
            Event::Paid(tally) => self.count_paid(tally),
            Event::Misbehaved(..) | Event::Wasteful(_) => _ = self.misbehaviours.inc(),
        }
    }

    pub fn count_block(&self, block: &Committed) {
        self.blocks.inc();
        self.transfers.inc_by(block.body.transfers.len() as u64);
        self.senders.lock().count(&block.body);
    }

    pub fn count_answer(&self, status: StatusCode) {
        self.answers.get_or_create(&[("status", status.as_u16())]).inc();
    }

    fn count_paid(&self, tally: &Tally) {
        for (lane, counts) in [("own", tally.in_own_lane), ("peer", tally.passed)] {
            for (missed, count) in ["0", "1", "more"].into_iter().zip(counts) {
                self.paid.get_or_create(&[("lane", lane), ("missed", missed)]).inc_by(count as u64);
            }
        }
        let Tally { expired, lost_by_peers, declined, .. } = *tally;
        for (cause, count) in
            [("expired", expired), ("lost", lost_by_peers), ("declined", declined)]
        {
            self.sent_again.get_or_create(&[("cause", cause)]).inc_by(count as u64);
        }
    }

    fn count_skips(&self, timed_out: bool, count: u64) {
        let cause = if timed_out { "timeout" } else { "leader_gone" };
        self.skips.get_or_create(&[("cause", cause)]).inc_by(count);
    }

    pub fn scrape(&self, app: &App) -> Registry {
        let mut scrape = Scrape(Registry::with_prefix("keyturn"));
        scrape.events(self);
        scrape.node(app);
        scrape.archive(app);
        scrape.network(app);
        scrape.mesh(&app.handle.counters);
        scrape.api(app);
        if let Ok(governance) = app.reader.ledger(|ledger| ledger.state.governance().clone()) {
            scrape.committee(&governance);
            scrape.proposal(app, &governance.view());
        }
        if let Ok(holdings) = app.reader.ledger(|ledger| ledger.state.holdings()) {
            scrape.accounts(&holdings);
        }
        scrape.0
    }
}

impl Scrape {
    fn add(&mut self, name: &str, help: &str, metric: &(impl Metric + Clone)) {
        self.0.register(name, help, metric.clone());
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Into<u64>) {
        self.0.register(name, help, ConstGauge::new(value.into()));
    }

    fn seconds(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    fn counter(&mut self, name: &str, help: &str, value: &AtomicU64) {
        self.0.register(name, help, ConstCounter::new(value.load(Relaxed)));
    }

    /// A series of value 1, whose label is the information.
    fn state(&mut self, name: &'static str, help: &str, value: impl ToString) {
        let family = Labelled::<String, Gauge>::default();
        family.get_or_create(&[(name, value.to_string())]).set(1);
        self.add(name, help, &family);
    }

    fn events(&mut self, seen: &Metrics) {
        self.add("blocks", "Blocks committed since the start", &seen.blocks);
        self.add("transfers", "Transfers committed since the start", &seen.transfers);
        self.add(
            "commit_delay_seconds",
            "The time from when a block is due to its commit",
            &seen.commit_delay,
        );
        self.add("rounds_skipped", "Rounds that this node gave up on", &seen.skips);
        self.add("batches_pulled", "Batches that the node had to ask for", &seen.pulled_batches);
        self.add(
            "overloaded_blocks",
            "Blocks after which the node took no payments on trust, since it saw an overload or was behind",
            &seen.overloaded_blocks,
        );
        self.add(
            "entered_payments",
            "Committed payments of this node's clients, by the lane that carried them and the blocks that they missed",
            &seen.paid,
        );
        self.add(
            "requeued_payments",
            "Payments that this node sent again, since its batch expired, or a peer lost or declined them",
            &seen.sent_again,
        );
        self.add(
            "equivocations",
            "Pairs of conflicting votes by one validator",
            &seen.equivocations,
        );
        self.add(
            "peer_misbehaviours",
            "Peers' messages that no honest node sends",
            &seen.misbehaviours,
        );
        self.add("http_responses", "HTTP answers by status", &seen.answers);
        let busiest = Labelled::<String, Gauge>::default();
        for (account, payments) in seen.senders.lock().busiest() {
            busiest.get_or_create(&[("account", account.to_string())]).set(payments as i64);
        }
        let help =
            "About how many payments each of the ten busiest senders has in the last 120 blocks";
        self.add("busiest_sender_payments", help, &busiest);
    }

    fn node(&mut self, app: &App) {
        let status = app.status();
        let lacks_signer = app.handle.signer_trouble.read().is_some();
        let standing = match app.handle.view.borrow().status.standing {
            Standing::MissingKey(_) | Standing::Unregistered(_) if status.standby => "standby",
            Standing::Voting if lacks_signer => "missing_key",
            Standing::Voting => "voting",
            Standing::CatchingUp => "catching_up",
            Standing::Waiting(_) | Standing::Claiming => "waiting",
            Standing::HeldBack => "held_back",
            Standing::CutOff => "cut_off",
            Standing::Twin => "twin",
            Standing::Unregistered(_) => "unregistered",
            Standing::MissingKey(_) => "missing_key",
            Standing::OldVersion(_) => "old_version",
            Standing::NotAMember => "not_a_member",
            Standing::Stopping => "stopping",
        };
        self.gauge("height", "The last committed height", status.height.0);
        self.gauge("round", "The round of the open height", status.round.0);
        self.state("suite", "The suite of the last committed block", status.suite);
        self.state("standing", "Its label says whether this node votes, and if not, why", standing);
        self.gauge("voting", "1 if this node votes", status.voting);
        self.gauge("caught_up", "1 if this node serves clients", status.caught_up);
        self.gauge("record_lost", "1 if its signing record is marked as lost", status.record_lost);
        self.gauge("signer_failing", "1 if its signer gives it no signatures", lacks_signer);
        let stands_by = app.handle.stands_by.load(Relaxed);
        self.gauge("standby", "1 if its signer serves another node", stands_by);
        self.seconds(
            "last_commit_age_seconds",
            "The time since the last commit",
            app.quiet().as_secs_f64(),
        );
        self.seconds(
            "clock_offset_seconds",
            "How far its clock was ahead of the last new block's time",
            app.seen.lock().clock_offset_ms as f64 / 1000.0,
        );
        let is_disk_slow = app.disk_trouble().is_some();
        self.gauge(
            "disk_slow",
            "1 if its disk hangs, or is too slow for it to keep up",
            is_disk_slow,
        );
        let help = "1 if it cannot write its anchor, and so reports ready for no change";
        self.gauge("home_unwritable", help, app.handle.store.is_home_unwritable());
        let help = "How many kinds of history that the node should keep have a gap";
        self.gauge("history_gaps", help, status.history_gaps.len() as u64);
        let help = "Pieces of history or state that were found damaged on the node's disk";
        self.counter("disk_damage", help, &keyturn_store::DAMAGE_FOUND);
        let help = "Epochs that the node would prune if a keeper said that it keeps them";
        self.gauge("epochs_without_keeper", help, app.handle.store.epochs_without_keeper());
        let (log, unindexed) =
            (app.handle.store.references(), app.handle.store.unindexed_references());
        let used = app.reader.ledger(|at| at.state.log().map_or(0, |log| log.frontier.size()));
        self.gauge(
            "references",
            "The lasting references that the chain has used",
            used.unwrap_or(0),
        );
        self.gauge("references_stored", "Lasting references in this node's log", log.size());
        self.gauge("references_indexed", "Lasting references in its index", log.size() - unindexed);
        let room = app.handle.store.disk_room();
        if let Some(room) = room {
            self.gauge("disk_free_bytes", "The free room where its data is", room.free_bytes);
        }
        let days_left = room.and_then(|room| room.days_left).unwrap_or(f64::INFINITY);
        let help = "The time until the disk is full, at the rate of the last day";
        self.seconds("disk_left_seconds", help, days_left * 86_400.0);
    }

    /// A node with no archive serves them too, as zeros.
    fn archive(&mut self, app: &App) {
        let (archive, epochs) = (app.handle.archive.as_ref(), app.handle.genesis.epochs());
        let health = archive.map(|archive| archive.health(&app.handle.store)).unwrap_or_default();
        let height = archive.map_or(health.archived, |_| app.handle.reached.read().height);
        self.gauge(
            "archived_height",
            "The last height that is safely in the archive",
            health.archived.0,
        );
        let behind = height.since(health.archived) / epochs.0;
        self.gauge("archive_epochs_behind", "Ended epochs that are not yet in the archive", behind);
        self.gauge(
            "archive_failing",
            "1 while the archive cannot be read or written",
            health.is_failing,
        );
        self.gauge(
            "archive_gaps",
            "Epochs that the archive lacks and this node cannot supply",
            health.gaps,
        );
        self.gauge("archive_forked", "1 if the archive holds two histories", health.is_forked);
        self.gauge("archive_cold_epochs", "Epochs found in cold storage", health.cold_epochs);
        let help = "Epochs in cold storage that the node would prune, and cannot read back";
        self.gauge("archive_unpruned_cold_epochs", help, health.unpruned_cold_epochs);
        let help = "Times that the archive was found damaged, mended or not";
        self.counter("archive_damage", help, &health.damage_found.into());
        let traffic = archive.map(|archive| archive.traffic.clone()).unwrap_or_default();
        self.counter("archive_requests", "Requests to the archive", &traffic.requests);
        self.counter("archive_read_bytes", "Bytes read from the archive", &traffic.read_bytes);
        self.counter(
            "archive_written_bytes",
            "Bytes written to the archive",
            &traffic.written_bytes,
        );
    }

    fn network(&mut self, app: &App) {
        let network = app.network_status();
        self.gauge("halted", "1 if no block commits, as far as this node can tell", network.halted);
        self.gauge("cut_off", "1 if the others may be committing without it", network.cut_off);
        self.gauge(
            "follower",
            "1 if it lacks a validator's keys, and so sees no votes",
            network.follower,
        );
        self.gauge("stranded", "1 if it follows, and links to no voter", network.stranded);
        self.gauge("total_weight", "The committee's weight", network.total_weight.0);
        self.gauge(
            "needed_weight",
            "The least weight with which blocks commit",
            network.needed_weight.0,
        );
        self.gauge("voting_weight", "The weight that is seen to vote", network.voting_weight.0);
        self.gauge(
            "unknown_weight",
            "The weight whose votes this node cannot see",
            network.unknown_weight.0,
        );
        let [weights, missing] = [(); 2].map(|()| Family::<Vec<(&str, String)>, Gauge>::default());
        for member in &app.committee().members {
            let mut labels =
                vec![("validator", member.id.to_string()), ("operator", member.operator.clone())];
            weights.get_or_create(&labels).set(member.weight.0 as i64);
            if let Some(absent) = network.missing.iter().find(|it| it.validator == member.id) {
                labels.push(("reason", absent.reason.to_string()));
                missing.get_or_create(&labels).set(1);
            }
        }
        self.add("validator_weight", "Each member's weight", &weights);
        self.add("validator_missing", "1 for each member whose votes are missing", &missing);
    }

    fn committee(&mut self, governance: &Governance) {
        let committee = governance.committee();
        let keyed: Weight = committee.keyed().map(|member| member.weight).sum();
        self.gauge("keyed_weight", "The weight with keys of the whole suite", keyed.0);
        let rules = governance.account_rules();
        self.gauge("protocol_version", "The protocol version in force", committee.version.0);
        self.state("classical_accounts", "What classical accounts may do", rules.classical);
        self.gauge("max_accounts", "The limit on accounts", rules.max_accounts);
        let common_until = governance.quotas_view().map(|quotas| quotas.common_until);
        self.gauge(
            "common_accounts",
            "The number of accounts at which the common room for new ones is used up",
            common_until.unwrap_or(rules.max_accounts),
        );
        let proposed = governance.proposed_version();
        let is_too_old = proposed.is_some_and(|(version, _)| version > ProtocolVersion::newest());
        self.gauge(
            "upgrade_needed",
            "1 if a proposal names a version this build lacks",
            is_too_old,
        );
    }

    fn accounts(&mut self, holdings: &BTreeMap<Suite, Holding>) {
        let accounts = Labelled::<String, Gauge>::default();
        for (suite, held) in holdings {
            accounts.get_or_create(&[("suite", suite.to_string())]).set(held.accounts as i64);
        }
        self.add("accounts", "Accounts by the suite of their keys", &accounts);
    }

    /// Each is 0 while no proposal is pending.
    fn proposal(&mut self, app: &App, view: &GovernanceView) {
        // A standby is given no keys, and the node that votes speaks for their validator.
        let me = app.handle.config.validator.filter(|_| !app.stands_by());
        let own = me.and_then(|id| view.validator(id));
        let pending = view.pending.as_ref();
        let (activation, ready, needed) = pending.map_or((0, 0, 0), |pending| {
            (pending.terms.activation_height.0, pending.ready_weight.0, pending.needed_weight.0)
        });
        let is_postponed = pending.is_some_and(|pending| pending.state == Stage::Postponed);
        // A validator that the proposal removes is not among those.
        let mut not_ready = pending.iter().flat_map(|pending| &pending.not_ready);
        let lacks_key = own.is_some_and(|own| {
            !own.registered && not_ready.any(|it| it.validator == own.validator)
        });
        let usable = app.handle.usable_keys.read().clone();
        let awaits_own = pending.zip(own).is_some_and(|(pending, own)| {
            pending.state == Stage::Locked || (own.registered && !own.ready)
        });
        let lacks_half = own.iter().flat_map(|own| &own.keys).any(|key| {
            let is_coming = match key.state {
                // It still signs, but would not after a restart. Any other node has an alert already.
                KeyState::Active => app.own_absence().is_none(),
                KeyState::Scheduled | KeyState::Registered => true,
                // Anyone can propose keys for anyone.
                KeyState::Proposed => awaits_own,
            };
            is_coming && !usable.contains(&key.fingerprint)
        });
        self.gauge(
            "coming_key_unusable",
            "1 if it cannot sign with a key that it will need",
            lacks_half,
        );
        self.gauge(
            "pending_activation_height",
            "The height at which the approved proposal is due",
            activation,
        );
        self.gauge(
            "pending_ready_weight",
            "The weight that is ready for the approved proposal",
            ready,
        );
        self.gauge(
            "pending_needed_weight",
            "The ready weight that the approved proposal needs",
            needed,
        );
        self.gauge(
            "pending_postponed",
            "1 if the approved proposal has been postponed",
            is_postponed,
        );
        self.gauge(
            "pending_unregistered",
            "1 if this validator lacks a key for the approved proposal",
            lacks_key,
        );
    }

    fn mesh(&mut self, counters: &Counters) {
        let mesh = &counters.mesh;
        self.counter("p2p_sent_bytes", "Bytes sent to peers, TLS included", &mesh.sent_bytes);
        self.counter("p2p_received_bytes", "Bytes read from peers", &mesh.received_bytes);
        let batches = "Bytes of batches from peers, each copy counted";
        self.counter("p2p_received_batch_bytes", batches, &mesh.received_batch_bytes);
        let passes = "Bytes of transfers that peers have passed to this node";
        self.counter("p2p_received_pass_bytes", passes, &mesh.received_pass_bytes);
        self.counter("p2p_sent_messages", "Messages sent to peers", &mesh.sent_messages);
        self.counter("p2p_received_messages", "Messages from peers", &mesh.received_messages);
        self.counter(
            "p2p_dropped_messages",
            "Messages lost to full queues",
            &mesh.dropped_messages,
        );
        self.counter("p2p_refused_links", "Links closed for a broken rule", &mesh.refused_links);
        self.gauge("p2p_validators", "Linked validators", mesh.linked_validators.load(Relaxed));
        let paired = "Linked validators whose votes have a connection of their own";
        self.gauge("p2p_vote_connections", paired, mesh.vote_connections.load(Relaxed));
        self.gauge("p2p_guests", "Linked guests", mesh.linked_guests.load(Relaxed));
        self.counter("log_syncs", "Syncs of the signing record", &counters.log_syncs);
        let seconds = ConstCounter::new(counters.log_sync_micros.load(Relaxed) as f64 / 1e6);
        self.0.register(
            "log_sync_seconds",
            "The time that syncs of the signing record took",
            seconds,
        );
    }

    fn api(&mut self, app: &App) {
        let (connections, (outstanding, window)) =
            (&app.connections, app.admission.look(Admission::occupancy));
        self.gauge("outstanding_transfers", "Transfers that clients wait for", outstanding as u64);
        self.gauge(
            "admission_window",
            "How many transfers may wait before the node is busy",
            window as u64,
        );
        self.gauge(
            "followed_accounts",
            "Accounts that clients follow",
            app.followed.count() as u64,
        );
        self.gauge("http_connections", "Open HTTP connections", connections.count() as u64);
        self.gauge(
            "http_held_bytes",
            "Bytes held for HTTP requests and unread answers",
            connections.held_bytes() as u64,
        );
        self.add("http_evictions", "Connections closed to make room", &connections.evicted);
    }
}
