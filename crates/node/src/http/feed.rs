//! Carries blocks and the replica's events to admission, the streams and the metrics.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use keyturn_api::{Encoded, Equivocation};
use keyturn_chain::{Height, Statement, ValidatorId};
use keyturn_mempool::admission::Admission;
use keyturn_protocol::Event;
use keyturn_protocol::executor::Committed;
use keyturn_protocol::wiring::admission::TICK;
use keyturn_protocol::wiring::admission::set_status;

use super::declines::Declines;
use super::milestones::Milestones;
use super::{App, access};

/// What the API remembers of the feed.
#[derive(Default)]
pub struct Seen {
    pub last_commit: Option<Instant>,
    /// The height that was new then.
    height: Height,
    /// The first of each validator, which bounds the list and is all the proof that anyone needs.
    pub equivocations: BTreeMap<ValidatorId, Equivocation>,
    /// Whether this process has seen a commit certificate form.
    pub has_decided: bool,
    pub declines: Declines,
    /// How far its clock was ahead of the last block that it took while it was caught up.
    pub clock_offset_ms: i64,
}

impl Seen {
    fn note_commit(&mut self, height: Height) {
        if height > self.height {
            (self.height, self.last_commit) = (height, Some(Instant::now()));
        }
    }
}

/// An answer can show a block before the feed has brought it, and the block's age counts from then.
/// The height that a node loads at its start is no commit.
pub fn note_shown(app: &App) {
    let (height, mut seen) = (app.handle.reached.read().height, app.seen.lock());
    if seen.last_commit.is_some() {
        seen.note_commit(height);
    }
}

/// Runs until the node stops. A block that it is too slow for shows as a gap, which admission notices.
pub async fn follow(app: &App) {
    let (mut blocks, mut events) = (app.handle.commits.subscribe(), app.handle.events.subscribe());
    let mut view = app.handle.view.clone();
    view.mark_changed();
    let kept = app.handle.home.equivocations(&app.network).into_iter();
    app.seen.lock().equivocations.extend(kept.map(|proof| (proof.validator, proof)));
    let declines = app.handle.home.dir().join(format!("{}.declines", app.network));
    app.seen.lock().declines = Declines::load(&declines);
    let mut milestones = Milestones::default();
    // This is also how soon peers hear of a disk that hangs.
    let mut clock = tokio::time::interval(TICK);
    loop {
        // Biased, since the decision on a block must be known by the time that the block is.
        tokio::select! {
            biased;
            event = events.recv() => event.into_iter().for_each(|event| note(app, event)),
            block = blocks.recv() => if let Ok(block) = block {
                commit(app, block.clone());
                note_clock(app, &block);
                note_declines(app, &block, &declines);
                milestones.note(&block, &app.handle.genesis, &app.reader);
                note_keys(app);
                note_new_seats(app);
                note_outlook(app);
            },
            changed = view.changed() => match changed {
                Ok(()) => app.admission.drive(|admission, _| set_status(admission, &view.borrow().status)),
                Err(_) => return,
            },
            _ = clock.tick() => {
                app.admission.drive(Admission::tick);
                note_outlook(app);
            }
        }
        *app.handle.board.trouble.lock() = app.own_absence();
    }
}

/// Has the mesh tell peers if its keys or its home would keep this node from reporting ready,
/// for `schedule check`.
fn note_keys(app: &App) {
    let Some(me) = app.handle.config.validator else { return };
    let usable = app.handle.usable_keys.read().clone();
    let lacks = app.reader.ledger(|at| at.state.governance().has_unusable_key(me, &usable));
    *app.handle.board.unusable_key.lock() =
        lacks.unwrap_or(false) || app.handle.store.is_home_unwritable();
}

fn note_clock(app: &App, block: &Committed) {
    if app.is_caught_up() {
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
        app.seen.lock().clock_offset_ms = now_ms.saturating_sub_unsigned(block.header.time_ms);
    }
}

fn note_new_seats(app: &App) {
    let new_seats = app.reader.ledger(|at| {
        at.state.governance().new_seats().map(|(id, keys)| (id, keys.clone())).collect()
    });
    *app.handle.board.new_seats.lock() = new_seats.ok();
}

/// Not only after a block, since a node that starts in a halt has readers too.
fn note_outlook(app: &App) {
    let outlook = app.handle.ledger.try_read().and_then(|it| it.as_ref().map(access::outlook));
    if outlook.is_some() {
        *app.handle.board.outlook.lock() = outlook;
    }
}

fn note(app: &App, event: Event) {
    app.metrics.count_event(&event);
    let mut seen = app.seen.lock();
    match event {
        Event::Decided { .. } => seen.has_decided = true,
        Event::Equivocation(votes) if !seen.equivocations.contains_key(&votes[0].signer) => {
            let (validator, Statement { height, round, .. }) =
                (votes[0].signer, votes[0].statement);
            let proof = Equivocation { validator, height, round, votes: votes.map(Encoded) };
            seen.equivocations.insert(validator, proof.clone());
            let (home, network) = (app.handle.home.clone(), app.network);
            tokio::task::spawn_blocking(move || {
                if let Err(error) = home.keep_equivocation(&network, &proof) {
                    tracing::error!(%error, "cannot keep the proof of an equivocation");
                }
            });
        }
        _ => {}
    }
}

fn commit(app: &App, block: Arc<Committed>) {
    app.seen.lock().note_commit(block.header.height);
    app.metrics.count_block(&block);
    app.shared_commits.advance(block.header.height);
    // Whoever has a receipt finds its block in memory, and the streams go out after the receipts.
    app.reader.push(block.clone());
    app.admission.commit(&block);
    app.reader.announce();
}

fn note_declines(app: &App, block: &Committed, file: &Path) {
    if app.seen.lock().declines.note(block, app.handle.genesis.epochs()) {
        let (declines, file) = (app.seen.lock().declines.clone(), file.to_owned());
        tokio::task::spawn_blocking(move || declines.save(&file));
    }
}
