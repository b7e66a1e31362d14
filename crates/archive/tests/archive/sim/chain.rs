//! Two certified histories that part in one epoch.

use std::sync::LazyLock;

use keyturn_chain::{
    AccountId, Amount, Ballot, Body, Certificate, Founder, Genesis, Header, Height, History,
    Posting, Round, Statement, StoredHeader, ValidatorId, Vote, Weight, Witnesses,
};
use keyturn_crypto::{Hash, Scheme, SecretKey, Signer};
use keyturn_ledger::{State, allocation};
use keyturn_storage::{Append, ChainReader, ChainWriter, EpochStart, MemoryChain};

pub const EPOCH_BLOCKS: u64 = 10;
/// Enough for one tier of indexes.
pub const EPOCHS: u64 = 18;
pub const LAST: Height = Height(EPOCHS * EPOCH_BLOCKS - 1);
pub const FIRST_FORKED: Height = Height(64);

pub struct Block {
    pub header: Header,
    pub body: Body,
    votes: Vec<Vote>,
    epoch_root: Option<Hash>,
}

pub struct Network {
    pub genesis: Genesis,
    pub accounts: Vec<Vec<u8>>,
    histories: [Vec<Block>; 2],
}

pub static NETWORK: LazyLock<Network> = LazyLock::new(Network::new);

/// The one account that this block of this history has a posting for.
pub fn account(history: usize, height: Height) -> AccountId {
    let history = if height < FIRST_FORKED { 0 } else { history };
    AccountId(Hash::raw(&[history as u8, height.0 as u8]).0)
}

impl Network {
    fn new() -> Self {
        let signer = |seed| Signer::from(SecretKey::from_seed(Scheme::ED25519, &[seed; 32]));
        let validators = [0, 1, 2, 3].map(signer);
        let found = |(at, it)| Founder::sign("test", format!("operator-{at}"), Weight(1), it);
        let founders = validators.iter().enumerate().map(found).collect();
        let accounts = [(signer(9).keys(), Amount(1000))];
        let genesis =
            Genesis::new("test".into(), 0, founders, allocation(accounts.clone()).unwrap());
        let genesis = Genesis { epoch_blocks: EPOCH_BLOCKS, ..genesis };
        let (network, committee) = (genesis.hash(), genesis.committee());
        let histories = [0, 1].map(|number| {
            let mut history = History::new(genesis.epochs(), network);
            Vec::from_iter((1..=LAST.0).map(Height).map(|height| {
                let postings = vec![Posting::opening(account(number, height), Amount(1))];
                let body =
                    Body { postings, witnesses: Witnesses::Kept(Vec::new()), ..Body::default() };
                let (round, contents) = (Round(0), body.contents().hash());
                let stored = StoredHeader { round, time_ms: height.0, contents, state: contents };
                let header = history.cursor().expand(&stored, committee.hash(), committee.hash());
                let statement = Statement { height, round, ballot: Ballot::Commit(header.hash()) };
                let vote = |id: ValidatorId| {
                    let keys = &committee.member(id).unwrap().keys;
                    let signer = validators.iter().find(|it| it.keys() == *keys).unwrap();
                    Vote::sign(&network, header.committee, statement, id, signer)
                };
                let votes = (0..4).map(ValidatorId).map(vote).collect();
                Block { epoch_root: history.push(header.hash()), header, body, votes }
            }))
        });
        let accounts = State::genesis(&genesis, accounts).unwrap().freeze().into_parts().collect();
        Self { genesis, accounts, histories }
    }

    pub fn block(&self, history: usize, height: Height) -> &Block {
        &self.histories[history][height.0 as usize - 1]
    }

    /// Adds the next block to `disk`, under a certificate that lacks the vote of `absent`.
    pub fn extend(&self, disk: &mut MemoryChain, history: usize, absent: usize) {
        let (epochs, height) = (disk.epochs(), disk.extent().headers.next());
        let Block { header, body, votes, epoch_root } = self.block(history, height);
        let Header { parent, earlier_epochs, .. } =
            self.block(history, epochs.first_header(epochs.of(height))).header;
        let present = votes.iter().enumerate().filter(|(at, _)| *at != absent);
        let signers = present.map(|(_, it)| (it.signer, it.signatures.clone())).collect();
        let append = Append {
            start: EpochStart { parent, earlier_epochs },
            headers: &[header.stored()],
            last: header,
            certificate: &Certificate { statement: votes[0].statement, signers },
            epoch_root: *epoch_root,
        };
        disk.append_headers(append).and(disk.put_body(height, body)).and(disk.sync()).unwrap();
    }
}
