use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::{fs, thread};

use keyturn_archive::{Archive, Catalog, Filled, Kind, Location, checked};
use keyturn_chain::{Genesis, HeaderRun, encode};

use crate::support::{Scratch, end_of, framed, genesis};

/// Where earlier releases have the first bodies of epoch 1.
const OLD: &str = "bodies/000000000001.bodies";

fn value(key: u64, len: usize) -> Vec<u8> {
    vec![key as u8; len]
}

/// Fills epoch 1 from a writer that holds the keys `held`. It calls `meanwhile` with each that it is asked for.
fn fill_while(
    archive: &Archive,
    held: Range<u64>,
    len: usize,
    meanwhile: impl Fn(u64),
) -> io::Result<Filled> {
    let supply = checked(|key| {
        meanwhile(key);
        Ok(held.contains(&key).then(|| encode(&value(key, len))))
    });
    archive.fill((Kind::Bodies, &[end_of(1)]), 10..20, supply, &mut |key, bytes| {
        (bytes == encode(&value(key, len))).then_some(()).ok_or(ErrorKind::InvalidData.into())
    })
}

fn fill(archive: &Archive, held: Range<u64>, len: usize) -> Filled {
    fill_while(archive, held, len, drop).unwrap()
}

fn held(filled: Filled) -> Vec<u64> {
    filled.lacking.gaps(&(10..20)).flatten().collect()
}

fn read(archive: &Archive) -> io::Result<Vec<Vec<u8>>> {
    archive.series(Kind::Bodies, end_of(1).height, &[end_of(1)])?.items(10).collect()
}

fn whole(len: usize) -> Vec<Vec<u8>> {
    (10..20).map(|key| value(key, len)).collect()
}

/// For each layout, an archive whose one part has `keys`, and the path of that.
fn with_one_part(keys: Range<u64>) -> [(Scratch, PathBuf); 2] {
    let (new, old) = (Scratch::new(), Scratch::new());
    fill(&new.archive, keys.clone(), 3);
    old.write(OLD, &framed(*b"body", keys.map(|key| (key, value(key, 3)))));
    let paths = (new.parts(1, "bodies").remove(0), old.path(OLD));
    [(new, paths.0), (old, paths.1)]
}

