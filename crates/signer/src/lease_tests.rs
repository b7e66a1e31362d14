//! Which of two nodes the signer serves.

use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;
use std::{fs, thread};

use keyturn_chain::{Ballot, ValidatorId, encode};
use keyturn_consensus::Warrant;
use keyturn_crypto::{Scheme, SecretKey, Signer};
use tempfile::TempDir;

use crate::fingerprints::{last_served, note_served, served_path};
use crate::link::{Link, Reply, Request};
use crate::tests::{NETWORK, Running, STARTING, VOTING, at, take};
use crate::{
    Arbiter, Claim, Coverage, Credential, Guard, LEASE, Lease, Mirrored, Renewal, Role, Served,
    Server, Verdict,
};

const STUCK: Claim = Claim::Serving { is_stuck: true, settled_from: None };
const ABLE: Claim = Claim::Waiting { could_take_over: true };
const STRANDED: Claim = Claim::Waiting { could_take_over: false };
const TICK: Duration = Duration::from_millis(200);

/// An arbiter and its clock. A process has a number, and so has its one connection.
struct Desk {
    arbiter: Arbiter<Mirrored>,
    now: Duration,
    _dir: TempDir,
}

fn served(process: u8) -> Served {
    Served { network: NETWORK, process: [process; 16] }
}

fn heir_of(process: u8) -> Claim {
    Claim::Starting { after: Some(served(process).process), last_vote: None }
}

impl Desk {
    /// It serves process 1.
    fn new() -> Self {
        let (dir, now) = (TempDir::new().unwrap(), Duration::ZERO);
        Guard::init(dir.path(), Coverage::All).unwrap();
        let arbiter = Arbiter::new(now, Guard::open(dir.path()).unwrap(), None);
        let mut desk = Self { arbiter, now, _dir: dir };
        assert!(desk.serves(1, STARTING) && desk.serves(1, VOTING));
        desk
    }

    fn serves(&mut self, process: u8, claim: Claim) -> bool {
        let asker = (process.into(), served(process));
        !matches!(self.arbiter.acquire(self.now, asker, claim, || Ok(())).unwrap(), Verdict::Busy)
    }

    fn close(&mut self, process: u8) {
        self.arbiter.on_closed(self.now, process.into());
    }

    /// `process` ends while it is served, and its last renewal runs out.
    fn end(&mut self, process: u8) {
        self.close(process);
        self.now += LEASE;
    }

    /// The seconds until `rival` is served, if that is within an hour. `holder` asks too, if given.
    fn wait(&mut self, holder: Option<(u8, Claim)>, rival: (u8, Claim)) -> Option<u64> {
        let began = self.now;
        while self.now < began + Duration::from_secs(3600) {
            assert!(holder.is_none_or(|(process, claim)| self.serves(process, claim)));
            if self.serves(rival.0, rival.1) {
                return Some((self.now - began).as_secs());
            }
            self.now += TICK;
        }
        None
    }

    /// `process` restarts, and gives the number of its heir.
    fn restart(&mut self, process: u8) -> u8 {
        self.close(process);
        assert!(self.serves(process + 1, heir_of(process)));
        process + 1
    }
}

#[test]
fn the_lease_outlasts_the_restart_that_it_causes() {
    let mut desk = Desk::new();
    desk.end(1);
    assert!(desk.serves(2, ABLE));
    desk.close(2);
    desk.now += 10 * TICK;
    for claim in [STARTING, heir_of(1), ABLE] {
        assert!(!desk.serves(9, claim), "{claim:?}");
    }
    let heir = desk.restart(2);
    desk.close(heir);
    assert!(desk.serves(9, ABLE), "a node that ends frees it at once");
}

impl Desk {
    fn is_kept(&mut self, process: u8, claim: Claim) -> bool {
        let asker = (process.into(), served(process));
        matches!(self.arbiter.acquire(self.now, asker, claim, || Ok(())).unwrap(), Verdict::Kept)
    }

    fn signs_for(&mut self, process: u8) -> bool {
        let keys = Signer::from(SecretKey::generate(Scheme::ED25519));
        let message =
            [b"\x0ekeyturn/1/link".as_slice(), &encode(&(NETWORK, keys.suite()))].concat();
        self.arbiter.sign(process.into(), &keys, &message, &[]).is_ok()
    }

    /// The signer starts again, and finds `process` named as the last that it served.
    fn reopen(&mut self, process: u8) {
        let guard = Guard::open(self._dir.path()).unwrap();
        self.arbiter = Arbiter::new(self.now, guard, Some(served(process)));
    }

