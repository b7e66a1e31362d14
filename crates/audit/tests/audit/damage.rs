use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use keyturn_archive::{Archive, Kind, Location, checked};
use keyturn_audit::Depth::{Certificates, Seals, Transfers};
use keyturn_audit::Problem::{Bad, Missing, Unavailable};
use keyturn_audit::{ArchiveSource, Options, audit};
use keyturn_chain::{Checkpoint, Genesis, encode};

use crate::support::{EPOCH_BLOCKS, Exported, LAYOUTS, Network, verdict};

#[test]
fn a_flipped_byte_anywhere_is_found_at_its_epoch() {
    for export in LAYOUTS {
        let archive = export(&Network::new(12));
        let source = archive.source();
        let verdict = || verdict(&audit(&archive.genesis, &source, Options::default(), &drop));
        let of_epochs = ["headers", "certificates", "bodies"].map(|kind| [(kind, 0), (kind, 1)]);
        for (kind, epoch) in of_epochs.into_iter().flatten().chain([("snapshots", 0)]) {
            let path = archive.path(kind, epoch);
            let file = File::options().write(true).open(&path).unwrap();
            for (at, byte) in (0..).zip(fs::read(&path).unwrap()) {
                file.write_all_at(&[byte ^ (1 << (at % 8))], at).unwrap();
                let first = (epoch * EPOCH_BLOCKS).max(1);
                assert_eq!(verdict(), Some((Bad, first)), "{kind} {epoch}, byte {at}");
                file.write_all_at(&[byte], at).unwrap();
            }
        }
        assert_eq!(archive.verdict(Seals), None);
    }
}

#[test]
fn an_absent_file_is_missing_at_the_depths_that_need_it() {
    for export in LAYOUTS {
        let network = Network::new(35);
        let verdicts_without = |kind, number| {
            let archive = export(&network);
            fs::remove_file(archive.path(kind, number)).unwrap();
            [Seals, Certificates, Transfers].map(|depth| archive.verdict(depth))
        };
        assert_eq!(verdicts_without("headers", 1), [Some((Missing, 10)); 3]);
        assert_eq!(verdicts_without("headers", 3), [Some((Missing, 30)); 3]);
        assert_eq!(verdicts_without("certificates", 2), [None, Some((Missing, 20)), None]);
        assert_eq!(verdicts_without("bodies", 2), [None, None, Some((Missing, 20))]);
        assert_eq!(verdicts_without("snapshots", 0), [None, None, Some((Missing, 1))]);
    }
}

#[test]
fn an_epoch_that_stops_early_is_missing_from_there_on() {
    for export in LAYOUTS {
        let (short, archive) = (export(&Network::new(14)), export(&Network::new(35)));
        let shorten = |kind| {
            let (whole, early) = (archive.path(kind, 1), short.path(kind, 1));
            fs::remove_file(&whole).unwrap();
            fs::copy(&early, whole.with_file_name(early.file_name().unwrap())).unwrap();
        };
        shorten("bodies");
        assert_eq!(archive.verdict(Transfers), Some((Missing, 15)));
        shorten("headers");
        assert_eq!(archive.verdict(Seals), Some((Missing, 15)));
        File::options().write(true).open(archive.path("headers", 1)).unwrap().set_len(200).unwrap();
        assert_eq!(archive.verdict(Seals), Some((Missing, 10)));
    }
}

