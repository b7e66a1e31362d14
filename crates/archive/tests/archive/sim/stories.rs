//! Single stories, for what no seed is sure to reach or to judge.

use keyturn_history::Job;

use super::*;

const FOR_EVER: Duration = Duration::MAX;

impl World {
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
    let mut world = World::new(1, &[(0, 0)]);
    world.store.0.lock().set_mode(Mode::Away);
    world.run_for(14);
    world.nodes[0].disk.remove_bodies(Height(1)..Height(120));
    world.heal(true);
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
    let mut world = World::new(1, &[(0, 0)]);
    world.store.0.lock().set_mode(Mode::Away);
    world.run_for(14);
    world.nodes[0].disk.remove_bodies(Height(1)..Height(120));
    world.heal(true);
    world.run_for(5);
    (1..120).for_each(|_| world.answer_from_peers(true));
    world.run_with_peers(6);
    world.assert_whole();
}
