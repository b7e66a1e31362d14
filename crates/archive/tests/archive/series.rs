use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;

use keyturn_archive::{Archive, Filled, Kind, Location, Tables};
use keyturn_chain::{Genesis, HeaderRun, Height, encode};

use crate::support::{Scratch, genesis};

const FIRST: &str = "bodies/000000000001.bodies";

fn value(key: u64, len: usize) -> Vec<u8> {
    vec![key as u8; len]
}

/// Fills epoch 1 from a writer that holds the keys `held`.
fn fill(archive: &Archive, held: Range<u64>, len: usize) -> Filled {
    let supply = |key| Ok(held.contains(&key).then(|| value(key, len)));
    let check = |key, bytes: &[u8]| match bytes == encode(&value(key, len)) {
        true => Ok(()),
        false => Err(io::Error::from(ErrorKind::InvalidData)),
    };
    archive.series(Kind::Bodies, 1).fill(10..20, supply, check).unwrap()
}

fn read(archive: &Archive) -> io::Result<Vec<Vec<u8>>> {
    archive.series(Kind::Bodies, 1).items()?.collect()
}

fn whole(len: usize) -> Vec<Vec<u8>> {
    (10..20).map(|key| value(key, len)).collect()
}

#[test]
fn a_file_that_is_cut_at_any_byte_is_short_and_not_bad_and_a_writer_completes_it() {
    let scratch = Scratch::new();
    fill(&scratch.archive, 10..12, 3);
    let bytes = fs::read(scratch.path(FIRST)).unwrap();
    for cut in 0..bytes.len() {
        let _ = fs::remove_dir_all(scratch.path("bodies/000000000001"));
        fs::write(scratch.path(FIRST), &bytes[..cut]).unwrap();
        match read(&scratch.archive) {
            Ok(values) => assert!([value(10, 3)].starts_with(&values)),
            Err(error) => assert_eq!(error.kind(), ErrorKind::UnexpectedEof),
        }
        fill(&scratch.archive, 10..20, 3);
        assert_eq!(read(&scratch.archive).unwrap(), whole(3), "cut at {cut}");
    }
}

#[test]
fn a_flipped_byte_anywhere_is_reported_and_mended_once() {
    let scratch = Scratch::new();
    fill(&scratch.archive, 10..13, 3);
    let bytes = fs::read(scratch.path(FIRST)).unwrap();
    for at in 0..bytes.len() {
        let _ = fs::remove_dir_all(scratch.path("bodies/000000000001"));
        fs::write(scratch.path(FIRST), &bytes).unwrap();
        scratch.flip(FIRST, at);
        assert_eq!(read(&scratch.archive).unwrap_err().kind(), ErrorKind::InvalidData);
        assert!(fill(&scratch.archive, 0..0, 3).damage.is_some());
        // A preamble needs no other copy, so the first walk has mended that.
        assert_eq!(fill(&scratch.archive, 10..20, 3).damage.is_some(), at >= 50);
        assert!(fill(&scratch.archive, 0..0, 3).damage.is_none());
        assert_eq!(read(&scratch.archive).unwrap(), whole(3), "byte {at}");
    }
}

#[test]
fn a_false_part_with_true_checksums_is_replaced_and_kept_aside() {
    let scratch = Scratch::new();
    fill(&scratch.archive, 10..20, 4);
    let false_part = fs::read(scratch.path(FIRST)).unwrap();
    assert!(fill(&scratch.archive, 10..20, 3).places.iter().all(Option::is_some));
    assert_eq!(read(&scratch.archive).unwrap(), whole(3));
    let aside = fs::read_dir(scratch.path("damaged/bodies")).unwrap();
    assert_eq!(Vec::from_iter(aside.map(|it| fs::read(it.unwrap().path()).unwrap())), [false_part]);
}

#[test]
fn writers_that_each_hold_a_piece_complete_an_epoch_between_them() {
    let scratch = Scratch::new();
    let held = |filled: Filled| filled.places.iter().flatten().count();
    assert_eq!(held(fill(&scratch.archive, 16..20, 3)), 4);
    assert_eq!(held(fill(&scratch.archive, 10..12, 3)), 6);
    assert_eq!(held(fill(&scratch.archive, 11..18, 3)), 10);
    assert_eq!(read(&scratch.archive).unwrap(), whole(3));
}