    #[track_caller]
    fn serves_only_the_heir_of(&mut self, process: u8) {
        for _ in 0..3 {
            assert!(!self.is_kept(process, VOTING) && !self.signs_for(process));
        }
        let heir = self.restart(process);
        assert!(self.is_kept(heir, VOTING) && self.signs_for(heir));
    }
}

#[test]
fn a_node_that_is_served_again_after_its_standby_is_told_so_until_it_has_restarted() {
    for is_reopened in [false, true] {
        let mut desk = Desk::new();
        desk.end(1);
        assert!(desk.serves(5, STARTING));
        desk.close(5);
        assert!(desk.serves(1, VOTING), "this answer is lost");
        if is_reopened {
            desk.reopen(1);
        }
        desk.serves_only_the_heir_of(1);
    }
}

#[test]
fn a_signer_that_has_started_again_has_its_running_node_restart_and_read_the_guard() {
    let mut desk = Desk::new();
    desk.reopen(1);
    assert!(!desk.serves(5, ABLE));
    desk.serves_only_the_heir_of(1);
}

#[test]
fn each_start_that_takes_too_long_doubles_the_time_for_the_next() {
    let mut desk = Desk::new();
    desk.end(1);
    assert!(desk.serves(2, ABLE));
    assert_eq!([3, 4, 5].map(|rival| desk.wait(None, (rival, ABLE))), [4, 8, 16].map(Some));
}

#[test]
fn only_a_stuck_node_gives_way_and_only_to_one_that_could_take_over() {
    for (holder, rival, seconds) in
        [(STUCK, ABLE, Some(10)), (VOTING, ABLE, None), (STUCK, STRANDED, None)]
    {
        assert_eq!(
            Desk::new().wait(Some((1, holder)), (2, rival)),
            seconds,
            "{holder:?} {rival:?}"
        );
    }
}

#[test]
fn a_long_stall_counts_only_from_when_the_standby_could_take_over() {
    let mut desk = Desk::new();
    assert!(desk.serves(1, STUCK) && !desk.serves(2, ABLE));
    assert_eq!(desk.wait(Some((1, STUCK)), (2, STRANDED)), None);
    assert_eq!(desk.wait(Some((1, STUCK)), (2, ABLE)), Some(10));
}

#[test]
fn two_stuck_nodes_get_ever_longer_turns_until_one_has_voted() {
    let (mut desk, mut holder) = (Desk::new(), 1);
    let mut turn = |desk: &mut Desk, has_voted: bool| {
        assert!(desk.serves(holder, VOTING));
        if has_voted {
            let keys = Signer::from(SecretKey::generate(Scheme::ED25519));
            desk.arbiter
                .guard()
                .sign((at(5, 0, Ballot::Skip), Warrant::Vacant), b"a vote", &keys)
                .unwrap();
            assert!(desk.serves(holder, VOTING));
        }
        let seconds = desk.wait(Some((holder, STUCK)), (holder + 1, ABLE));
        assert!(!desk.serves(holder, STUCK));
        holder = desk.restart(holder + 1);
        seconds.unwrap()
    };
    assert_eq!([false, false, false, true].map(|it| turn(&mut desk, it)), [10, 20, 40, 10]);
}

#[test]
fn the_next_node_is_given_the_addresses_that_the_last_had_learned() {
    let signer = Running::new();
    let (mut active, mut standby) = (signer.lease(), signer.lease());
    take(&mut active);
    let learned = vec![(ValidatorId(2), "birch.example:7600".to_owned())];
    active.addresses.clone_from(&learned);
    active.renew(VOTING).unwrap();
    drop(active);
    take(&mut standby);
    assert_eq!(standby.addresses, learned);
}

