use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};
use keyturn_crypto::{Hash, Signatures};
use keyturn_storage::{Log, Record, Recovered};
use keyturn_store::{Keeper, SigningRecord};
use keyturn_verdict::Title;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::{TempDir, tempdir};

pub const KEEPER: Keeper =
    Keeper { network: Hash([0; 32]), validator: Some(ValidatorId(0)), signer: None };

fn vote(height: u64, bytes: usize) -> Record {
    let statement = Statement { height: Height(height), round: Round(0), ballot: Ballot::Skip };
    let signatures = Signatures(vec![height as u8 | 1; bytes].into());
    Record::Signed(Vote { signer: ValidatorId(0), statement, signatures })
}

fn fresh() -> (TempDir, SigningRecord) {
    let data = tempdir().unwrap();
    SigningRecord::init(data.path()).unwrap();
    let (record, recovered) = SigningRecord::open(data.path(), KEEPER).unwrap();
    assert_eq!(Recovered { ids: None, ..recovered }, Recovered::default());
    (data, record)
}

fn bytes(data: &TempDir) -> Vec<u8> {
    fs::read(SigningRecord::path(data.path())).unwrap()
}

/// Without the ids, which each start draws anew.
fn reopen(data: &Path) -> Recovered {
    Recovered { ids: None, ..SigningRecord::open(data, KEEPER).unwrap().1 }
}

/// As if the file in which they were written held `bytes`.
fn open_bytes(data: &TempDir, bytes: &[u8]) -> Recovered {
    fs::write(SigningRecord::path(data.path()), bytes).unwrap();
    let found = SigningRecord::find(data.path()).unwrap();
    SigningRecord::create(data.path(), &found.recovered, &found.label.unwrap_or_default()).unwrap();
    reopen(data.path())
}

#[test]
fn a_missing_record_stays_lost_across_restarts_until_it_is_cleared() {
    let data = tempdir().unwrap();
    assert!(reopen(data.path()).lost);
    let (mut record, recovered) = SigningRecord::open(data.path(), KEEPER).unwrap();
    assert!(recovered.lost);
    record.append_and_sync(&[vote(1, 64)]).unwrap();
    let (mut record, recovered) = SigningRecord::open(data.path(), KEEPER).unwrap();
    assert!(recovered.lost);
    record.set_lost(false).unwrap();
    assert_eq!(
        reopen(data.path()),
        Recovered { records: vec![vote(1, 64)], lost: false, ..Recovered::default() }
    );
}

#[test]
fn init_never_overwrites_a_record() {
    let (data, _) = fresh();
    assert_eq!(SigningRecord::init(data.path()).unwrap_err().kind(), ErrorKind::AlreadyExists);
}

#[test]
fn a_write_cut_at_any_byte_costs_only_itself() {
    // The first write makes the file longer, and the second goes over stale frames.
    for earlier_heights in [0, 9] {
        let (data, mut record) = fresh();
        for height in 1..=earlier_heights {
            record.discard_below(Height(height)).unwrap();
            record.append_and_sync(&[vote(height, 100)]).unwrap();
        }
        let (before, mark) = (bytes(&data), data.path().join("signing.mark"));
        let mark_before = fs::read(&mark).unwrap();
        record.append_and_sync(&[vote(earlier_heights, 150)]).unwrap();
        // The mark moves only after the sync, which a write that is cut never reaches.
        let open_bytes = |data, bytes: &[u8]| {
            fs::write(&mark, &mark_before).unwrap();
            open_bytes(data, bytes)
        };
        let after = bytes(&data);
        assert_eq!(after.len() > before.len(), earlier_heights == 0);
        let differs = |&at: &usize| after[at] != before.get(at).copied().unwrap_or(0);
        let written: Vec<_> = (0..after.len()).filter(differs).collect();
        let saved = open_bytes(&data, &before);
        assert!(!saved.lost);
        for cut in written[0]..=written[written.len() - 1] {
            let torn = [&after[..cut], before.get(cut..).unwrap_or_default()].concat();
            assert_eq!(open_bytes(&data, &torn), saved, "cut at {cut}");
        }
        assert_eq!(open_bytes(&data, &after).records.last(), Some(&vote(earlier_heights, 150)));
    }
}