#[test]
fn writers_that_race_leave_one_history_in_parts_and_each_body_can_be_read_alone() {
    let (scratch, len) = (Scratch::new(), 3 << 20);
    let (archive, series) = (&scratch.archive, scratch.archive.series(Kind::Bodies, 1));
    let places = std::thread::scope(|scope| {
        let writers = [(); 3].map(|()| scope.spawn(|| fill(archive, 10..20, len)));
        writers.map(|it| Vec::from_iter(it.join().unwrap().places.into_iter().map(Option::unwrap)))
    });
    assert!(places.iter().all(|own| *own == places[0]));
    assert!(read(archive).unwrap() == whole(len) && !series.looks_whole().unwrap());
    series.put_table(&places[0]).unwrap();
    assert!(series.looks_whole().unwrap());
    let bodies = Tables::new(archive.clone()).bodies(&[(Height(17), None), (Height(12), None)]);
    assert!(bodies.into_iter().map(Result::unwrap).eq([17, 12].map(|it| encode(&value(it, len)))));

    fs::remove_file(scratch.path("bodies/000000000001/000000000013.bodies")).unwrap();
    assert!(!series.looks_whole().unwrap() && read(archive).unwrap().len() == 3);
    fill(archive, 10..20, len);
    assert!(series.looks_whole().unwrap());
}

#[test]
fn a_file_that_is_too_long_for_one_request_is_read_in_pieces() {
    let (scratch, len) = (Scratch::new(), 35 << 20);
    fill(&scratch.archive, 10..11, len);
    assert!(read(&scratch.archive).unwrap() == [value(10, len)]);
}

#[test]
fn an_open_epoch_grows_by_new_parts_and_only_with_its_own_history() {
    let golden = Location::Directory(
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/release-0.2/archive").into(),
    );
    let of_golden =
        serde_json::from_str(include_str!("../../../../golden/release-0.2/genesis.json"));
    let run = Archive::open(&golden, &of_golden.unwrap()).unwrap().run(0).unwrap();
    let up_to = |last: usize| HeaderRun { headers: run.headers[..last].to_vec(), ..run.clone() };
    let scratch = Scratch::new();
    scratch.archive.put_run(&up_to(4)).unwrap();
    let path = scratch.path("headers/000000000000.headers");
    let first_bytes = fs::read(&path).unwrap();

    let mut other = up_to(9);
    other.headers[2].time_ms += 1;
    assert!(scratch.archive.put_run(&other).unwrap_err().to_string().contains("another history"));

    [9, 6].into_iter().for_each(|last| scratch.archive.put_run(&up_to(last)).unwrap());
    assert_eq!(fs::read(&path).unwrap(), first_bytes);
    assert_eq!(scratch.archive.run(0).unwrap(), up_to(9));

    fs::write(&path, &first_bytes[..60]).unwrap();
    scratch.archive.put_run(&up_to(9)).unwrap();
    assert_eq!(scratch.archive.run(0).unwrap(), up_to(9));

    // A writer that loses the race for a part to a shorter run goes on after that.
    for _ in 0..20 {
        let (raced, start) = (Scratch::new(), std::sync::Barrier::new(2));
        let put = |last| {
            start.wait();
            raced.archive.put_run(&up_to(last)).unwrap();
        };
        std::thread::scope(|scope| drop([4, 9].map(|last| scope.spawn(move || put(last)))));
        assert_eq!(raced.archive.run(0).unwrap(), up_to(9));
    }

    // Release 0.2 appends to the first part, though another goes on from there.
    let (mixed, mut bytes) = (Scratch::new(), first_bytes);
    [4, 6].into_iter().for_each(|last| mixed.archive.put_run(&up_to(last)).unwrap());
    let rest = HeaderRun { headers: up_to(8).headers[4..].to_vec(), ..up_to(8) };
    let framing = keyturn_store::Preamble::new(*b"head", genesis().hash()).framing();
    framing.push(&mut bytes, 8, &rest).unwrap();
    fs::write(mixed.path("headers/000000000000.headers"), bytes).unwrap();
    assert_eq!(mixed.archive.run(0).unwrap(), up_to(8));
    mixed.archive.put_run(&up_to(9)).unwrap();
    assert_eq!(mixed.archive.run(0).unwrap(), up_to(9));
}

#[test]
fn an_archive_of_another_network_is_refused() {
    let (scratch, other) = (Scratch::new(), Genesis { time_ms: 1, ..genesis() });
    let refusal = Archive::create(scratch.archive.bucket().location(), &other).unwrap_err();
    assert!(refusal.to_string().contains("another network"));
}