#[test]
fn the_addresses_that_a_node_has_left_are_there_for_the_signers_next_start() {
    let signer = Running::new();
    let mut active = signer.lease();
    take(&mut active);
    active.addresses = vec![(ValidatorId(2), "birch.example:7600".to_owned())];
    active.renew(VOTING).unwrap();
    let started = std::time::Instant::now();
    while crate::server::addresses::stored(signer.0.path()) != active.addresses {
        assert!(started.elapsed() < Duration::from_secs(60), "they are only in memory");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_takeover_makes_no_new_file_which_a_full_disk_would_refuse() {
    let dir = TempDir::new().unwrap();
    note_served(dir.path(), served(1)).unwrap();
    let first = fs::File::open(served_path(dir.path())).unwrap();
    note_served(dir.path(), served(2)).unwrap();
    assert!(last_served(dir.path()).unwrap() == Some(served(2)));
    assert_eq!(first.metadata().unwrap().nlink(), 1);
}

#[test]
fn a_start_waits_for_a_slow_signer() {
    let (dir, listener) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    Server::init(dir.path(), &listener.local_addr().unwrap().to_string(), None).unwrap();
    let credential = Credential::read(&Role::Node.file_in(dir.path())).unwrap();
    let mut lease = Lease::new(credential.clone(), NETWORK, ValidatorId(0));
    let tls = crate::link::tls().unwrap();
    thread::spawn(move || {
        let (mut link, _) =
            Link::accept(&tls, listener.accept().unwrap().0, &[credential]).unwrap();
        assert!(matches!(link.receive().unwrap(), Request::Claim { .. }));
        thread::sleep(Duration::from_millis(1500));
        link.send(&Reply::Busy)
    });
    assert!(matches!(lease.renew(STARTING).unwrap(), Renewal::Busy));
}

#[test]
fn a_guard_counts_as_reset_as_soon_as_any_node_starts_with_a_vote_that_it_lacks() {
    let mut desk = Desk::new();
    let last_vote = Some(at(7, 0, Ballot::Skip));
    assert!(!desk.serves(5, Claim::Starting { after: None, last_vote }));
    assert_eq!(desk.arbiter.guard().guarded().coverage, Coverage::Unknown);
    assert!(!desk.is_kept(1, VOTING) && !desk.signs_for(1));
}

#[test]
fn a_node_that_dies_just_after_its_first_signature_holds_the_signer_no_longer_than_any() {
    let mut desk = Desk::new();
    let heir = desk.restart(1);
    assert!(desk.signs_for(heir));
    assert_eq!(desk.wait(None, (9, ABLE)), Some(2));
}

#[test]
fn a_closed_connection_frees_a_renewed_lease_only_for_a_start_in_the_same_home() {
    let keys = Signer::from(SecretKey::generate(Scheme::ED25519));
    let vote = |desk: &mut Desk, height| {
        desk.arbiter
            .guard()
            .sign((at(height, 0, Ballot::Skip), Warrant::Vacant), b"a vote", &keys)
            .unwrap();
    };
    let start =
        |height| Claim::Starting { after: None, last_vote: Some(at(height, 0, Ballot::Skip)) };
    for (claim, seconds) in [(ABLE, 2), (STARTING, 2), (start(5), 2), (start(6), 0)] {
        let mut desk = Desk::new();
        vote(&mut desk, 5);
        desk.end(1);
        assert!(desk.serves(2, STARTING));
        vote(&mut desk, 6);
        let heir = desk.restart(2);
        assert!(desk.is_kept(heir, VOTING));
        desk.close(heir);
        assert_eq!(desk.wait(None, (9, claim)), Some(seconds), "{claim:?}");
    }
}

/// When a standby is served beside a node that crashes, and starts again every second.
fn takeover_from_a_crash_loop(standby: Claim) -> Option<Duration> {
    let (keys, vote) = (Signer::from(SecretKey::generate(Scheme::ED25519)), at(5, 0, Ballot::Skip));
    let mut desk = Desk::new();
    desk.arbiter.guard().sign((vote, Warrant::Vacant), b"a vote", &keys).unwrap();
    desk.close(1);
    (2..30).find_map(|process| {
        desk.now += LEASE / 2;
        if desk.serves(99, standby) {
            return Some(desk.now);
        }
        if desk.serves(process, Claim::Starting { after: None, last_vote: Some(vote) }) {
            assert!(desk.serves(process, VOTING));
        }
        desk.close(process);
        None
    })
}

#[test]
fn a_node_that_keeps_crashing_gives_way_to_a_standby_that_could_take_over() {
    assert_eq!([ABLE, STRANDED].map(takeover_from_a_crash_loop), [Some(LEASE), None]);
}

#[test]
fn a_lease_that_has_run_out_goes_to_the_node_that_has_asked_longest() {
    for is_alive in [true, false] {
        let mut desk = Desk::new();
        desk.close(1);
        while desk.now < LEASE {
            assert!(!desk.serves(5, ABLE) && !desk.serves(2, ABLE));
            desk.now += TICK;
        }
        assert!(!desk.serves(2, ABLE));
        match is_alive {
            true => assert!(desk.serves(5, ABLE)),
            false => assert_eq!(desk.wait(None, (2, ABLE)), Some(0)),
        }
    }
}
