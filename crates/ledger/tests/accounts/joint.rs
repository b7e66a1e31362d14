//! Accounts of several holders.

use keyturn_chain::Outcome::{Rejected, Settled};
use keyturn_chain::control::AccountStatus::{Closed, Frozen};
use keyturn_chain::control::{Change, Grant, Grants, Holder, Parameter};
use keyturn_chain::{
    AccountId, Action, Amount, AssetId, Order, Reason, Rekeying, Transfer, encode,
};
use keyturn_crypto::{
    Hash, Joint, Keys, Owner, ProtocolVersion, PublicKey, Scheme, Signable, SignatureError,
    Signatures, Signer, Suite,
};
use keyturn_ledger::Admissibility::{Fit, Refused};
use keyturn_ledger::Refusal;

use crate::bank::{Bank, batch, funded, id, open, pay, payment, reference, signer, signer_of};
use crate::redo::{bodies, redo};
use crate::snapshots::restore;

/// An owner with the private keys of its holders.
struct Board {
    owner: Owner,
    holders: Vec<Signer>,
}

impl Board {
    fn of(threshold: u8, holders: Vec<Signer>) -> Self {
        let owner = Joint::new(threshold, holders.iter().map(Signer::keys)).unwrap().into();
        Self { owner, holders }
    }

    fn new(threshold: u8, suites: &[Suite], seed: u32) -> Self {
        Self::of(threshold, (seed..).zip(suites).map(|(at, it)| signer_of(*it, at)).collect())
    }

    fn signatures(&self, bank: &Bank, who: &[usize], statement: &impl Signable) -> Signatures {
        let approve = |&at: &usize| {
            self.holders[at].approve(&self.owner, &bank.genesis.hash(), statement).unwrap()
        };
        self.owner.join(&Vec::from_iter(who.iter().map(approve))).unwrap()
    }

    fn sign(&self, bank: &Bank, who: &[usize], order: Order) -> Transfer {
        Transfer { signatures: self.signatures(bank, who, &order), order }
    }

    fn opening(&self) -> Action {
        Action::open(self.owner.clone(), Amount(10))
    }

    /// The order that gives account 0 to this board.
    fn rekey(&self, bank: &Bank, number: u32) -> Order {
        let keys = self.owner.clone();
        let rekeying = Rekeying { account: id(0), reference: reference(number), keys: &keys };
        let proof = self.signatures(bank, &Vec::from_iter(0..self.holders.len()), &rekeying);
        bank.order(0, number, Action::Rekey { keys, proof })
    }

    /// A bank whose account 0 is this board's.
    fn bank(&self) -> Bank {
        let mut bank = Bank::of_version_4(funded(2));
        assert_eq!(bank.commit(&[bank.sign(self.rekey(&bank, 0), &signer(0))]), [Settled]);
        bank
    }
}

const MIXED: [Suite; 3] = [Suite::LATTICE, Suite::CLASSICAL, Suite::HYBRID];

#[test]
fn any_two_of_three_holders_pay_once_whoever_else_signs_too() {
    let board = Board::new(2, &MIXED, 10);
    let mut bank = board.bank();
    for (number, who) in (1..).zip([[0, 1], [2, 0], [1, 2]]) {
        let order = bank.order(0, number, pay(1, 10));
        let ways = [who, [0, 1], [0, 2], [1, 2]].map(|who| board.sign(&bank, &who, order.clone()));
        assert_eq!(bank.commit(&ways), [Settled]);
        assert_eq!(bank.commit(&ways), []);
    }
    assert_eq!(bank.balance(0), 70);
}

#[test]
fn one_holder_cannot_pay_even_after_the_order_was_verified_with_two() {
    let board = Board::new(2, &[Suite::CLASSICAL; 3], 10);
    let mut bank = board.bank();
    let order = bank.order(0, 1, pay(1, 10));
    let genuine = board.sign(&bank, &[0, 1], order.clone());
    assert_eq!(bank.state.admit(&genuine), Fit);

    let (first, second) = genuine.signatures.0.split_at(65);
    let with = |parts: &[&[u8]]| Transfer {
        signatures: Signatures(parts.concat().into()),
        ..genuine.clone()
    };
    let too_few = SignatureError::TooFewHolders { signed: 1, needed: 2 };
    assert_eq!(bank.state.admit(&with(&[first])), Refused(Refusal::Signature(too_few)));
    let altered = Transfer { order: bank.order(0, 1, pay(1, 11)), ..genuine.clone() };
    let attempts = [
        with(&[first]),
        with(&[first, first]),
        with(&[first, &second[..1], &first[1..]]),
        bank.sign(order.clone(), &board.holders[0]),
        bank.sign(order, &signer(0)),
        altered,
    ];
    assert_eq!(bank.commit(&attempts), []);
}