#[test]
fn large_writes_share_room_with_small_ones_and_count_only_once_their_heads_are_written() {
    let (data, mut record) = fresh();
    let of_height =
        |height| [vote(height, 100), vote(height, (2 << 20) + 700_001 * height as usize)];
    for height in 1..=5 {
        record.discard_below(Height(height)).unwrap();
        of_height(height).into_iter().for_each(|it| record.append_and_sync(&[it]).unwrap());
    }
    let mark = data.path().join("signing.mark");
    let (before, mark_before) = (bytes(&data), fs::read(&mark).unwrap());
    record.append_and_sync(&[vote(6, 5 << 20)]).unwrap();
    let mut after = bytes(&data);
    let found = |data: &TempDir| SigningRecord::find(data.path()).unwrap().recovered;
    assert_eq!(found(&data).records, [&of_height(5)[..], &[vote(6, 5 << 20)]].concat());

    let mut pages = (0..after.len()).step_by(4096);
    let head = pages.find(|&at| before.get(at..at + 20) != Some(&after[at..at + 20])).unwrap();
    after[head..head + 20].fill(0);
    fs::write(&mark, mark_before).unwrap();
    let saved = Recovered { records: of_height(5).into(), ..Recovered::default() };
    assert_eq!(open_bytes(&data, &after), saved);
}

#[test]
fn a_last_write_that_was_synced_does_not_pass_for_a_torn_one() {
    let flip = |bytes: &mut Vec<u8>, start: usize| bytes[start + 30] ^= 1;
    let cut = |bytes: &mut Vec<u8>, start: usize| bytes.truncate(start);
    for spoil in [flip, cut] {
        let (data, mut record) = fresh();
        record.append_and_sync(&[vote(1, 20)]).unwrap();
        let before = bytes(&data);
        record.append_and_sync(&[vote(2, 5000)]).unwrap();
        let mut damaged = bytes(&data);
        let mut pages = (0..damaged.len()).step_by(4096);
        let start = pages.find(|&at| before.get(at..at + 20) != Some(&damaged[at..at + 20]));
        spoil(&mut damaged, start.unwrap());
        let saved = Recovered { records: vec![vote(1, 20)], lost: true, ..Recovered::default() };
        assert_eq!(open_bytes(&data, &damaged), saved);
        assert!(fs::read(data.path().join("signing.record.damaged")).unwrap() == damaged);
    }
}

#[test]
fn damage_to_an_earlier_write_marks_the_record_lost_and_saves_the_rest() {
    let (data, mut record) = fresh();
    let start = bytes(&data).len();
    for height in 1..=3 {
        record.append_and_sync(&[vote(height, 20)]).unwrap();
    }
    let intact = bytes(&data);
    let saved =
        Recovered { records: vec![vote(2, 20), vote(3, 20)], lost: true, ..Recovered::default() };
    for at in start..start + 75 {
        let mut damaged = intact.clone();
        damaged[at] ^= 0x10;
        assert_eq!(open_bytes(&data, &damaged), saved, "byte {at}");
        assert_eq!(reopen(data.path()), saved, "the mark is on disk");
    }
}

#[test]
fn a_damaged_preamble_or_an_emptied_file_is_a_lost_record() {
    let (data, _) = fresh();
    let mut damaged = bytes(&data);
    damaged[12] ^= 2;
    assert!(open_bytes(&data, &damaged).lost);
    assert!(open_bytes(&data, &[]).lost);
}

#[test]
fn recycling_keeps_every_needed_record_and_the_file_small() {
    let (data, mut record) = fresh();
    let mut random = StdRng::seed_from_u64(7);
    let mut written = Vec::new();
    for height in 1..150 {
        record.discard_below(Height(height - 1)).unwrap();
        for _ in 0..random.random_range(1..4) {
            written.push(vote(height, random.random_range(0..20_000)));
            record.append_and_sync(&written[written.len() - 1..]).unwrap();
        }
        if random.random_ratio(1, 5) {
            let recovered;
            (record, recovered) = SigningRecord::open(data.path(), KEEPER).unwrap();
            written.retain(|record| record.height() >= Height(height - 1));
            assert_eq!(
                recovered,
                Recovered {
                    records: written.clone(),
                    ids: recovered.ids.clone(),
                    ..Recovered::default()
                }
            );
        }
    }
    assert!(bytes(&data).len() < 300_000);
}

