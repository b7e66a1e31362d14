//! The core with a signer that is slow, or fails for a moment. In the search itself, it signs at once.

use keyturn_chain::{Ballot, Height, Round, Statement};
use keyturn_consensus::{Action, Core, Input, Warrant};

use super::event::{Event, GuardFate, RecordFate};
use super::node::Node;
use super::statements::{Id, Statements, block};
use super::world::{Committees, Reply, World};

fn at(round: u32, ballot: Ballot) -> Statement {
    Statement { height: Height(1), round: Round(round), ballot }
}

fn skip(round: u32) -> Statement {
    at(round, Ballot::Skip)
}

fn certificate(world: &World, statement: Statement) -> Input {
    Input::Certificate(world.certificate(Id::of(statement).unwrap()))
}

fn keys(world: &World) -> Input {
    Input::Keys(world.start(Statements::default(), false).signer)
}

fn asks(core: &mut Core, input: Input) -> Vec<Statement> {
    let asked = core.step(input).into_iter().filter_map(|action| match action {
        Action::Sign(request) => Some(request.statement()),
        _ => None,
    });
    asked.collect()
}

/// A voter that has just asked its signer for a skip of the first round.
fn skipping(world: &World) -> Core {
    let mut node = Node::new(Height(1), world).unwrap();
    for event in [
        Event::LoseDisk(Height(1), RecordFate::Guarded(GuardFate::Intact)),
        Event::Resume(Reply { from: 1, ..Reply::lie(Height(1)) }),
    ] {
        node = node.after(event, world).unwrap();
    }
    assert_eq!(asks(&mut node.core, Input::GiveUp), [skip(0)]);
    node.core
}

#[test]
fn skips_that_the_signer_failed_on_are_asked_for_when_it_is_back() {
    let world = &World::on_this_thread(Committees::One);
    let core = &mut skipping(world);
    core.step(certificate(world, skip(0)));
    assert_eq!(asks(core, Input::GiveUp), [skip(1)]);
    for round in [0, 1] {
        assert_eq!(asks(core, Input::Unsigned(skip(round))), []);
    }
    assert!(!core.is_voting());
    assert_eq!(asks(core, keys(world)), [skip(0), skip(1)]);
}

#[test]
fn a_failure_that_is_reported_after_the_keys_are_back_is_tried_again_at_once() {
    let world = &World::on_this_thread(Committees::One);
    let core = &mut skipping(world);
    assert_eq!(asks(core, keys(world)), []);
    assert_eq!(asks(core, Input::Unsigned(skip(0))), [skip(0)]);
}

#[test]
fn a_signer_that_may_have_signed_a_skip_is_not_asked_for_a_commit() {
    let world = &World::on_this_thread(Committees::One);
    let core = &mut skipping(world);
    assert_eq!(asks(core, certificate(world, at(0, Ballot::Prepare(block(0))))), []);
    assert_eq!(asks(core, Input::Unsigned(skip(0))), []);
    assert_eq!(asks(core, keys(world)), [skip(0)]);
}

#[test]
fn what_the_guard_has_refused_is_not_asked_for_again_on_the_same_ground() {
    let core = &mut skipping(&World::on_this_thread(Committees::One));
    assert_eq!(asks(core, Input::Refused(skip(0), Warrant::Vacant)), []);
    assert_eq!(asks(core, Input::GiveUp), []);
    assert!(core.is_voting());
}

#[test]
fn nothing_is_signed_late_for_a_height_that_is_over() {
    let world = &World::on_this_thread(Committees::One);
    let core = &mut skipping(world);
    core.step(Input::Open(Height(2), world.schedule(Height(2)).clone(), None));
    assert_eq!(asks(core, Input::Unsigned(skip(0))), []);
    assert_eq!(asks(core, keys(world)), []);
}