#[test]
fn of_two_histories_in_one_archive_an_audit_passes_only_the_one_that_a_checkpoint_names() {
    let longer = Network::new(45);
    let shorter = Network::with(39, |height, body| body.clock_ms += u64::from(height.0 >= 24));
    for export in LAYOUTS {
        let archive = shorter.export_into(export(&longer).dir);
        // Only nodes add a second history.
        fs::create_dir(archive.dir.path().join("nodes")).unwrap();
        assert_eq!(archive.verdict(Seals), Some((Bad, 20)));
        for (network, height) in
            [(&longer, 24), (&longer, 45), (&shorter, 29), (&shorter, 33), (&shorter, 23)]
        {
            let checkpoint = Some(Checkpoint::of(&network.blocks[height - 1].header));
            let place = Location::Directory(archive.dir.path().into());
            let source = ArchiveSource::through(&place, &archive.genesis, checkpoint).unwrap();
            let options =
                Options { depth: Certificates, checkpoint, earlier_checkpoint: None, range: None };
            let report = audit(&archive.genesis, &source, options, &drop);
            let head = network.blocks.last().unwrap().header.hash();
            match height {
                ..24 => assert_eq!(verdict(&report), Some((Bad, 20)), "both have that block"),
                _ => assert_eq!((verdict(&report), report.head_hash), (None, head), "{height}"),
            }
        }
    }
}

#[test]
fn a_short_export_of_another_history_fails_an_audit_until_a_checkpoint_chooses() {
    let lost = Network::with(26, |height, body| body.clock_ms += u64::from(height.0 >= 24));
    let longer = Network::new(45);
    for export in LAYOUTS {
        let archive = longer.export_into(Network::new(22).export_into(export(&lost).dir).dir);
        fs::create_dir(archive.dir.path().join("nodes")).unwrap();
        assert_eq!(archive.verdict(Seals), Some((Bad, 20)));
        let (both, forked) = (&longer, (Some((Bad, 20)), 19));
        let choices = [
            (&lost, 25, (None, 26)),
            (&longer, 25, (None, 45)),
            (&longer, 31, (None, 45)),
            (both, 23, forked),
            (both, 15, forked),
        ];
        for (network, height, expected) in choices {
            let checkpoint = Some(Checkpoint::of(&network.blocks[height - 1].header));
            let place = Location::Directory(archive.dir.path().into());
            let source = ArchiveSource::through(&place, &archive.genesis, checkpoint).unwrap();
            let options = Options { checkpoint, ..Options::default() };
            let report = audit(&archive.genesis, &source, options, &drop);
            assert_eq!((verdict(&report), report.blocks.0), expected, "{height}");
        }
    }
}

#[test]
fn a_checkpoint_hides_neither_a_hole_nor_an_earlier_export() {
    let [short, longer, whole] = [12, 16, 35].map(Network::new);
    let checkpoint = Some(Checkpoint::of(&longer.blocks[14].header));
    let anchored = |archive: &Exported| {
        let place = Location::Directory(archive.dir.path().into());
        let source = ArchiveSource::through(&place, &archive.genesis, checkpoint).unwrap();
        let options = Options { depth: Transfers, checkpoint, ..Options::default() };
        verdict(&audit(&archive.genesis, &source, options, &drop))
    };
    let archive = longer.export_into(short.export().dir);
    // A second export into an open epoch adds only its new blocks.
    fs::remove_file(archive.path("bodies", 1)).unwrap();
    let opened = Archive::open(&Location::Directory(archive.dir.path().into()), &archive.genesis);
    let supply = checked(|at| Ok(Some(encode(&longer.blocks[at as usize - 1].body))));
    let series = (Kind::Bodies, &[Checkpoint::of(&longer.blocks[15].header)][..]);
    opened.unwrap().fill(series, 13..17, supply, &mut |_, _| Ok(())).unwrap();
    assert_eq!(anchored(&archive), None);

    let archive = whole.export_into(archive.dir);
    fs::remove_file(archive.path("headers", 1)).unwrap();
    assert_eq!(anchored(&archive), Some((Missing, 17)));
}

#[test]
fn the_repair_of_a_snapshot_in_the_old_layout_is_found() {
    let network = Network::new(5);
    let archive = network.export_in_old_layout();
    let (path, mut bytes) =
        (archive.path("snapshots", 0), fs::read(archive.path("snapshots", 0)).unwrap());
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(archive.verdict(Transfers), Some((Bad, 1)));
    assert_eq!(network.export_into(archive.dir).verdict(Transfers), None);
}