#[test]
fn what_a_start_recovers_does_not_rest_on_the_writes_of_the_last_process() {
    let (data, mut record) = fresh();
    record.append_and_sync(&[vote(1, 64)]).unwrap();
    let earlier =
        fs::OpenOptions::new().write(true).open(SigningRecord::path(data.path())).unwrap();
    let recovered = reopen(data.path());

    // As if the pages that it read had never reached the disk, though a second sync succeeded.
    earlier.set_len(0).unwrap();
    assert_eq!(
        recovered,
        Recovered { records: vec![vote(1, 64)], lost: false, ..Recovered::default() }
    );
    assert_eq!(reopen(data.path()), recovered);
}

fn with_a_vote() -> TempDir {
    let (data, mut record) = fresh();
    record.append_and_sync(&[vote(1, 64)]).unwrap();
    data
}

fn copy_of(data: &TempDir) -> TempDir {
    let copy = tempdir().unwrap();
    for file in fs::read_dir(data).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    copy
}

#[test]
fn a_copy_is_lost_and_keeps_its_votes_and_a_record_that_was_moved_is_not() {
    let data = with_a_vote();
    let copy = copy_of(&data);
    for _ in 0..2 {
        let saved = Recovered { records: vec![vote(1, 64)], lost: true, ..Recovered::default() };
        assert_eq!(reopen(copy.path()), saved);
    }
    let moved = copy.path().join("moved");
    fs::rename(data.path(), &moved).unwrap();
    let mode = std::os::unix::fs::PermissionsExt::from_mode(0o600);
    fs::set_permissions(SigningRecord::path(&moved), mode).unwrap();
    assert!(!reopen(&moved).lost);
}

#[test]
fn a_backup_from_before_the_last_start_is_lost_even_if_it_is_written_over_the_record() {
    let data = with_a_vote();
    let backup = bytes(&data);
    assert!(!reopen(data.path()).lost);
    fs::write(SigningRecord::path(data.path()), backup).unwrap();
    assert!(reopen(data.path()).lost);
}

#[test]
fn a_backup_that_is_written_over_the_files_in_place_is_lost_after_a_single_vote() {
    let (data, mut record) = fresh();
    record.append_and_sync(&[vote(1, 64)]).unwrap();
    let backup = copy_of(&data);
    record.append_and_sync(&[vote(1, 65)]).unwrap();
    for name in ["signing.record", "signing.mark"] {
        fs::copy(backup.path().join(name), data.path().join(name)).unwrap();
    }
    let (_, restored) = SigningRecord::open(data.path(), KEEPER).unwrap();
    assert!(restored.lost && !restored.ids.unwrap().has_earlier());
}

#[test]
fn a_backup_that_is_written_in_place_is_lost_with_no_mark_or_that_of_an_earlier_start() {
    for has_mark in [false, true] {
        let data = with_a_vote();
        let mark = data.path().join("signing.mark");
        let earlier = fs::read(&mark).unwrap();
        let (mut record, _) = SigningRecord::open(data.path(), KEEPER).unwrap();
        let backup = bytes(&data);
        record.append_and_sync(&[vote(2, 64)]).unwrap();
        fs::write(SigningRecord::path(data.path()), backup).unwrap();
        if has_mark { fs::write(mark, earlier) } else { fs::remove_file(mark) }.unwrap();
        let (_, restored) = SigningRecord::open(data.path(), KEEPER).unwrap();
        assert!(restored.lost && !restored.ids.unwrap().has_earlier(), "{has_mark}");
    }
}

#[test]
fn no_mark_that_a_power_cut_can_leave_counts_against_the_record() {
    let (data, mut record) = fresh();
    let [mark, earlier] = ["signing.mark", "earlier"].map(|name| data.path().join(name));
    fs::hard_link(&mark, &earlier).unwrap();
    record.append_and_sync(&[vote(1, 64)]).unwrap();
    let is_intact = || {
        let found = SigningRecord::find(data.path()).unwrap();
        !found.is_copy && !found.recovered.lost
    };
    let whole = fs::read(&mark).unwrap();
    for cut in 0..whole.len() {
        for zeros in [0, whole.len() - cut] {
            fs::write(&mark, [&whole[..cut], &vec![0; zeros]].concat()).unwrap();
            assert!(is_intact(), "cut at {cut}");
        }
    }
    fs::rename(earlier, mark).unwrap();
    assert!(is_intact());
}