#[test]
fn two_holders_replace_the_thirds_key_and_what_it_signed_is_void() {
    let old = Board::new(2, &[Suite::CLASSICAL; 3], 10);
    let new = Board::of(2, vec![signer(10), signer(11), signer(20)]);
    let mut bank = old.bank();
    let early = [[0, 2], [0, 1]].map(|who| old.sign(&bank, &who, bank.order(0, 2, pay(1, 1))));
    let verified = bank.state.pre_verify(&[batch(&early)]);
    assert_eq!(bank.commit(&[old.sign(&bank, &[0, 1], new.rekey(&bank, 1))]), [Settled]);
    assert_eq!(bank.commit_pre_verified(&verified), []);
    assert_eq!(bank.commit(&[new.sign(&bank, &[1, 2], bank.order(0, 2, pay(1, 1)))]), [Settled]);
}

#[test]
fn a_rekey_needs_the_proof_of_enough_new_holders() {
    let (board, mut bank) =
        (Board::new(2, &[Suite::CLASSICAL; 3], 10), Bank::of_version_4(funded(1)));
    let mut order = board.rekey(&bank, 1);
    let Action::Rekey { proof, .. } = &mut order.action else { unreachable!() };
    proof.0 = proof.0[..65].into();
    assert_eq!(bank.commit(&[bank.sign(order, &signer(0))]), [Rejected(Reason::BadProof)]);
}

#[test]
fn the_weakest_holder_counts_for_the_ratchet_the_closing_and_the_freeze() {
    let (mixed, strong) = (Board::new(2, &MIXED, 10), Board::new(2, &[Suite::LATTICE; 2], 20));
    let mut bank = strong.bank();
    let weakening = strong.sign(&bank, &[0, 1], mixed.rekey(&bank, 1));
    assert_eq!(bank.commit(&[weakening]), [Rejected(Reason::WeakerKeys)]);

    let mut bank = mixed.bank();
    bank.enact(Change::Parameters(vec![Parameter::ClassicalAccounts(Closed)]));
    let openings = [bank.transfer(1, 1, mixed.opening()), bank.transfer(1, 2, strong.opening())];
    assert_eq!(bank.commit(&openings), [Rejected(Reason::ClassicalClosed), Settled]);

    bank.enact(Change::Parameters(vec![Parameter::ClassicalAccounts(Frozen)]));
    let by_the_strong_two = mixed.sign(&bank, &[0, 2], bank.order(0, 1, pay(1, 1)));
    assert_eq!(bank.state.admit(&by_the_strong_two), Refused(Refusal::Frozen));

    let other = Board::new(2, &MIXED, 30);
    let (holder, old) = (Holder::Account(id(0)), mixed.owner.fingerprint());
    let grant = |to: &Board| Grant { holder, old, new: to.owner.fingerprint() };
    let grants = Grants::new([grant(&other), grant(&strong)]);
    bank.enact(Change::Grants(grants.tree()));
    let [weak_claim, claim] = [&other, &strong].map(|to| {
        let (keys, grant) = (to.owner.clone(), grants.path_of(&grant(to)).unwrap());
        to.sign(&bank, &[0, 1], bank.order(0, 2, Action::Claim { keys, grant }))
    });
    assert_eq!(bank.state.admit(&weak_claim), Refused(Refusal::NotGranted));
    assert_eq!(bank.commit(&[weak_claim, claim]), [Settled]);
    assert_eq!(bank.state.account(&id(0)).unwrap().keys, strong.owner);
}

#[test]
fn the_largest_board_that_is_taken_can_replace_itself_by_a_long_order() {
    let [old, new] = [10, 20].map(|seed| Board::new(7, &[Suite::HYBRID; 8], seed));
    let mut bank = old.bank();
    let rekey = old.sign(&bank, &[0, 1, 2, 3, 4, 5, 6], bank.long(new.rekey(&bank, 1)));
    let signatures = old.owner.longest_signatures().unwrap();
    assert_eq!(encode(&rekey).len(), 98 + encode(&new.owner).len() + 2 * signatures);
    assert!(encode(&rekey).len() > 60_000);
    assert_eq!(bank.commit(&[rekey]), [Settled]);
}