/// Leaves `path` as the only part, with these bytes.
fn reset(scratch: &Scratch, path: &PathBuf, bytes: &[u8]) {
    scratch.parts(1, "bodies").iter().for_each(|part| fs::remove_file(part).unwrap());
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_file_that_is_cut_at_any_byte_is_short_and_not_bad_and_a_writer_completes_it() {
    for (scratch, path) in with_one_part(10..12) {
        let bytes = fs::read(&path).unwrap();
        for cut in 0..bytes.len() {
            reset(&scratch, &path, &bytes[..cut]);
            match read(&scratch.archive) {
                Ok(values) => assert!([value(10, 3)].starts_with(&values)),
                Err(error) => assert_eq!(error.kind(), ErrorKind::UnexpectedEof),
            }
            fill(&scratch.archive, 10..20, 3);
            assert_eq!(read(&scratch.archive).unwrap(), whole(3), "cut at {cut}");
        }
    }
}

#[test]
fn a_flipped_byte_anywhere_hides_no_other_frame_and_is_reported_and_mended_once() {
    const FRAME: usize = 20 + 4 + 3;
    for (scratch, path) in with_one_part(10..20) {
        let bytes = fs::read(&path).unwrap();
        for at in 0..50 + 3 * FRAME {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1;
            reset(&scratch, &path, &flipped);
            assert_eq!(read(&scratch.archive).unwrap_err().kind(), ErrorKind::InvalidData);
            // A preamble needs no other copy, so the first walk mends that.
            let victim = at.checked_sub(50).map(|at| 10 + (at / FRAME) as u64);
            let alone = fill(&scratch.archive, 0..0, 3);
            assert!(alone.damage.is_some());
            assert!(held(alone).into_iter().eq((10..20).filter(|&it| Some(it) != victim)), "{at}");
            assert_eq!(fill(&scratch.archive, 10..14, 3).damage.is_some(), victim.is_some());
            assert!(fill(&scratch.archive, 0..0, 3).damage.is_none());
            assert_eq!(read(&scratch.archive).unwrap(), whole(3), "byte {at}");
            assert_eq!(fs::read(&path).unwrap(), flipped, "a repair only adds");
        }
    }
}

#[test]
fn a_false_part_with_true_checksums_gives_way_to_the_true_one() {
    for (scratch, path) in with_one_part(10..20) {
        fs::write(path, framed(*b"body", (10..20).map(|key| (key, value(key, 4))))).unwrap();
        assert!(fill(&scratch.archive, 10..20, 3).lacking.is_empty());
        assert_eq!(read(&scratch.archive).unwrap(), whole(3));
    }
}

#[test]
fn writers_that_each_hold_a_piece_complete_an_epoch_between_them() {
    let scratch = Scratch::new();
    let counts = [16..20, 10..12, 11..18].map(|keys| held(fill(&scratch.archive, keys, 3)).len());
    assert_eq!((counts, read(&scratch.archive).unwrap()), ([4, 6, 10], whole(3)));
}

#[test]
fn writers_that_race_write_the_same_parts() {
    let (scratch, len) = (Scratch::new(), 3 << 20);
    thread::scope(|scope| {
        drop([(); 3].map(|()| scope.spawn(|| fill(&scratch.archive, 10..20, len))))
    });
    let parts = scratch.parts(1, "bodies");
    assert!(read(&scratch.archive).unwrap() == whole(len) && parts.len() == 4);

    fs::remove_file(&parts[1]).unwrap();
    assert_eq!(read(&scratch.archive).unwrap().len(), 3);
    fill(&scratch.archive, 10..20, len);
    assert!(read(&scratch.archive).unwrap() == whole(len) && scratch.parts(1, "bodies") == parts);
}

#[test]
fn writers_that_race_with_different_pieces_of_an_epoch_see_no_damage() {
    let Scratch { archive, .. } = &Scratch::new();
    let other = |key| assert!(key != 19 || fill(archive, 16..20, 3).damage.is_none());
    assert!(fill_while(archive, 10..20, 3, other).unwrap().damage.is_none());
    assert!(fill(archive, 10..20, 3).damage.is_none());
    assert_eq!(read(archive).unwrap(), whole(3));
}

#[test]
fn a_file_that_is_too_long_for_one_request_is_read_in_pieces() {
    let (scratch, len) = (Scratch::new(), 35 << 20);
    fill(&scratch.archive, 10..11, len);
    assert!(read(&scratch.archive).unwrap() == [value(10, len)]);
}

#[test]
fn a_writer_that_saw_the_damage_before_another_mended_it_undoes_nothing() {
    for (Scratch { archive, dir: _dir }, path) in &with_one_part(10..20) {
        crate::support::flip(path, 72);
        fill_while(archive, 10..12, 3, |_| drop(fill(archive, 10..20, 3))).unwrap();
        assert_eq!(read(archive).unwrap(), whole(3));
    }
}

#[test]
fn bytes_after_the_last_frame_are_reported_and_mended_with_no_other_copy() {
    for (scratch, path) in [10..20, 19..20].into_iter().flat_map(with_one_part) {
        fill(&scratch.archive, 10..20, 3);
        fs::write(&path, [fs::read(&path).unwrap(), vec![0; 99]].concat()).unwrap();
        assert_eq!(read(&scratch.archive).unwrap_err().kind(), ErrorKind::InvalidData);
        assert!(fill(&scratch.archive, 0..0, 3).damage.is_some());
        assert_eq!(read(&scratch.archive).unwrap(), whole(3));
    }
}

#[test]
fn an_unreadable_part_is_no_lack_and_stays_until_all_that_it_may_hold_is_elsewhere() {
    for (scratch, path) in with_one_part(10..20) {
        // Each read of a link to itself fails, as that of a bad sector does.
        fs::remove_file(&path).and(std::os::unix::fs::symlink(&path, &path)).unwrap();
        let error = fill_while(&scratch.archive, 10..13, 3, drop).unwrap_err();
        assert!(!keyturn_archive::is_loss(&error) && path.is_symlink());
        fill(&scratch.archive, 13..20, 3);
        assert_eq!(read(&scratch.archive).unwrap(), whole(3));
    }
}

#[test]
fn an_archive_of_another_network_is_refused() {
    let (scratch, other) = (Scratch::new(), Genesis { time_ms: 1, ..genesis() });
    let refusal = Archive::create(scratch.archive.bucket().location(), &other).unwrap_err();
    assert!(refusal.to_string().contains("another network"));
}

/// Some of the headers of the first epoch of a golden archive.
fn headers(range: Range<usize>) -> HeaderRun {
    let golden = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/release-0.2/archive");
    let golden = Archive::open(&Location::Directory(golden.into()), &genesis()).unwrap();
    let run = Catalog::read(vec![golden], &genesis()).unwrap().run(0).unwrap();
    HeaderRun { headers: run.headers[range].to_vec(), ..run }
}

#[test]
fn an_open_epoch_has_the_headers_of_its_longest_manifest() {
    let scratch = Scratch::new();
    [4, 9, 6]
        .into_iter()
        .for_each(|last| scratch.archive.put_run(&headers(0..last), |_| true).unwrap());
    assert_eq!(scratch.catalog().run(0).unwrap(), headers(0..9));

    fs::write(scratch.files("manifests", "headers").pop().unwrap(), "torn").unwrap();
    assert!(scratch.catalog().run(0).is_err());
    assert_eq!(scratch.catalog().intact_run(0).unwrap(), headers(0..6));
    scratch.archive.put_run(&headers(0..9), |_| true).unwrap();
    assert_eq!(scratch.catalog().run(0).unwrap(), headers(0..9));
}

#[test]
fn headers_that_earlier_releases_wrote_in_pieces_are_read_as_one_run() {
    let scratch = Scratch::new();
    let write = |name: &str, cuts: &[usize]| {
        let pieces = cuts.windows(2).map(|it| (it[1] as u64, headers(it[0]..it[1])));
        scratch.write(&format!("headers/000000000000{name}.headers"), &framed(*b"head", pieces));
    };
    write("", &[0, 4]);
    write("/000000000005", &[4, 6]);
    assert_eq!(scratch.catalog().run(0).unwrap(), headers(0..6));
    // Release 0.2 appended to the first part, though another went on from there.
    write("", &[0, 4, 8]);
    assert_eq!(scratch.catalog().run(0).unwrap(), headers(0..8));
    write("/000000000007", &[6, 9]);
    assert_eq!(scratch.catalog().run(0).unwrap(), headers(0..9));

    write("", &[0, 4]);
    fs::remove_file(scratch.path("headers/000000000000/000000000005.headers")).unwrap();
    assert_eq!(scratch.catalog().run(0).unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(scratch.catalog().intact_run(0).unwrap(), headers(0..4));
    scratch.archive.put_run(&headers(0..9), |_| true).unwrap();
    assert_eq!(scratch.catalog().run(0).unwrap(), headers(0..9));
}

#[test]
fn unverified_headers_replace_a_damaged_manifest_and_no_intact_one() {
    let (scratch, mut forged) = (Scratch::new(), headers(0..9));
    forged.headers[3].time_ms += 1;
    scratch.archive.add_run(&headers(0..9)).unwrap();
    assert!(scratch.archive.add_run(&forged).is_err());
    assert_eq!(scratch.catalog().run(0).unwrap(), headers(0..9));
    fs::write(scratch.files("manifests", "headers").pop().unwrap(), "torn").unwrap();
    scratch.archive.add_run(&headers(0..9)).unwrap();
    assert_eq!(scratch.catalog().run(0).unwrap(), headers(0..9));
}