#[test]
fn the_copy_of_an_unused_record_is_intact_only_on_its_operators_word() {
    let (made, used, missing) = (fresh().0, copy_of(&with_a_vote()), tempdir().unwrap());
    let [declared, started] = [(); 2].map(|()| copy_of(&made));
    SigningRecord::declare_unused(declared.path()).unwrap();
    assert!(reopen(copy_of(&declared).path()).lost, "the word is not in a backup");
    assert!(!reopen(declared.path()).lost && reopen(started.path()).lost);
    for data in [started, used, missing] {
        assert!(SigningRecord::declare_unused(data.path()).is_err() && reopen(data.path()).lost);
    }
}

fn send(data: &Path, to: Hash) -> std::io::Result<Vec<u8>> {
    let mut parcel = Vec::new();
    SigningRecord::send(data, to, &mut parcel).map(|()| parcel)
}

#[test]
fn a_record_stays_intact_if_there_is_no_room_to_send_it() {
    let old = with_a_vote();
    assert!(SigningRecord::send(old.path(), Hash([1; 32]), &mut &mut [0; 100][..]).is_err());
    assert!(!reopen(old.path()).lost);
}

#[test]
fn a_sent_record_can_be_sent_again_to_its_place_until_the_old_node_starts() {
    let (old, place) = (with_a_vote(), Hash([1; 32]));
    let parcel = send(old.path(), place).unwrap();
    assert_eq!(send(old.path(), place).unwrap(), parcel);
    assert!(reopen(old.path()).lost);
    assert!(send(old.path(), place).is_err());
}

#[test]
fn a_record_that_is_sent_is_intact_in_one_place_and_only_once() {
    let old = with_a_vote();
    let id = SigningRecord::find(old.path()).unwrap().recovered.ids.unwrap().current();
    let [new, other] = [(); 2].map(|()| copy_of(&old));
    let place = SigningRecord::place(new.path()).unwrap();
    assert!(send(other.path(), place).is_err(), "a copy has nothing to send");
    let parcel = send(old.path(), place).unwrap();
    assert!(send(old.path(), SigningRecord::place(other.path()).unwrap()).is_err());
    assert!(SigningRecord::receive(new.path(), &parcel[..parcel.len() - 1]).is_err());
    SigningRecord::receive(new.path(), &parcel).unwrap();
    for data in [&old, &other, &copy_of(&new)] {
        assert!(SigningRecord::receive(data.path(), &parcel).is_err());
    }
    for (data, title) in [(&old, Title::Strange), (&new, Title::Earlier), (&other, Title::Strange)]
    {
        let (_, found) = SigningRecord::open(data.path(), KEEPER).unwrap();
        assert_eq!((found.lost, found.ids.unwrap().title(id)), (title == Title::Strange, title));
    }
    assert!(SigningRecord::receive(new.path(), &parcel).is_err());
    assert_eq!(reopen(new.path()).records, [vote(1, 64)]);
}

#[test]
fn a_sent_record_does_not_replace_votes_that_it_lacks() {
    let (old, (new, mut record)) = (with_a_vote(), fresh());
    record.append_and_sync(&[vote(2, 64)]).unwrap();
    let place = SigningRecord::place(new.path()).unwrap();
    let parcel = send(old.path(), place).unwrap();
    assert!(SigningRecord::receive(new.path(), &parcel).is_err());
    assert_eq!(reopen(new.path()).records, [vote(2, 64)]);
}

#[test]
fn another_validators_record_is_refused_and_left_alone() {
    let data = with_a_vote();
    let other = Keeper { validator: Some(ValidatorId(1)), ..KEEPER };
    let error = SigningRecord::open(data.path(), other).unwrap_err().to_string();
    assert!(error.contains("votes of validator 0, and this is validator 1"), "{error}");
    assert_eq!(
        reopen(data.path()),
        Recovered { records: vec![vote(1, 64)], ..Recovered::default() }
    );
}

#[test]
fn another_networks_record_is_refused_if_it_has_votes_and_otherwise_lost() {
    let (data, other) = (with_a_vote(), Keeper { network: Hash([1; 32]), ..KEEPER });
    let error = SigningRecord::open(data.path(), other).unwrap_err().to_string();
    assert!(error.contains("votes of another network"), "{error}");
    assert!(!reopen(data.path()).lost);

    std::fs::remove_file(SigningRecord::path(data.path())).unwrap();
    SigningRecord::init(data.path()).unwrap();
    assert!(!reopen(data.path()).lost);
    let (_, recovered) = SigningRecord::open(data.path(), other).unwrap();
    assert!(recovered.lost);
}