#[test]
fn every_like_board_of_version_4_has_room_in_version_5_for_a_hash_based_key_each() {
    let owner = |schemes: &[u8], holders: u8, threshold| {
        let key = |holder, id| PublicKey {
            scheme: Scheme(id),
            bytes: vec![holder; Scheme(id).entry().unwrap().key_len],
        };
        let keys = |holder| Keys::new(schemes.iter().map(|&id| key(holder, id))).unwrap();
        Owner::from(Joint::new(threshold, (0..holders).map(keys)).unwrap())
    };
    let mut outgrown = 0;
    for old in [&[1][..], &[2], &[3], &[1, 2], &[1, 3], &[2, 3]] {
        for (holders, threshold) in (2..=8).flat_map(|n| (1..=n).map(move |m| (n, m))) {
            if Transfer::has_room_for(&owner(old, holders, threshold), ProtocolVersion::V4) {
                let new = owner(&[old, &[Scheme::SLH_DSA_128S.0]].concat(), holders, threshold);
                assert!(Transfer::has_room_for(&new, ProtocolVersion::V5), "{new:?}");
                outgrown += usize::from(!Transfer::has_room_for(&new, ProtocolVersion::V4));
            }
        }
    }
    assert!(outgrown > 0);
}

#[test]
fn hash_based_keys_get_an_account_only_from_version_5() {
    let joint = Board::new(2, &[Suite::LATTICE_AND_HASH; 2], 10).owner;
    for keys in [joint.holders()[0].clone().into(), joint] {
        for (mut bank, outcome) in [
            (Bank::of_version_4(funded(1)), Rejected(Reason::BadKeys)),
            (Bank::of_version_5(funded(1)), Settled),
        ] {
            let opening = bank.transfer(0, 1, Action::open(keys.clone(), Amount(1)));
            assert_eq!(bank.commit(&[opening]), [outcome]);
        }
    }
}

#[test]
fn a_board_that_is_too_large_or_has_a_bad_key_gets_no_account() {
    let blank = PublicKey { scheme: Scheme::ML_DSA_65, bytes: vec![0; 1952] };
    let owners = [
        Board::new(8, &[Suite::HYBRID; 8], 10).owner,
        Board::new(1, &[Suite::single(Scheme(3)); 7], 10).owner,
        Joint::new(1, [signer(10).keys(), blank.into()]).unwrap().into(),
    ];
    let mut bank = Bank::of_version_4(funded(1));
    for (number, keys) in (1..).zip(owners) {
        let opening = bank.transfer(0, number, Action::open(keys, Amount(1)));
        assert_eq!(bank.commit(&[opening]), [Rejected(Reason::BadKeys)]);
    }
}

#[test]
fn a_joint_account_is_proved_restored_and_redone() {
    let mut bank = Bank::of_version_4(funded(1));
    let first = bank.state.clone();
    let boards = [Board::new(1, &[Suite::CLASSICAL; 2], 10), Board::new(2, &MIXED, 20)];
    for (number, board) in (1..).zip(&boards) {
        bank.commit(&[bank.transfer(0, number, board.opening())]);
        bank.state = restore(&bank, bank.state.freeze());
        let sender = AccountId::of_owner(&board.owner);
        let order = Order { sender, ..bank.order(0, 1, pay(0, 3)) };
        assert_eq!(bank.commit(&[board.sign(&bank, &[0, 1], order)]), [Settled]);
        let proof = bank.state.prove_account(&sender).unwrap();
        proof.check(bank.tip().unwrap()).unwrap();
        assert_eq!(proof.account.keys, board.owner);
    }
    assert_eq!(redo(&first, &bank, &bodies(&bank)).unwrap().root(), bank.state.root());
}

#[test]
fn a_snapshot_of_version_4_keeps_its_bytes() {
    let (mut bank, board) = (Bank::of_version_4(funded(3)), Board::new(2, &MIXED, 20));
    bank.commit(&[bank.transfer(0, 1, board.opening())]);
    let order = Order { sender: AccountId::of_owner(&board.owner), ..bank.order(0, 1, pay(1, 3)) };
    assert_eq!(bank.commit(&[board.sign(&bank, &[0, 1], bank.long(order))]), [Settled]);
    let parts = keyturn_chain::encode(&Vec::from_iter(bank.state.freeze().into_parts()));
    let golden = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/version-4/snapshot");
    assert!(parts == std::fs::read(golden).unwrap());
    assert_eq!(restore(&bank, bank.state.freeze()).root(), bank.state.root());
}

