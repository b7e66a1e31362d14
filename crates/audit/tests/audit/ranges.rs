use std::fs;
use std::path::Path;

use keyturn_archive::{Archive, Kind, Location, checked};
use keyturn_audit::Depth::{All, Certificates, Seals, Transfers};
use keyturn_audit::Problem::{Bad, Missing};
use keyturn_audit::{ArchiveSource, Claimant, Depth, Options, Part, Report, Stretch, audit, join};
use keyturn_chain::{Amount, Checkpoint, Height, encode};

use crate::support::{Exported, Network, verdict};

const LAST: Height = Height(45);

/// The report as another machine reads it from a file.
fn range(archive: &Exported, options: Options, range: Stretch) -> Report {
    let report = archive.report(Options { range: Some(range), ..options });
    serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap()
}

fn between(archive: &Exported, depth: Depth, from: u64, to: u64) -> Report {
    let stretch = Stretch { from: Height(from), to: Some(Height(to)) };
    range(archive, Options { depth, ..Options::default() }, stretch)
}

fn parts(archive: &Exported, options: Options, count: u64) -> Vec<Report> {
    let part = |number| format!("{number}/{count}").parse::<Part>().unwrap();
    (1..=count).rev().map(|number| range(archive, options, part(number).of(LAST))).collect()
}

fn joined(archive: &Exported, reports: Vec<Report>) -> Report {
    Report { seconds: 0.0, ..join(&archive.genesis, reports, LAST).unwrap() }
}

#[test]
fn the_joined_report_equals_one_machines_wherever_the_ranges_meet() {
    let mut network = Network::new(LAST.0);
    let (archive, checkpoint) = (network.export(), Some(Checkpoint::of(&network.block(24).header)));
    for depth in [Seals, Certificates, Transfers, All] {
        let options = Options { depth, checkpoint, earlier_checkpoint: None, range: None };
        let whole = Report { seconds: 0.0, ..archive.report(options) };
        assert!(whole.ok && whole.anchored);
        for count in [1, 2, 5, 16, 50] {
            assert_eq!(joined(&archive, parts(&archive, options, count)), whole, "{count} parts");
        }
        for cut in (1..LAST.0).map(Height) {
            let halves = [(Height(1), Some(cut)), (cut.next(), None)];
            let halves = halves.map(|(from, to)| range(&archive, options, Stretch { from, to }));
            assert_eq!(joined(&archive, halves.into()), whole, "{depth} cut at {cut}");
        }
    }
}

#[test]
fn a_range_reads_no_body_before_its_snapshot() {
    let archive = Network::new(LAST.0).export();
    for (kind, number) in [("bodies", 0), ("bodies", 1), ("snapshots", 0), ("bodies", 4)] {
        fs::remove_file(archive.path(kind, number)).unwrap();
    }
    let report = between(&archive, Transfers, 24, 39);
    assert_eq!((verdict(&report), report.transfers_checked), (None, 16));
}

#[test]
fn a_range_that_is_left_out_or_repeated_fails_the_join() {
    let archive = Network::new(LAST.0).export();
    let verdict_of = |ranges: &[(u64, u64)]| {
        let reports = ranges.iter().map(|&(from, to)| between(&archive, Transfers, from, to));
        verdict(&joined(&archive, reports.collect()))
    };
    assert_eq!(verdict_of(&[(1, 14), (15, 28), (29, 45)]), None);
    assert_eq!(verdict_of(&[(15, 28), (29, 45)]), Some((Missing, 1)));
    assert_eq!(verdict_of(&[(1, 14), (29, 45)]), Some((Missing, 15)));
    assert_eq!(verdict_of(&[(1, 14), (15, 28)]), Some((Missing, 29)));
    assert_eq!(verdict_of(&[(1, 20), (15, 45)]), Some((Missing, 21)));
    assert_eq!(verdict_of(&[(1, 14), (15, 50)]), Some((Missing, 46)));
    let mixed = vec![between(&archive, Transfers, 1, 14), between(&archive, Seals, 15, 45)];
    assert!(join(&archive.genesis, mixed, LAST).unwrap_err().contains("depth"));
}

#[test]
fn ranges_of_two_histories_do_not_join() {
    let (archive, fork) = (Network::new(45).export(), Network::with(45, |_, it| it.clock_ms += 1));
    let reports = vec![between(&archive, Seals, 1, 19), between(&fork.export(), Seals, 20, 45)];
    assert!(reports.iter().all(|report| report.ok));
    assert_eq!(verdict(&joined(&archive, reports)), Some((Bad, 20)));

    // Only the join knows the roots of the epochs before a range.
    let mut reports = vec![between(&archive, Seals, 1, 19), between(&archive, Seals, 20, 45)];
    reports[0].range.as_mut().unwrap().epochs[1].root.0[0] ^= 1;
    assert_eq!(verdict(&joined(&archive, reports)), Some((Bad, 20)));
}

#[test]
fn a_damaged_object_fails_its_range_and_the_join() {
    let archive = Network::new(LAST.0).export();
    let mut bytes = fs::read(archive.path("bodies", 3)).unwrap();
    bytes[500] ^= 1;
    fs::write(archive.path("bodies", 3), bytes).unwrap();
    let options = Options { depth: Transfers, ..Options::default() };
    assert_eq!(verdict(&joined(&archive, parts(&archive, options, 4))), Some((Bad, 30)));
}