#[test]
fn a_record_is_lost_once_its_node_has_followed_or_has_left_a_signer() {
    let beside = |signer| Keeper { signer: Some(Hash([signer; 32])), ..KEEPER };
    let follower = Keeper { validator: None, ..KEEPER };
    for (first, then, is_lost) in [
        (beside(1), beside(1), false),
        (beside(1), beside(2), true),
        (beside(1), KEEPER, true),
        (follower, KEEPER, true),
    ] {
        let data = with_a_vote();
        SigningRecord::open(data.path(), first).unwrap();
        assert_eq!(SigningRecord::open(data.path(), then).unwrap().1.lost, is_lost);
    }
}

#[test]
fn new_keys_get_an_intact_record_that_names_them_and_never_cost_a_vote() {
    let (empty, used, keys) = (tempdir().unwrap(), with_a_vote(), vec![Hash([1; 32])]);
    assert!(reopen(empty.path()).lost);
    for data in [&empty, &used] {
        SigningRecord::init_for(data.path(), keys.clone(), None).unwrap();
        reopen(data.path());
    }
    assert_eq!(reopen(empty.path()), Recovered { fresh_keys: keys, ..Recovered::default() });
    assert_eq!(reopen(used.path()).records, [vote(1, 64)]);
}

/// Earlier releases left all of the first page blank but its preamble.
fn remove_label(data: &TempDir) {
    let mut unlabelled = bytes(data);
    unlabelled[50..4096].fill(0);
    fs::write(SigningRecord::path(data.path()), unlabelled).unwrap();
}

#[test]
fn the_record_of_an_earlier_release_is_lost_beside_a_signer_since_another_may_have_served_it() {
    for signer in [None, Some(Hash([1; 32]))] {
        let data = with_a_vote();
        remove_label(&data);
        let (_, recovered) = SigningRecord::open(data.path(), Keeper { signer, ..KEEPER }).unwrap();
        assert_eq!((recovered.lost, recovered.records), (signer.is_some(), vec![vote(1, 64)]));
    }
}

#[test]
fn the_empty_record_of_an_earlier_release_is_lost() {
    let (data, _) = fresh();
    remove_label(&data);
    for _ in 0..2 {
        let recovered = reopen(data.path());
        assert!(recovered.lost);
    }
}

#[test]
fn new_keys_leave_the_record_of_an_earlier_release_to_the_node_that_has_it_open() {
    let (data, mut running) = fresh();
    remove_label(&data);

    SigningRecord::init_for(data.path(), vec![Hash([1; 32])], None).unwrap();
    running.append_and_sync(&[vote(1, 64)]).unwrap();
    assert_eq!(reopen(data.path()).records, [vote(1, 64)]);
}

#[test]
fn a_hard_link_from_before_the_last_start_is_lost_and_keeps_its_votes() {
    let (data, backup) = (with_a_vote(), tempdir().unwrap());
    let [live, link] = [&data, &backup].map(|dir| SigningRecord::path(dir.path()));
    fs::hard_link(live, link).unwrap();
    let (mut record, recovered) = SigningRecord::open(data.path(), KEEPER).unwrap();
    assert!(!recovered.lost);
    record.append_and_sync(&[vote(2, 64)]).unwrap();

    let restored = reopen(backup.path());
    assert!(restored.lost && restored.records == [vote(1, 64)]);
    assert!(!reopen(data.path()).lost);
}

#[test]
fn further_new_keys_join_the_first_only_in_a_record_that_still_vouches_for_those() {
    let [first, second] = [Hash([1; 32]), Hash([2; 32])];
    let [intact, copy, lost, handed_on] = [(); 4].map(|()| tempdir().unwrap());
    for data in [&intact, &lost, &handed_on] {
        SigningRecord::init_for(data.path(), vec![first], None).unwrap();
    }
    fs::write(SigningRecord::path(copy.path()), bytes(&intact)).unwrap();
    SigningRecord::open(lost.path(), KEEPER).unwrap().0.set_lost(true).unwrap();
    let fresh_after = |data: &TempDir, signer| {
        SigningRecord::init_for(data.path(), vec![second], signer).unwrap();
        SigningRecord::find(data.path()).unwrap().label.unwrap().fresh_keys
    };
    assert_eq!(fresh_after(&intact, None), [first, second]);
    for (data, signer) in [(&copy, None), (&lost, None), (&handed_on, Some(Hash([3; 32])))] {
        assert_eq!(fresh_after(data, signer), [second]);
    }
}
