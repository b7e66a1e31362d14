//! The register of banks, their message keys, and the lock.

use keyturn_chain::Outcome::{Held, Rejected, Settled};
use keyturn_chain::Reason::*;
use keyturn_chain::control::{Change, Grant, Grants, Holder, Parameter};
use keyturn_chain::{
    Action, Agent, Amendment, AssetId, AssetTerms, Item, Order, Outcome, Publication, Register,
    RegisterProof, Row, Transfer, decode, encode,
};
use keyturn_crypto::{Hash, MessageKey, MessageScheme, ProtocolVersion, Suite};
use keyturn_ledger::Admissibility::{Fit, Refused};
use keyturn_ledger::{Manifest, Refusal, Restore, SnapshotError};

use crate::assets::{in_usd, usd};
use crate::bank::{Bank, WINDOW, funded, id, pay, payment, signer, signer_of};
use crate::holds::{hold, pledge};
use crate::snapshots::restore;

pub fn agent(number: u32) -> Agent {
    format!("BANKDEFF{number:03}").parse().or(format!("SYS:{number}").parse()).unwrap()
}

fn amend(amendment: Amendment) -> Action {
    Action::Amend(amendment.into())
}

pub fn add(number: u32, who: u32, may_move: bool) -> Action {
    amend(Amendment::Add { agent: agent(number), account: id(who), may_move })
}

pub fn remove(number: u32) -> Action {
    amend(Amendment::Remove(agent(number)))
}

/// The chain reads no key, so any bytes will do.
pub fn key(number: u32) -> MessageKey {
    MessageKey { scheme: MessageScheme::X_WING, bytes: number.to_le_bytes().into() }
}

fn publish_with(secret: u8, replaces: Option<u8>, number: u32) -> Action {
    let (secret, replaces) = (Hash([secret; 32]), replaces.map(|it| Hash([it; 32])));
    Action::Publish(Publication { secret, key: key(number), replaces }.into())
}

pub fn publish(number: u32) -> Action {
    publish_with(1, None, number)
}

pub fn lock(who: u32, is_locked: bool) -> Action {
    Action::Lock { account: id(who), is_locked }
}

impl Bank {
    /// Person 0 issues its asset.
    pub fn with_issuer(mut self) -> Self {
        let code = "EUR".parse().unwrap();
        self.enact(Change::NameAsset(AssetTerms { code, decimals: 2, issuer: id(0) }));
        self
    }

    fn of_version_7(count: u32) -> Self {
        Self::in_version(ProtocolVersion::V7, funded(count)).with_issuer()
    }

    /// Makes members of the first `count` people, each with the agent and the key of its number.
    pub fn with_members(mut self, count: u32) -> Self {
        let added = (0..count).map(|who| (0, add(who, who, false)));
        let published = (0..count).map(|who| (who, publish(who)));
        let all = added.chain(published).chain([(0, amend(Amendment::Start))]);
        assert!(self.run(all).iter().all(|outcome| *outcome == Settled));
        self
    }

    /// Commits each person's action, under references that no test uses otherwise.
    pub fn run(&mut self, actions: impl IntoIterator<Item = (u32, Action)>) -> Vec<Outcome> {
        let first = (1 << 30) + (self.state.height().0 as u32) * 4096;
        let sign = |(number, (who, action))| self.transfer(who, number, action);
        self.commit(&Vec::from_iter((first..).zip(actions).map(sign)))
    }

    /// That of the first asset, as a client gets it.
    pub fn register(&self) -> Register {
        let proof = self.state.register(AssetId::FIRST).unwrap().into_proof();
        let proof: RegisterProof = decode(&encode(&proof)).unwrap();
        proof.check(self.tip().unwrap()).unwrap();
        proof.register
    }

    fn listings(&self) -> Vec<(Agent, u32, bool)> {
        let who = |account| (0..).find(|who| id(*who) == account).unwrap();
        let register = self.register();
        register.listings().map(|it| (it.agent.clone(), who(it.account), it.is_current)).collect()
    }

