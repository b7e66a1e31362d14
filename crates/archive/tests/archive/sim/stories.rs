//! Single stories, for what no seed is sure to reach or to judge.

use keyturn_history::Job;
use keyturn_store::Retention;

use super::*;

const FOR_EVER: Duration = Duration::MAX;

impl World {
    /// One pruning node, whose disk and archive both lack the first twelve epochs.
    fn with_skipped_epochs() -> Self {
        let mut world = Self::new(1, &[(0, 0)]);
        world.store.0.lock().set_mode(Mode::Away);
        world.run_for(14);
        world.nodes[0].disk.remove_bodies(Height(1)..Height(120));
        world.heal(true);
        world
    }

    fn is_listed(&self, epoch: u64) -> bool {
        let start = format!("manifests/{:012}", (epoch + 1) * EPOCH_BLOCKS - 1);
        self.store.0.lock().archive.keys().any(|name| name.starts_with(&start))
    }

    /// Sets the condition of the objects of `epoch` whose names have this ending.
    fn set(&self, epoch: u64, ending: &str, condition: Condition) {
        let label = format!("/{:012}-", (epoch + 1) * EPOCH_BLOCKS - 1);
        for (name, object) in &mut self.store.0.lock().archive {
            if name[..24.min(name.len())].contains(&label) && name.ends_with(ending) {
                object.condition = condition;
            }
        }
    }

    /// Runs until the first node begins such a job, whose next request then hangs.
    fn freeze(&mut self, is_it: impl Fn(Job) -> bool) {
        loop {
            assert!(self.now < 99 * EPOCH_TIME, "no such job begins");
            self.step();
            if let Some(running) = self.nodes[0].jobs.iter_mut().find(|it| is_it(it.job)) {
                running.frozen_until = FOR_EVER;
                return;
            }
        }
    }

    fn has_root(&self, epoch: u64) -> bool {
        self.nodes[0].reconciler.root(Span::epoch(epoch)).is_some()
    }
}

#[test]
fn a_body_that_arrives_during_an_upload_is_never_archived_as_unsigned() {
    for steps in 0..24 {
        let mut world = World::with_skipped_epochs();
        (0..steps).for_each(|_| world.step());
        for height in (1..120).map(Height) {
            world.nodes[0].disk.put_body(height, &NETWORK.block(0, height).body).unwrap();
        }
        world.run_for(EPOCHS);
        assert_eq!(world.health(0).gaps, 0, "after {steps} steps");
        let shelves = world.store.0.lock();
        let unsigned = shelves.archive.keys().find(|name| name.ends_with("unsigned"));
        assert_eq!(unsigned, None, "after {steps} steps");
    }
}

#[test]
fn cold_epochs_are_no_damage_and_are_neither_written_again_nor_pruned() {
    let mut world = World::new(1, &[(0, EPOCHS)]);
    world.run_for(EPOCHS + 2);
    (0..8)
        .for_each(|epoch| world.set(epoch, if epoch < 4 { "" } else { "bodies" }, Condition::Cold));
    let writes = world.store.0.lock().writes;
    world.nodes[0].kept_epochs = 3;
    for keeps_files in [true, false] {
        world.nodes[0].crash(keeps_files, 0);
        world.run_for(EPOCHS + 2);
        let health = world.health(0);
        assert_eq!(
            (health.cold_epochs, health.unpruned_cold_epochs, health.archived),
            (8, 8, LAST)
        );
        assert_eq!((health.damage_found, health.gaps, health.is_failing), (0, 0, false));
        assert!(health.trouble.unwrap().contains("cold storage"));
        assert!(world.nodes[0].look().due.into_iter().flatten().eq(0..8));
    }
    world.heal(true);
    world.run_for(EPOCHS);
    world.assert_whole();
    // Only the last epoch may have been waiting for its upload.
    assert!(world.store.0.lock().writes <= writes + 5);
}

#[test]
fn uploads_go_on_above_a_newest_epoch_that_cannot_be_read() {
    let mut world = World::new(1, &[(0, 0)]);
    world.run_for(4);
    while !world.is_listed(3) || !world.nodes[0].look().due.is_empty() {
        world.step();
    }
    world.set(3, "", Condition::Unreadable);
    world.nodes[0].crash(true, 0);
    world.run_for(4);
    assert!(world.is_listed(6) && !world.nodes[0].look().due.contains(&5));
    assert_eq!(world.health(0).gaps, 0);
}

