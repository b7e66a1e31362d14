//! A committee of equal weights, whose cores the tests drive by hand.

#![allow(dead_code, reason = "each file of tests uses a part")]

use std::sync::Arc;

use keyturn_chain::{
    Allocation, Amount, Ballot, Founder, Genesis, Header, Height, Occupant, Roster, Round,
    Schedule, Statement, ValidatorId, Vote, Weight,
};
use keyturn_consensus::{Core, Guarding, Input, Report, Start};
use keyturn_crypto::{Hash, Keyring, Keys, Scheme, SecretKey};

pub fn key(id: u32) -> SecretKey {
    SecretKey::from_seed(Scheme::ED25519, &[id as u8 + 1; 32])
}

pub fn schedule(validators: u32) -> Arc<Schedule> {
    Arc::new(Schedule::new(&genesis(validators)).unwrap())
}

fn genesis(validators: u32) -> Genesis {
    let founder = |id| Founder::sign("test", format!("operator-{id}"), Weight(1), &key(id).into());
    let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
    let founders = (0..validators).map(founder).collect();
    Genesis::new("test".to_owned(), 0, founders, accounts)
}

pub fn vote(schedule: &Schedule, signer: u32, statement: Statement) -> Vote {
    let (network, committee) = (schedule.network(), schedule.newest().hash());
    Vote::sign(network, committee, statement, ValidatorId(signer), &key(signer).into())
}

pub const ME: u32 = 3;

/// A process of the last of four validators.
pub struct Process {
    pub core: Core,
    schedule: Arc<Schedule>,
}

impl Process {
    /// It has its key, and an intact and empty record, unless `change` says otherwise.
    pub fn start(open: Height, change: impl FnOnce(&mut Start)) -> Self {
        let mut start = Start {
            validator: Some(ValidatorId(ME)),
            signer: Arc::new(Keyring(vec![key(ME)])),
            nonce: [0; 16],
            signed: Vec::new(),
            record_lost: false,
            fresh_keys: Vec::new(),
            guarding: Guarding::None,
            ids: None,
        };
        change(&mut start);
        let (mut core, schedule) = (Core::new(start), schedule(4));
        core.step(Input::Open(open, schedule.clone(), None));
        Self { core, schedule }
    }

    pub fn give_keys(&mut self, ids: impl IntoIterator<Item = u32>) {
        self.core.step(Input::Keys(Arc::new(Keyring(ids.into_iter().map(key).collect()))));
    }

    /// The first epoch ends, and the next committee has the key `id` in the place of this validator's.
    pub fn hand_over_to_key(&mut self, id: u32) {
        self.hand_over_to(&[key(id)]);
    }

    /// The same with any `keys`, whose schemes become the suite.
    pub fn hand_over_to(&mut self, keys: &[SecretKey]) {
        let (old, height) = (self.schedule.newest(), self.core.height());
        let mut roster = Roster { number: 1, first_height: height.next(), ..Roster::clone(old) };
        for (id, member) in (0..).zip(&mut roster.members) {
            let of_scheme = |own: &SecretKey| match own.public().scheme {
                _ if id == ME => own.clone(),
                Scheme::ED25519 => key(id),
                scheme => SecretKey::from_seed(scheme, &[id as u8; 32]),
            };
            member.keys =
                Keys::new(keys.iter().map(|own| of_scheme(own).public().clone())).unwrap();
        }
        roster.suite = roster.members[ME as usize].keys.suite().unwrap();
        let (new, none) = (old.with_roster(roster), Hash::default());
        let header = Header {
            height,
            parent: none,
            round: Round(0),
            time_ms: 0,
            committee: old.hash(),
            next_committee: new.hash(),
            contents: none,
            state: none,
            earlier_epochs: none,
            earlier_blocks: none,
        };
        let mut schedule = self.schedule.starting_at(&header, &new).unwrap();
        schedule.prepend(&header, old).unwrap();
        self.schedule = Arc::new(schedule);
        self.core.step(Input::Open(height.next(), self.schedule.clone(), None));
    }

    /// The open height from which `blocks` lead to the first epoch's last.
    pub fn before_handover(blocks: u64) -> Height {
        Height(genesis(4).epoch_blocks - 1 - blocks)
    }

    pub fn hear(&mut self, peer: u32, voting: bool, record_lost: bool, shown: Vec<Vote>) {
        let (inquiry, signer) = (self.core.inquiry(), ValidatorId(peer));
        let (open_height, committee) = (self.core.height(), self.schedule.newest().hash());
        let report = Report { inquiry, signer, open_height, committee, voting, record_lost, shown };
        let answer = report.sign(self.schedule.network(), &key(peer).into());
        self.core.step(Input::Answer(answer.verify(&self.schedule).unwrap()));
    }

    pub fn skip_by_a_copy(&self) -> Vote {
        let skip = Statement { height: self.core.height(), round: Round(0), ballot: Ballot::Skip };
        vote(&self.schedule, ME, skip)
    }

    /// The other three commit `blocks`, and answer at each height. They show the votes of a copy of
    /// this validator, if one votes.
    pub fn pass(&mut self, blocks: u64, copy_votes: bool) {
        for _ in 0..blocks {
            let height = self.core.height().next();
            self.core.step(Input::Open(height, self.schedule.clone(), None));
            let shown = Vec::from_iter(copy_votes.then(|| self.skip_by_a_copy()));
            (0..ME).for_each(|peer| self.hear(peer, true, false, shown.clone()));
        }
    }

    pub fn skip_to(&mut self, open: Height) {
        self.open(open, None);
    }

    pub fn open(&mut self, height: Height, occupant: Option<Occupant>) {
        self.core.step(Input::Open(height, self.schedule.clone(), occupant));
    }

    /// The chain stalls. These peers have just started, and each says whether its record is lost.
    pub fn stall(&mut self, peers: impl IntoIterator<Item = (u32, bool)>) {
        self.core.step(Input::Stalled);
        peers.into_iter().for_each(|(peer, is_lost)| self.hear(peer, false, is_lost, Vec::new()));
    }
}