    fn key_of(&self, who: u32) -> Option<Option<MessageKey>> {
        self.register().mailbox(&id(who)).map(|mailbox| mailbox.key.clone())
    }
}

#[test]
fn only_the_issuer_lists_an_agent_and_moves_it_only_on_purpose() {
    let mut bank = Bank::of_version_7(3);
    assert_eq!(bank.register(), Register::default());
    let outcomes = bank.run([
        (1, add(1, 1, false)),
        (1, amend(Amendment::Start)),
        (0, add(1, 9, false)),
        (0, add(1, 1, false)),
        (0, add(1, 1, false)),
        (0, add(1, 2, false)),
        (0, add(2, 1, false)),
        (0, remove(3)),
    ]);
    let stranger = Rejected(NotTheIssuer);
    let [unknown, moved, unlisted] = [UnknownReceiver, AgentMoved, UnknownAgent].map(Rejected);
    assert_eq!(outcomes, [stranger, stranger, unknown, Settled, Settled, moved, Settled, unlisted]);
    assert_eq!(bank.listings(), [(agent(1), 1, true), (agent(2), 1, true)]);

    let outcomes =
        bank.run([(0, remove(1)), (0, remove(1)), (0, add(1, 2, false)), (0, add(1, 2, true))]);
    assert_eq!(outcomes, [Settled, unlisted, moved, Settled]);
    let register = bank.register();
    assert_eq!((register.account_of(&agent(1)), register.is_on), (Some(id(2)), false));
    assert_eq!(register.listings_of(&agent(1)).count(), 2, "the former listing stays");

    let forget = || (0, amend(Amendment::Forget(agent(1))));
    assert_eq!(
        bank.run([forget(), forget(), (0, amend(Amendment::Start))]),
        [Settled, unlisted, Settled]
    );
    assert_eq!(bank.listings(), [(agent(1), 2, true), (agent(2), 1, true)]);
    assert!(bank.register().is_on);
}

#[test]
fn each_asset_has_its_own_register() {
    let mut bank = Bank::of_two_assets(2);
    bank.enact(Change::Version(ProtocolVersion::V7));
    let in_other = amend(Amendment::Add { agent: agent(1), account: in_usd(1), may_move: false });
    let outcomes = bank.commit(&[
        bank.transfer(0, 1, in_other.clone()),
        bank.in_usd(0, 1, lock(1, true)),
        bank.in_usd(0, 2, in_other),
    ]);
    assert_eq!(outcomes, [Rejected(WrongAsset), Rejected(WrongAsset), Settled]);
    assert_eq!(bank.register(), Register::default());
    let proof = bank.state.register(AssetId(1)).unwrap().into_proof();
    assert_eq!(
        (proof.check(bank.tip().unwrap()), proof.register.rows.len()),
        (Ok(()), 1),
        "{}",
        usd()
    );
    assert!(RegisterProof { asset: AssetId::FIRST, ..proof }.check(bank.tip().unwrap()).is_err());
    assert!(bank.state.register(AssetId(2)).is_none());
}

#[test]
fn no_node_can_leave_out_or_change_a_row() {
    let bank = Bank::of_version_7(3).with_members(3);
    let honest = bank.state.register(AssetId::FIRST).unwrap().into_proof();
    let lies: [fn(&mut RegisterProof); 5] = [
        |it| drop(it.register.rows.pop()),
        |it| it.register.rows.swap(0, 1),
        |it| it.register.is_on = false,
        |it| (it.register, it.outlines) = Default::default(),
        |it| {
            let Row::Listing(listing) = &mut it.register.rows[1] else { panic!("no listing") };
            listing.account = id(2);
            it.outlines.extend(it.register.outline().map(|outline| (AssetId::FIRST, outline)));
        },
    ];
    for lie in lies {
        let mut proof = honest.clone();
        lie(&mut proof);
        assert!(proof.check(bank.tip().unwrap()).is_err());
    }
}