#[test]
fn what_version_4_brings_counts_from_its_very_height_and_older_signatures_stay_valid() {
    let mut bank = Bank::of_version_3(funded(4));
    let activation = bank.pass(Change::Version(ProtocolVersion::V4));
    bank.idle_until_open(activation.back(1));
    let payments = Vec::from_iter((0..256).map(|number| payment(number, 3, 0)));
    let (plain, network) = (bank.bulk(3, &payments), bank.genesis.hash());
    let order = Order { sender: id(2), ..plain.order.clone() };
    let new = [
        bank.transfer(0, 1, Board::new(1, &MIXED, 10).opening()),
        bank.sign(bank.long(bank.order(1, 1, open(&signer(9), 1))), &signer(1)),
        order.sign_in(ProtocolVersion::V4, &network, &signer(2)),
    ];
    assert!(new.iter().all(|it| bank.state.admit(it) == Refused(Refusal::NeedsVersion4)));
    assert!(new[..2].chunks(1).all(|it| !batch(it).is_usable_in(ProtocolVersion::V3)));
    let verified = bank.state.pre_verify(&[batch(&new), batch(&[plain])]);
    assert_eq!(bank.commit_pre_verified(&verified[..1]), []);
    assert_eq!(bank.commit_pre_verified(&verified).len(), 2 + 2 * 256);
}

#[test]
fn a_sole_holders_transfer_is_as_long_as_before() {
    let order = Bank::new(2).order(0, 1, pay(1, 1));
    let transfer = order.sign_in(ProtocolVersion::V4, &Hash::default(), &signer(0));
    assert_eq!(encode(&transfer).len(), 32 + 16 + 8 + (1 + 32 + 8) + (4 + 64));
}

#[test]
fn a_freeze_of_a_retired_scheme_finds_the_holder_that_was_the_strongest() {
    let board = Board::new(1, &[Suite::LATTICE, Suite::HASH_BASED], 10);
    let mut bank = Bank::of_version_5(funded(2));
    assert_eq!(bank.commit(&[bank.sign(board.rekey(&bank, 0), &signer(0))]), [Settled]);
    bank.enact(Change::Retire([Scheme::ML_DSA_65].into()));
    assert_eq!(bank.commit(&[board.sign(&bank, &[0], bank.order(0, 1, pay(1, 1)))]), [Settled]);

    bank.enact(Change::Parameters(vec![Parameter::RetiredAccounts(Scheme::ML_DSA_65, Frozen)]));
    let theft = board.sign(&bank, &[0], bank.order(0, 2, pay(1, 1)));
    for state in [bank.state.clone(), restore(&bank, bank.state.freeze())] {
        assert_eq!(state.admit(&theft), Refused(Refusal::Frozen));
    }
    assert_eq!(
        bank.commit(&[bank.transfer(1, 1, board.opening())]),
        [Rejected(Reason::ClassicalClosed)]
    );
}

#[test]
fn odd_mixes_of_holders_keep_the_list_of_groups_short_and_hide_no_money_from_a_freeze() {
    let schemes = Vec::from_iter(Scheme::known().map(|entry| entry.scheme));
    let pair = |(at, first): (usize, &Scheme)| {
        Vec::from_iter(
            schemes[at + 1..].iter().map(|second| Suite::new([*first, *second]).unwrap()),
        )
    };
    let pairs = Vec::from_iter(schemes.iter().enumerate().flat_map(pair));
    let keys = Vec::from_iter((10..).zip(&pairs).map(|(seed, it)| signer_of(*it, seed).keys()));
    let mixes = (0..1_u32 << pairs.len()).filter(|mix| (2..=4).contains(&mix.count_ones()));
    let joint = |mix: u32| {
        let holders = (0..).zip(&keys).filter(|(bit, _)| mix >> bit & 1 == 1);
        Owner::from(Joint::new(1, holders.map(|(_, keys)| keys.clone())).unwrap())
    };
    let mut bank = Bank::of_version_5(funded(1));
    let odd = mixes.map(|mix| bank.transfer(0, mix, Action::open(joint(mix), Amount(0))));
    let openings =
        Vec::from_iter(odd.chain([bank.transfer(0, 0, Board::new(2, &MIXED, 50).opening())]));
    let opened = bank.commit(&openings).into_iter().filter(|it| *it == Settled).count() as u64;
    assert!(opened > 300, "{opened}");

    let groups = bank.state.holdings_by_holders();
    assert!(groups.len() <= 130, "it lists {} groups", groups.len());
    assert_eq!(groups.values().map(|it| it.accounts).sum::<u64>(), opened + 1);
    let funded = &groups[&(AssetId::FIRST, [Suite::CLASSICAL, Suite::LATTICE].into())];
    assert_eq!((funded.accounts, funded.money), (1, Amount(10)));
}