#[test]
fn later_uploads_wait_ten_minutes_for_one_that_fails_and_pruning_never_passes_it() {
    let mut world = World::new(1, &[(0, 0)]);
    world.store.0.lock().refused = Some(format!("parts/{:012}", 29));
    world.run_for(7);
    assert!(world.is_listed(1) && !world.is_listed(3) && world.health(0).is_failing);
    world.run_for(4);
    assert!(world.is_listed(8) && !world.is_listed(2));
    assert_eq!(world.nodes[0].disk.stock().bodies.first().unwrap().start, 20);
    assert_eq!(
        (world.nodes[0].disk.stock().bodies.len(), world.health(0).archived),
        (1, Height(19))
    );
    world.store.0.lock().refused = None;
    world.run_for(EPOCHS);
    world.assert_whole();
}

#[test]
fn a_job_that_hangs_holds_up_no_other_kind() {
    let mut world = World::new(1, &[(0, 0)]);
    world.freeze(|job| matches!(job, Job::Snapshot(_)));
    world.run_for(3);
    world.freeze(|job| job == Job::Mend(0));
    world.freeze(|job| matches!(job, Job::Merge(_)));
    world.run_for(3);
    assert!(world.health(0).archived >= Height(169) && world.nodes[0].look().due.is_empty());
}

#[test]
fn a_survey_that_is_asked_for_begins_beside_an_upload_that_hangs() {
    let mut world = World::new(1, &[(0, 0), (0, 0)]);
    world.freeze(|job| job == Job::Upload(1));
    world.run_for(2);
    world.nodes[0].reconciler.ask_for_survey();
    world.run_for(1);
    assert!(world.nodes[0].reconciler.survey().unwrap().end >= Height(29));
}

#[test]
fn a_node_that_has_lost_its_roots_reads_its_past_side_by_side_and_beside_its_uploads() {
    let mut world = World::new(1, &[(0, 2)]);
    world.run_for(9);
    world.nodes[0].crash(false, 0);
    world.freeze(|job| job == Job::Learn(3));
    world.run_for(2);
    assert!([0, 1, 2, 4, 8].map(|epoch| world.has_root(epoch)) == [true; 5] && !world.has_root(3));

    world.nodes[0].crash(false, 0);
    world.freeze(|job| matches!(job, Job::Upload(_)));
    world.run_for(3);
    assert!(world.has_root(0));
}

#[test]
fn epochs_that_no_peer_can_complete_neither_fill_the_disk_nor_hold_up_the_others() {
    let mut world = World::with_skipped_epochs();
    for _ in 0..12 * EPOCH_TIME.as_secs() {
        world.step();
        let node = &mut world.nodes[0];
        let (wanted, held) =
            (node.reconciler.wanted_from_peers(&node.look()).bodies, node.disk.stock());
        let offered = wanted.into_iter().flatten().filter(|it| *it < 20 || it % EPOCH_BLOCKS != 5);
        if let Some(height) = offered.rev().find(|it| !held.bodies.contains(it)).map(Height) {
            node.disk.put_body(height, &NETWORK.block(0, height).body).unwrap();
        }
        assert!(node.look().due.into_iter().flatten().filter(|&it| it < 12).count() <= 6);
    }
    assert_eq!((world.health(0).gaps, world.has_root(0), world.has_root(1)), (10, true, true));
    assert_eq!(world.store.0.lock().readable_bodies().len() as u64 % EPOCH_BLOCKS, 9);
    world.run_with_peers(EPOCHS);
    world.assert_whole();
}

#[test]
fn nodes_that_each_fetch_one_skipped_epoch_see_no_damage() {
    let mut world = World::new(1, &[(0, 0); 4]);
    world.store.0.lock().set_mode(Mode::Away);
    world.run_for(6);
    for (node, from) in world.nodes.iter().zip([1, 3, 14, 27]) {
        node.disk.remove_bodies(Height(from)..Height(from + 30));
    }
    world.heal(true);
    world.run_with_peers(EPOCHS);
    world.assert_whole();
    assert_eq!([0, 1, 2, 3].map(|node| world.health(node).damage_found), [0; 4]);
}