#[test]
fn a_secret_is_replaced_only_by_name_and_strangers_take_no_members_room() {
    const UNLISTED: u32 = Register::UNLISTED_MAILBOXES as u32;
    let mut bank = Bank::of_version_7(UNLISTED + 4).with_members(2);
    let outcomes = bank.run([
        (1, publish_with(2, None, 5)),
        (1, publish_with(2, Some(3), 5)),
        (1, publish_with(2, Some(1), 6)),
        (1, publish_with(2, None, 7)),
    ]);
    assert_eq!(outcomes, [Rejected(OtherSecret), Rejected(OtherSecret), Settled, Settled]);
    assert_eq!((bank.key_of(1), bank.key_of(2)), (Some(Some(key(7))), None));

    let (late, later) = (UNLISTED + 2, UNLISTED + 3);
    let outcomes = bank.run((2..=late).map(|who| (who, publish(who))));
    assert_eq!(outcomes, [vec![Settled; UNLISTED as usize], vec![Rejected(RegisterFull)]].concat());
    bank.state = restore(&bank, bank.state.freeze());
    let full = Rejected(RegisterFull);
    let outcomes = bank.run([
        (0, add(9, late, false)),
        (late, publish(1)),
        (later, publish(1)),
        (2, publish(1)),
    ]);
    assert_eq!(outcomes, [Settled, Settled, full, Settled]);

    let clear = [add(8, 2, false), remove(8), amend(Amendment::Forget(agent(8)))].map(|it| (0, it));
    assert_eq!(bank.run(clear.into_iter().chain([(later, publish(1))])), [Settled; 4]);
    assert_eq!(bank.key_of(2), None);
}

#[test]
fn a_snapshot_has_the_register_in_chunks_that_are_checked_one_by_one() {
    let mut bank = Bank::of_version_7(2).with_members(2);
    let bulk = |first: u32| {
        let items = (first..first + 200).map(|it| Item::from(bank.order(0, it, add(it, 1, false))));
        let order = Order::dispatch(id(0), bank.state.height() + WINDOW, items, Vec::new());
        bank.sign(order.unwrap(), &signer(0))
    };
    assert_eq!(bank.commit(&[1000, 2000, 3000].map(bulk)), [Settled; 600]);
    let before = bank.register();
    let chunks = Vec::from_iter(bank.state.freeze().into_chunks());
    let manifest: Manifest = bank.state.freeze().manifest();
    let mut restoring = Restore::new(&bank.genesis, manifest, bank.tip()).unwrap();
    let last = chunks.len() as u32 - 1;
    assert_eq!(
        restoring.add(last - 1, &chunks[last as usize - 2]),
        Err(SnapshotError::Chunk(last - 1))
    );
    assert_eq!(restoring.add(last + 1, &chunks[0]), Err(SnapshotError::NoSuchChunk(last + 1)));
    bank.state = restore(&bank, bank.state.freeze());
    assert_eq!(bank.register(), before);
    assert_eq!(bank.run([(0, add(1000, 0, false))]), [Rejected(AgentMoved)]);
}