#[test]
fn a_false_snapshot_fails_the_range_that_starts_from_it() {
    let mut network = Network::new(LAST.0);
    // Other balances under the true manifest, and then a whole other state.
    for false_from in [1, 0] {
        let other = network.snapshots[2].1.clone();
        network.snapshots[3].1[false_from..2].clone_from_slice(&other[false_from..2]);
        let archive = network.export();
        for cut in [21, 25] {
            let halves = [(1, cut), (cut + 1, LAST.0)];
            let halves = halves.map(|(from, to)| between(&archive, Transfers, from, to));
            let report = joined(&archive, halves.into());
            assert_eq!(verdict(&report), Some((Bad, cut + 1)));
            assert!(report.to_string().contains("the snapshot at height 21"), "{report}");
        }
    }
}

/// A node of release 0.5.0 could take a good part for damaged, and add a false one that is read first.
#[test]
fn a_false_part_beside_the_true_one_fails_no_range() {
    let network = Network::new(LAST.0);
    let (archive, other) = (network.export(), &network.snapshots[2].1);
    let location = Location::Directory(archive.dir.path().into());
    let block = Checkpoint::of(&network.blocks[20].header);
    let supply = checked(|_| Ok(Some(encode(&other[1]))));
    let check = &mut |_, bytes: &[u8]| match bytes == encode(&other[1]) {
        true => Ok(()),
        false => Err(std::io::ErrorKind::InvalidData.into()),
    };
    let opened = Archive::open(&location, &archive.genesis).unwrap();
    opened.fill((Kind::Snapshots, &[block]), [1], supply, check).unwrap();
    let mut series = opened.series(Kind::Snapshots, block.height, &[block]).unwrap();
    assert_eq!(series.get(1, &mut |_, _| Ok(())).unwrap().unwrap(), encode(&other[1]));
    assert_eq!(verdict(&between(&archive, Transfers, 22, LAST.0)), None);
}

#[test]
fn a_false_body_between_the_snapshot_and_a_range_fails_that_range_and_the_one_that_has_it() {
    let mut network = Network::new(LAST.0);
    network.block(25).body.postings[0].balance.0 -= 1;
    let archive = network.export();
    let [before, after] =
        [(1, 25), (26, 45)].map(|(from, to)| between(&archive, Transfers, from, to));
    assert_eq!(verdict(&before), Some((Bad, 25)));
    let failure = after.failure.unwrap();
    assert_eq!((failure.problem, failure.first_bad_height), (Bad, Height(26)));
}

#[test]
fn a_late_repeat_is_found_in_any_range_that_holds_it() {
    let archive = Network::forgetting_after(30, LAST.0).export();
    for from in [1, 9, 26] {
        assert_eq!(verdict(&between(&archive, Transfers, from, 30)), None);
        assert_eq!(verdict(&between(&archive, Transfers, from, LAST.0)), Some((Bad, 31)));
    }
}

#[test]
fn a_report_has_the_supply_and_where_it_rests() {
    let archive = Network::new(12).export();
    let report = |depth| archive.report(Options { depth, ..Options::default() });
    assert_eq!((report(Seals).supply, report(Seals).holdings), (Amount(2000), None));
    let holding = &report(Transfers).holdings.unwrap()[0];
    assert_eq!((holding.accounts, holding.balance), (2, Amount(2000)));
    assert!(report(Seals).to_string().contains("Supply: 2000"));
}

#[test]
fn changes_and_claims_of_a_real_history_are_reported_once_wherever_it_is_cut() {
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/release-0.2");
    let genesis = serde_json::from_slice(&fs::read(golden.join("genesis.json")).unwrap()).unwrap();
    let source =
        ArchiveSource::open(&Location::Directory(golden.join("archive")), &genesis).unwrap();
    let report = |range| {
        let options =
            Options { depth: Transfers, checkpoint: None, earlier_checkpoint: None, range };
        Report { seconds: 0.0, ..audit(&genesis, &source, options, &drop) }
    };
    let (whole, grants) = (report(None), fs::read_to_string(golden.join("grants.csv")).unwrap());
    let [claim] = &whole.claims.as_ref().unwrap()[..] else { panic!("{whole}") };
    let Claimant::Account(account) = claim.holder else { panic!("{whole}") };
    for granted in [account.to_string(), claim.keys.to_string()] {
        assert!(grants.contains(&granted) && whole.to_string().contains(&granted));
    }
    for cut in (1..whole.blocks.0).map(Height) {
        let halves = [(Height(1), Some(cut)), (cut.next(), None)];
        let halves = halves.map(|(from, to)| report(Some(Stretch { from, to })));
        assert_eq!(join(&genesis, halves.into(), whole.blocks).unwrap(), whole, "cut at {cut}");
    }
}

#[test]
fn a_range_needs_no_certificate_from_before_it() {
    let mut network = Network::new(LAST.0);
    network.block(23).certificate.signers.clear();
    let archive = network.export();
    for depth in [Certificates, All] {
        assert_eq!(verdict(&between(&archive, depth, 24, 39)), None);
        assert_eq!(verdict(&between(&archive, depth, 15, 39)), Some((Bad, 23)));
    }
}

#[test]
fn parts_of_sources_in_different_layouts_join() {
    let network = Network::new(LAST.0);
    let (new, old) = (network.export(), network.export_in_old_layout());
    let options = Options { depth: Transfers, ..Options::default() };
    let halves = vec![parts(&new, options, 2).remove(0), parts(&old, options, 2).remove(1)];
    assert_eq!(joined(&new, halves).failure, None);
}

#[test]
fn a_range_passes_over_the_snapshot_of_a_block_that_all_nodes_lost() {
    let (mut network, mut lost) = (Network::new(LAST.0), Network::paying(LAST.0, 2, |_, _| ()));
    network.snapshots[3] = lost.snapshots.remove(3);
    let report = between(&network.export(), Transfers, 24, 39);
    assert_eq!((verdict(&report), report.transfers_checked), (None, 16));
}