#[test]
fn a_seed_gives_the_same_run_each_time() {
    let [one, other] = [(); 2].map(|()| {
        let mut world = World::new(7, &[(0, 0), (1, 1), (0, 3)]);
        for fault in FAULTS {
            world.strike(fault);
            world.run_with_peers(1);
            world.heal(false);
        }
        let shelves = world.store.0.lock();
        (
            shelves.writes,
            Vec::from_iter(
                shelves.archive.iter().map(|(name, it)| (name.clone(), it.bytes.clone())),
            ),
        )
    });
    assert!(one == other);
}

#[test]
fn skipped_epochs_that_peers_bring_all_at_once_are_indexed_before_they_are_pruned() {
    let mut world = World::with_skipped_epochs();
    world.run_for(5);
    (1..120).for_each(|_| world.answer_from_peers(true));
    world.run_with_peers(6);
    world.assert_whole();
}

#[test]
fn bodies_that_peers_bring_while_their_epoch_is_read_back_are_no_failure_of_the_store() {
    let mut world = World::with_skipped_epochs();
    world.run_for(5);
    let bring = |node: &mut Node, epoch: u64| {
        let (held, start) = (node.disk.stock().bodies, epoch * EPOCH_BLOCKS);
        let next = (start.max(1)..start + EPOCH_BLOCKS).find(|it| !held.contains(it));
        next.map(|it| node.disk.put_body(Height(it), &NETWORK.block(0, Height(it)).body).unwrap())
    };
    // With that many unfinished epochs on the disk, the oldest is read back for pruning.
    (0..4).for_each(|epoch| bring(&mut world.nodes[0], epoch).unwrap());
    let (mut readable, mut brought) = (world.store.0.lock().readable_bodies().len(), 0);
    for _ in 0..3 * EPOCH_TIME.as_secs() {
        world.step();
        let before = std::mem::replace(&mut readable, world.store.0.lock().readable_bodies().len());
        let node = &mut world.nodes[0];
        if readable > before && node.jobs.iter().any(|it| it.job == Job::Release(0)) {
            brought += bring(node, 0).iter().count();
        }
        assert_eq!(node.reconciler.failure(), None);
    }
    assert!(brought > 2, "only {brought} bodies came during a reading back");
    world.run_with_peers(EPOCHS);
    world.assert_whole();
}

#[test]
fn an_index_that_a_merge_cannot_read_for_now_is_no_gap() {
    let mut world = World::new(1, &[(0, 0)]);
    world.run_for(3);
    world.set(0, "pages", Condition::Unreadable);
    world.store.0.lock().refused = Some(format!("parts/{:012}", 9));
    for _ in 0..EPOCHS * EPOCH_TIME.as_secs() {
        world.step();
        assert_eq!(world.nodes[0].reconciler.lacks().count(), 0);
    }
    let is_merged = |world: &World| world.nodes[0].root(Span::epoch(0).parent().unwrap()).is_some();
    assert!(!is_merged(&world) && world.health(0).archived >= Height(169));
    world.store.0.lock().refused = None;
    world.heal(true);
    world.run_for(3);
    assert!(is_merged(&world));
    world.assert_whole();
}

#[test]
fn an_epoch_that_the_store_loses_after_each_write_is_not_pruned() {
    let mut world = World::new(1, &[(0, 0)]);
    let (mut seen_at, mut is_blamed) = (None, false);
    for _ in 0..4 * EPOCH_TIME.as_secs() {
        world.step();
        let is_part =
            |name: &str| name.starts_with("parts/000000000009") && name.ends_with("bodies");
        let archive = &mut world.store.0.lock().archive;
        // It stays for one step, in which its writer reads it back.
        seen_at = archive.keys().any(|name| is_part(name)).then(|| seen_at.unwrap_or(world.now));
        archive.retain(|name, _| !is_part(name) || seen_at == Some(world.now));
        is_blamed |= world.health(0).trouble.is_some_and(|it| it.contains("does not stay"));
    }
    assert!(is_blamed && world.nodes[0].look().due.contains(&0));
}

#[test]
fn an_epoch_that_is_lost_with_its_index_is_a_gap_and_no_failure_of_the_store() {
    let mut world = World::new(1, &[(0, 0)]);
    world.run_for(5);
    world.store.0.lock().archive.retain(|name, _| !name.starts_with("parts/000000000019"));
    world.run_for(EPOCHS);
    let health = world.health(0);
    assert_eq!((health.gaps, health.is_failing), (1, false), "{health:?}");
    assert!(health.trouble.unwrap().contains("heights 10 to 19"));
    world.run_with_peers(4);
    assert!(world.nodes[0].root(Span::epoch(0).parent().unwrap()).is_some());
    world.assert_whole();
}

