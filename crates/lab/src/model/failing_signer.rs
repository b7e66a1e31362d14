//! The core with a remote signer that fails for a moment. The search itself has none.

use std::sync::Arc;

use keyturn_chain::{Ballot, Height, Round, Statement, Vote};
use keyturn_consensus::{Action, Answer, Core, Input, Report, Seat, Signer};
use keyturn_crypto::{Keyring, Keys, MissingKey};

use super::event::{Event, GuardFate, RecordFate};
use super::node::Node;
use super::statements::{Id, Statements, block};
use super::world::{Committees, Reply, World};

/// It seems to hold the keys, but no signature comes back. It may have made one all the same.
#[derive(Debug)]
struct Unanswering;

impl Signer for Unanswering {
    fn holds(&self, _: &Keys) -> Result<(), MissingKey> {
        Ok(())
    }

    fn holds_only_others(&self, _: &Keys) -> bool {
        false
    }

    fn vote(&self, seat: Seat<'_>, statement: Statement) -> Result<Vote, MissingKey> {
        Keyring::default().vote(seat, statement)
    }

    fn answer(&self, seat: Seat<'_>, report: Report) -> Result<Answer, MissingKey> {
        Keyring::default().answer(seat, report)
    }
}

fn at(round: u32, ballot: Ballot) -> Statement {
    Statement { height: Height(1), round: Round(round), ballot }
}

fn certificate(world: &World, statement: Statement) -> Input {
    Input::Certificate(world.certificate(Id::of(statement).unwrap()))
}

/// What a voter signs when its signer is back, if that was away for `inputs`.
fn signed_after(world: &World, inputs: impl IntoIterator<Item = Input>) -> Vec<Statement> {
    let cast = |core: &mut Core, input| -> Vec<_> {
        let votes = core.step(input).into_iter().filter_map(|action| match action {
            Action::Cast(vote) => Some(vote.statement),
            _ => None,
        });
        votes.collect()
    };
    let mut node = Node::new(Height(1), world).unwrap();
    let fate = RecordFate::Guarded(GuardFate::Intact);
    for event in [
        Event::LoseDisk(Height(1), fate),
        Event::Resume(Reply { from: 1, ..Reply::lie(Height(1)) }),
    ] {
        node = node.after(event, world).unwrap();
    }
    let mut core = node.core;
    for input in [Input::Keys(Arc::new(Unanswering))].into_iter().chain(inputs) {
        assert_eq!(cast(&mut core, input), []);
    }
    cast(&mut core, Input::Keys(world.start(Statements::default(), false).signer))
}

#[test]
fn skips_that_the_signer_failed_on_are_signed_when_it_is_back() {
    let world = World::on_this_thread(Committees::One);
    let inputs = [certificate(&world, at(0, Ballot::Skip)), Input::GiveUp];
    assert_eq!(signed_after(&world, inputs), [at(0, Ballot::Skip), at(1, Ballot::Skip)]);
}

#[test]
fn a_signer_that_may_have_signed_a_skip_is_not_asked_for_a_commit() {
    let world = World::on_this_thread(Committees::One);
    let inputs = [Input::GiveUp, certificate(&world, at(0, Ballot::Prepare(block(0))))];
    assert_eq!(signed_after(&world, inputs), [at(0, Ballot::Skip)]);
}

#[test]
fn nothing_is_signed_late_for_a_height_that_is_over() {
    let world = World::on_this_thread(Committees::One);
    let inputs = [Input::GiveUp, Input::Open(Height(2), world.schedule(Height(2)).clone(), None)];
    assert_eq!(signed_after(&world, inputs), []);
}