fn held(filled: Filled) -> Vec<u64> {
    (10..).zip(filled.places).filter_map(|(key, place)| place.and(Some(key))).collect()
}

#[test]
fn a_flipped_byte_hides_no_other_frame_and_a_short_repair_keeps_them_all() {
    const FRAME: usize = 20 + 4 + 3;
    for at in 50..50 + 3 * FRAME {
        let (scratch, victim) = (Scratch::new(), 10 + ((at - 50) / FRAME) as u64);
        fill(&scratch.archive, 10..20, 3);
        scratch.flip(FIRST, at);
        let others = Vec::from_iter((10..20).filter(|&key| key != victim));
        assert_eq!(held(fill(&scratch.archive, 0..0, 3)), others, "byte {at}");
        fill(&scratch.archive, 10..14, 3);
        assert_eq!(read(&scratch.archive).unwrap(), whole(3), "byte {at}");
    }
}

#[test]
fn a_writer_that_saw_the_damage_before_another_mended_it_undoes_nothing() {
    let scratch = Scratch::new();
    fill(&scratch.archive, 10..20, 3);
    scratch.flip(FIRST, 72);
    let supply = |key| {
        if key == 10 {
            fill(&scratch.archive, 10..20, 3);
        }
        Ok((key < 12).then(|| value(key, 3)))
    };
    scratch.archive.series(Kind::Bodies, 1).fill(10..20, supply, |_, _| Ok(())).unwrap();
    assert_eq!(read(&scratch.archive).unwrap(), whole(3));
}

#[test]
fn a_table_still_leads_to_the_intact_bodies_after_a_repair_that_leaves_a_hole() {
    let (scratch, keys) = (Scratch::new(), [10, 11, 19]);
    let series = scratch.archive.series(Kind::Bodies, 1);
    series.note_places(&fill(&scratch.archive, 10..20, 3).places).unwrap();
    [72, 72 + 5 * 27].into_iter().for_each(|at| scratch.flip(FIRST, at));
    series.note_places(&fill(&scratch.archive, 10..11, 3).places).unwrap();
    let bodies = Tables::new(scratch.archive.clone()).bodies(&keys.map(|it| (Height(it), None)));
    assert!(bodies.into_iter().map(Result::unwrap).eq(keys.map(|it| encode(&value(it, 3)))));
}

#[test]
fn bytes_after_the_last_frame_are_reported_and_mended_with_no_other_copy() {
    for last_part in [FIRST, "bodies/000000000001/000000000019.bodies"] {
        let scratch = Scratch::new();
        fill(&scratch.archive, 10..if last_part == FIRST { 20 } else { 19 }, 3);
        fill(&scratch.archive, 10..20, 3);
        let path = scratch.path(last_part);
        fs::write(&path, [fs::read(&path).unwrap(), vec![0; 99]].concat()).unwrap();
        assert_eq!(read(&scratch.archive).unwrap_err().kind(), ErrorKind::InvalidData);
        assert!(fill(&scratch.archive, 0..0, 3).damage.is_some());
        assert_eq!(read(&scratch.archive).unwrap(), whole(3));
    }
}

#[test]
fn an_unreadable_object_is_replaced_only_once_all_that_it_may_hold_is_elsewhere() {
    let scratch = Scratch::new();
    fs::create_dir(scratch.path("bodies")).unwrap();
    // Each read of a link to itself fails, as that of a bad sector does.
    std::os::unix::fs::symlink(scratch.path(FIRST), scratch.path(FIRST)).unwrap();
    assert_eq!(held(fill(&scratch.archive, 10..13, 3)), [11, 12]);
    assert!(scratch.path(FIRST).is_symlink());
    fill(&scratch.archive, 10..20, 3);
    assert_eq!(read(&scratch.archive).unwrap(), whole(3));
}

#[test]
#[should_panic(expected = "a healthy table was set aside")]
fn known_limit_writers_that_race_with_different_pieces_of_an_epoch_see_no_damage() {
    let scratch = Scratch::new();
    let series = scratch.archive.series(Kind::Bodies, 1);
    let supply = |key| {
        if key == 19 {
            fill(&scratch.archive, 16..20, 3);
        }
        Ok(Some(value(key, 3)))
    };
    series.note_places(&series.fill(10..20, supply, |_, _| Ok(())).unwrap().places).unwrap();
    series.note_places(&fill(&scratch.archive, 10..20, 3).places).unwrap();
    assert_eq!(read(&scratch.archive).unwrap(), whole(3));
    assert!(!scratch.path("damaged").exists(), "a healthy table was set aside");
}