#[test]
fn an_empty_archive_or_one_of_another_network_does_not_pass() {
    assert_eq!(Network::new(0).export().verdict(Seals), Some((Missing, 1)));
    let mut archive = Network::new(12).export();
    archive.genesis = Genesis { time_ms: 1, ..archive.genesis };
    assert_eq!(archive.verdict(Seals), Some((Bad, 1)));
}

#[test]
fn damage_to_the_only_copy_of_unsigned_bodies_is_found_also_past_a_hole() {
    let network = Network::new(25);
    let archive = network.export();
    fs::remove_file(archive.path("bodies", 1)).unwrap();
    let opened = Archive::open(&Location::Directory(archive.dir.path().into()), &archive.genesis);
    let supply =
        checked(|at| Ok((at >= 15).then(|| encode(&network.blocks[at as usize - 1].body))));
    let series = (Kind::Unsigned, &[Checkpoint::of(&network.blocks[18].header)][..]);
    opened.unwrap().fill(series, 10..20, supply, &mut |_, _| Ok(())).unwrap();
    assert_eq!(archive.verdict(Seals), None);
    let part = archive.path("unsigned", 1);
    File::options().write(true).open(part).unwrap().write_all_at(b"damage", 80).unwrap();
    assert_eq!(archive.verdict(Seals), Some((Bad, 10)));
}

/// A link to itself stands in for a bad sector.
#[test]
fn later_headers_that_cannot_be_looked_at_do_not_shorten_a_passing_audit() {
    let manifest = |height: u64| format!("manifests/{height:012}-{:064}-{:064}.headers", 0, 0);
    let old = ["headers/000000000002/000000000026.headers", "headers/000000000003.headers"];
    let names = [[manifest(27), manifest(39)], old.map(str::to_owned)];
    for (export, names) in LAYOUTS.into_iter().zip(names) {
        for ((blocks, first_bad), name) in [(25, 20), (29, 30)].into_iter().zip(names) {
            let archive = export(&Network::new(blocks));
            assert_eq!(archive.verdict(Seals), None);
            let later = archive.dir.path().join(name);
            fs::create_dir_all(later.parent().unwrap()).unwrap();
            std::os::unix::fs::symlink(&later, &later).unwrap();
            assert_eq!(archive.verdict(Seals), Some((Unavailable, first_bad)));
        }
    }
}

#[test]
fn the_lost_last_headers_of_an_open_epoch_are_missing_until_an_export_fills_them() {
    let (mut archive, network) = (Network::new(22).export(), Network::new(27));
    archive = network.export_into(Network::new(25).export_into(archive.dir).dir);
    let last = archive.path("headers", 2);
    let losses: [&dyn Fn(); 2] = [
        &|| fs::remove_file(&last).unwrap(),
        // This leaves its preamble.
        &|| File::options().write(true).open(&last).unwrap().set_len(50).unwrap(),
    ];
    for lose in losses {
        lose();
        assert_eq!(archive.verdict(Seals), Some((Missing, 20)));
        archive = network.export_into(archive.dir);
        assert_eq!(archive.verdict(Transfers), None);
    }
}

#[test]
fn a_snapshot_with_a_false_chunk_is_not_copied_into_an_archive() {
    let network = Network::new(7);
    let (header, parts) = (&network.blocks[6].header, &network.snapshots[1].1);
    assert!(parts.len() > 1);
    for spoilt in 1..parts.len() {
        let dir = tempfile::tempdir().unwrap();
        let place = Location::Directory(dir.path().into());
        let archive = Archive::create(&place, &network.genesis).unwrap();
        let copy = |parts: &[Vec<u8>]| {
            let supply = checked(|key| Ok(parts.get(key as usize).map(encode)));
            archive.copy_snapshot((&network.genesis, Some(header)), (supply, None)).unwrap()
        };
        let mut false_parts = parts.clone();
        *false_parts[spoilt].last_mut().unwrap() ^= 1;
        assert!(!copy(&false_parts), "chunk {spoilt}");
        assert!(!copy(&[]), "chunk {spoilt}");
        assert!(copy(parts) && copy(&[]), "chunk {spoilt}");
    }
}