#[test]
fn a_lock_stops_a_thief_and_only_a_quorums_grant_gives_the_account_other_keys() {
    let mut bank = Bank::of_version_7(3).with_members(3);
    assert_eq!(bank.commit(&[bank.transfer(1, 1, hold(2, 30, 100))]), [Held]);
    let outcomes = bank.run([(2, lock(1, true)), (0, lock(1, true)), (1, publish(9))]);
    assert_eq!(outcomes, [Rejected(NotTheIssuer), Settled, Rejected(Locked)]);
    assert_eq!(bank.key_of(1), Some(None));
    bank.state = restore(&bank, bank.state.freeze());

    let owner = signer_of(Suite::LATTICE, 7);
    let stolen = [pay(2, 1), bank.rekey(1, 2, &signer(8))].map(|it| bank.transfer(1, 2, it));
    assert!(stolen.iter().all(|it| bank.state.admit(it) == Refused(Refusal::Locked)));
    let (accept, paid) = (Action::Accept(pledge(1, 1, 2, 30).into()), pay(1, 5));
    assert_eq!(bank.run([(2, accept), (2, paid), (1, pay(2, 1))]), [Rejected(Locked), Settled]);

    let (old, new) = (signer(1).keys().fingerprint(), owner.keys().fingerprint());
    let grant = Grant { holder: Holder::Account(id(1)), old, new };
    let grants = Grants::new([grant]);
    let claim = |bank: &Bank| -> Transfer {
        let claim =
            Action::Claim { keys: owner.keys().into(), grant: grants.path_of(&grant).unwrap() };
        bank.sign(bank.order(1, 3, claim), &owner)
    };
    assert_eq!(bank.state.admit(&claim(&bank)), Refused(Refusal::NotGranted));
    bank.enact(Change::Grants(grants.tree()));
    assert_eq!(bank.commit(&[claim(&bank)]), [Settled]);
    assert_eq!(bank.key_of(1), Some(None));
    assert_eq!(bank.commit(&[bank.sign(bank.order(1, 4, publish(10)), &owner)]), [Settled]);
    assert_eq!((bank.key_of(1), bank.money(1)), (Some(Some(key(10))), (75, 30)));
}

#[test]
fn an_unlock_gives_the_keys_their_power_back_from_the_next_block() {
    let mut bank = Bank::of_version_7(2);
    assert_eq!(bank.run([(0, lock(1, true)), (1, pay(0, 1))]), [Settled; 2]);
    assert_eq!(bank.run([(0, lock(1, false)), (1, pay(0, 1))]), [Settled]);
    assert_eq!(bank.run([(1, pay(0, 1))]), [Settled]);
}

#[test]
fn a_member_may_log_half_of_what_blocks_may_once_its_register_is_on() {
    let mut bank = Bank::of_version_7(3);
    assert_eq!(bank.run([(0, add(1, 1, false))]), [Settled]);
    // A block logs 8 entries, and an epoch has 10 blocks.
    bank.enact(Change::Parameters(vec![
        Parameter::LastingPerSecond(16),
        Parameter::LastingPerAccount(2),
    ]));
    let logged_in_an_epoch = |bank: &mut Bank, who| {
        bank.idle_until_open(
            bank.genesis.epochs().start(bank.genesis.epochs().of(bank.state.height()) + 2),
        );
        let block = |_| {
            let first = bank.state.height().0 as u32 * 8;
            let payments = Vec::from_iter((first..first + 8).map(|it| payment(it, who, 1)));
            bank.commit(&[bank.bulk(who, &payments)]).len()
        };
        (0..10).map(block).sum::<usize>()
    };
    assert_eq!(logged_in_an_epoch(&mut bank, 1), 2);
    assert_eq!(bank.run([(0, amend(Amendment::Start))]), [Settled]);
    assert_eq!([1, 2].map(|who| logged_in_an_epoch(&mut bank, who)), [40, 2]);
}

#[test]
fn version_6_takes_none_of_it_and_its_state_has_no_register() {
    let mut bank = Bank::in_version(ProtocolVersion::V6, funded(2)).with_issuer();
    let orders = |bank: &Bank| {
        [add(1, 1, false), publish(1), lock(1, false)].map(|it| bank.transfer(0, 1, it))
    };
    assert!(orders(&bank).iter().all(|it| bank.state.admit(it) == Refused(Refusal::NeedsVersion7)));
    assert_eq!(bank.commit(&orders(&bank)), []);
    bank.enact(Change::Version(ProtocolVersion::V7));
    // A build of version 6 derives this last state too.
    assert!(bank.state.register(AssetId::FIRST).is_none());
    assert!(orders(&bank).iter().all(|it| bank.state.admit(it) == Fit));
    bank.idle(1);
    let proof = bank.state.register(AssetId::FIRST).unwrap().into_proof();
    assert_eq!(proof.state.registers().unwrap().since, bank.state.height());
}