#[test]
fn a_wiped_node_reads_small_epochs_side_by_side_whatever_its_disk_holds_and_it_uploads() {
    for kept in [1, EPOCHS] {
        let mut world = World::new(1, &[(0, kept)]);
        world.run_for(14);
        world.nodes[0].crash(false, 1);
        if kept == 1 {
            world.freeze(|job| matches!(job, Job::Upload(_)));
        }
        let mut most = 0;
        while !(1..12).all(|epoch| world.has_root(epoch)) {
            assert!(world.now < 99 * EPOCH_TIME, "it never learns its past");
            world.step();
            let jobs = world.nodes[0].jobs.iter().map(|it| it.job);
            most = most
                .max(jobs.filter(|it| matches!(it, Job::Learn(..12) | Job::Upload(..12))).count());
        }
        assert_eq!(most, 4);
    }
}

#[test]
fn cold_genesis_accounts_keep_a_restore_from_nothing_else() {
    let mut world = World::new(1, &[(0, 0)]);
    world.run_for(4);
    for (name, object) in &mut world.store.0.lock().archive {
        if name.starts_with("parts/000000000000") {
            object.condition = Condition::Cold;
        }
    }
    let mut node = Stopped::new(0, Height(5), Retention::default());
    let error = node.restore(vec![world.archive()]).unwrap_err();
    assert!(error.contains("all else is restored") && error.contains("at height 0"), "{error}");
    assert_eq!(node.disk.stock().signed.gaps(&(1..30)).next(), None);
    world.heal(true);
    node.restore(vec![world.archive()]).unwrap();
}

#[test]
fn a_restore_takes_nothing_below_a_hole_that_lies_before_its_checkpoint() {
    let mut world = World::new(1, &[(0, 0)]);
    world.run_for(12);
    world.store.0.lock().archive.retain(|name, _| !name.contains("/000000000089-"));
    assert!(!world.is_listed(8) && world.is_listed(10));
    let mut node = Stopped::new(0, Height(105), Retention::default());
    let error = node.restore(vec![world.archive()]).unwrap_err();
    assert_eq!(node.disk.extent().headers, Height::GENESIS, "{error}");
    assert!(error.contains("nothing is taken"), "{error}");
}

#[test]
fn a_certificate_of_another_history_hides_none_in_a_second_copy_from_a_restore() {
    let [holed, whole] = [(); 2].map(|()| {
        let mut world = World::new(1, &[(0, 0), (0, 0), (1, 0), (1, 0)]);
        world.run_for(10);
        world
    });
    let folder = format!("parts/000000000079-{}", NETWORK.block(0, Height(79)).header.hash());
    let is_lost = |name: &str| name.starts_with(&folder) && name.ends_with("certificates");
    holed.store.0.lock().archive.retain(|name, _| !is_lost(name));
    let retention = Retention { keep_certificates: true, ..Retention::default() };
    let mut node = Stopped::new(0, Height(75), retention);
    for (copies, has_it) in [(vec![&holed], false), (vec![&holed, &whole], true)] {
        node.restore(copies.into_iter().map(World::archive).collect()).unwrap();
        assert_eq!(node.disk.certificate(Height(75)).unwrap().is_some(), has_it);
    }
}

#[test]
fn a_bare_mount_point_that_lasts_for_any_part_of_a_reading_back_lets_nothing_be_pruned() {
    for requests in 1..60 {
        let mut world = World::new(1, &[(0, EPOCHS)]);
        world.run_for(2);
        world.nodes[0].kept_epochs = 0;
        world.nodes[0].begin_jobs(world.now);
        world.store.0.lock().archive.retain(|name, _| !name.ends_with("bodies"));
        let at = world.nodes[0].jobs.iter().position(|it| it.job == Job::Release(0)).unwrap();
        // Its first four requests are enough to see that the archive is in its place.
        let ended = (0..).find_map(|made| {
            if made == 4 || made == 4 + requests {
                world.store.0.lock().stand_in = (made == 4).then(Objects::new);
            }
            world.nodes[0].step(world.now, at)
        });
        if ended.unwrap().1 == Verdict::Release(0) {
            world.prune(0, 0, &BTreeSet::new());
        }
    }
}
