use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use keyturn_archive::{Archive, Kind, Location};
use keyturn_audit::Depth::{Certificates, Seals, Transfers};
use keyturn_audit::Problem::{Bad, Missing};
use keyturn_audit::{Options, audit};
use keyturn_chain::Genesis;

use crate::support::{EPOCH_BLOCKS, Network, verdict};

#[test]
fn a_flipped_byte_anywhere_is_found_at_its_epoch() {
    let archive = Network::new(12).export();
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

#[test]
fn an_absent_file_is_missing_at_the_depths_that_need_it() {
    let network = Network::new(35);
    let verdicts_without = |kind, number| {
        let archive = network.export();
        fs::remove_file(archive.path(kind, number)).unwrap();
        [Seals, Certificates, Transfers].map(|depth| archive.verdict(depth))
    };
    assert_eq!(verdicts_without("headers", 1), [Some((Missing, 10)); 3]);
    assert_eq!(verdicts_without("headers", 3), [Some((Missing, 30)); 3]);
    assert_eq!(verdicts_without("certificates", 2), [None, Some((Missing, 20)), None]);
    assert_eq!(verdicts_without("bodies", 2), [None, None, Some((Missing, 20))]);
    assert_eq!(verdicts_without("snapshots", 0), [None, None, Some((Missing, 1))]);
}

#[test]
fn an_epoch_that_stops_early_is_missing_from_there_on() {
    let (short, archive) = (Network::new(14).export(), Network::new(35).export());
    fs::copy(short.path("bodies", 1), archive.path("bodies", 1)).unwrap();
    assert_eq!(archive.verdict(Transfers), Some((Missing, 15)));
    fs::copy(short.path("headers", 1), archive.path("headers", 1)).unwrap();
    assert_eq!(archive.verdict(Seals), Some((Missing, 15)));
    File::options().write(true).open(archive.path("headers", 1)).unwrap().set_len(200).unwrap();
    assert_eq!(archive.verdict(Seals), Some((Missing, 10)));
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
    let supply = |at: u64| Ok((at >= 15).then(|| &network.blocks[at as usize - 1].body));
    opened.unwrap().series(Kind::Unsigned, 1).fill(10..20, supply, |_, _| Ok(())).unwrap();
    assert_eq!(archive.verdict(Seals), None);
    let part = archive.dir.path().join("unsigned/000000000001/000000000015.unsigned");
    File::options().write(true).open(part).unwrap().write_all_at(b"damage", 80).unwrap();
    assert_eq!(archive.verdict(Seals), Some((Bad, 10)));
}

/// A link to itself stands in for a bad sector, and fails the listing of its folder.
#[test]
fn later_headers_that_cannot_be_listed_do_not_shorten_a_passing_audit() {
    let archive = Network::new(25).export();
    assert_eq!(archive.verdict(Seals), None);
    let later = archive.dir.path().join("headers/000000000002/000000000026.headers");
    fs::create_dir(later.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink(&later, &later).unwrap();
    assert_eq!(archive.verdict(Seals), Some((Missing, 20)));
}

#[test]
fn a_hole_in_the_last_headers_is_missing_until_an_export_fills_it() {
    let (mut archive, network) = (Network::new(22).export(), Network::new(27));
    archive = network.export_into(Network::new(25).export_into(archive.dir).dir);
    let middle = archive.dir.path().join("headers/000000000002/000000000023.headers");
    let (first, root) = (archive.path("headers", 2), archive.dir.path().to_owned());
    let losses: [&dyn Fn(); 3] = [
        &|| fs::remove_file(&middle).unwrap(),
        // This leaves its preamble.
        &|| File::options().write(true).open(&middle).unwrap().set_len(50).unwrap(),
        &|| {
            fs::remove_file(&first).unwrap();
            fs::remove_dir_all(root.join("bodies")).unwrap();
            fs::remove_dir_all(root.join("certificates")).unwrap();
        },
    ];
    for lose in losses {
        lose();
        assert_eq!(archive.verdict(Seals), Some((Missing, 20)));
        archive = network.export_into(archive.dir);
        assert_eq!(archive.verdict(Transfers), None);
    }
}
