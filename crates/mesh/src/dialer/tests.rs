use std::sync::Arc;

use super::*;
use crate::limits::{CONNECT_TICKS, TICK};

#[test]
fn while_a_validator_is_missing_every_name_is_looked_up_again_and_no_two_in_one_tick() {
    let (mut dialer, poll) = (Dialer::new(true), mio::Poll::new().unwrap());
    // No look-up ends before the test does.
    let gate = Arc::new(parking_lot::Mutex::new(()));
    let (waited_for, _closed) = (gate.clone(), gate.lock());
    dialer.resolver = Resolver::new(move |_| {
        drop(waited_for.lock());
        Vec::new()
    });
    let name = |number| (format!("v{number}.test:1").parse().unwrap(), Origin::Configured);
    dialer.set_addresses((0..20).map(name).collect());
    for (id, target) in &mut dialer.targets {
        target.resolved = vec![SocketAddr::from(([127, 0, 0, 1], 0))];
        target.found = if id % 2 == 0 { Found::ThisNode } else { Found::Nobody };
        // So that none is dialled.
        target.state = State::Greeting;
    }
    let linked = Linked { lacks_a_validator: true, ..Linked::default() };
    let mut asked = vec![0];
    for _ in 0..CHECK_TICKS + 20 {
        dialer.tick(poll.registry(), &linked);
        asked.push(dialer.targets.values().filter(|target| target.is_resolving).count());
    }
    assert!(asked.windows(2).all(|pair| pair[1] <= pair[0] + 1), "{asked:?}");
    assert_eq!(asked.last(), Some(&20));
}

#[test]
fn a_peer_that_comes_back_with_no_restart_has_the_others_dialled_at_once() {
    let process = |number| Instance { tls: Hash([number; 32]), lattice: None };
    let pause_after = |back: Instance| {
        let mut dialer = Dialer::new(true);
        let address = |port| (SocketAddr::from(([127, 0, 0, 1], port)).into(), Origin::Configured);
        dialer.set_addresses([1, 2].map(address).into());
        for (number, target) in (1..).zip(dialer.targets.values_mut()) {
            target.found = Found::Process(process(number));
            target.fail(&"timed out");
            target.state = State::Waiting { ticks_left: MAX_REDIAL_TICKS };
        }
        dialer.found(FIRST_TARGET + 1, back);
        let State::Waiting { ticks_left } = dialer.targets[&(FIRST_TARGET + 2)].state else {
            panic!("nothing is dialled")
        };
        ticks_left
    };
    assert_eq!(pause_after(process(1)), 0);
    assert_eq!(pause_after(process(3)), MAX_REDIAL_TICKS);
}

#[test]
fn an_announced_address_must_be_one_that_another_machine_can_have() {
    let may = |ip: &str, loopback| may_be_announced(ip.parse().unwrap(), loopback);
    for ip in ["169.254.0.7", "::ffff:169.254.0.7", "fe80::1", "0.0.0.0", "::", "224.0.0.1"] {
        assert!(!may(ip, true), "{ip}");
    }
    assert!(may("192.0.2.7", false) && may("2001:db8::7", false));
    assert!(may("127.0.0.1", true) && !may("127.0.0.1", false) && !may("::1", false));
}

#[test]
fn one_dial_passes_over_the_addresses_of_a_name_that_are_silent_or_refuse() {
    let listen = || std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (silent, live) = (listen(), listen());
    // Linux drops further calls unanswered while a listener's queue is full.
    socket2::SockRef::from(&silent).listen(0).unwrap();
    let [silent, live] = [&silent, &live].map(|it| it.local_addr().unwrap());
    let call = || std::net::TcpStream::connect_timeout(&silent, 3 * TICK).ok();
    let _queue = Vec::from_iter(std::iter::from_fn(call));
    let refusing = SocketAddr::from(([127, 0, 0, 1], 0));

    for resolved in [vec![silent, live], vec![refusing, live], vec![silent, silent, silent, live]] {
        let (mut dialer, mut poll) = (Dialer::new(true), mio::Poll::new().unwrap());
        let (id, mut events) = (FIRST_TARGET + 1, mio::Events::with_capacity(8));
        dialer.set_addresses([(live.into(), Origin::Configured)].into());
        dialer.targets.get_mut(&id).unwrap().resolved = resolved.clone();
        let reached = (0..CONNECT_TICKS).find_map(|_| {
            dialer.tick(poll.registry(), &Linked::default());
            poll.poll(&mut events, Some(TICK)).unwrap();
            dialer.connected(id).map(|(_, address)| address)
        });
        assert_eq!((reached, dialer.targets[&id].failures), (Some(live), 0), "{resolved:?}");
    }
}

#[test]
fn an_announced_address_is_not_dialled_while_a_call_to_its_listed_name_waits() {
    let (mut dialer, poll) = (Dialer::new(true), mio::Poll::new().unwrap());
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    dialer.resolver = Resolver::new(|_| Vec::new());
    let announced = (address.into(), Origin::Announced(ValidatorId(1)));
    dialer.set_addresses([("v.test:1".parse().unwrap(), Origin::Configured), announced].into());
    let (&id, listed) = dialer.targets.iter_mut().find(|it| it.1.is_name).unwrap();
    (listed.resolved, listed.state) = (vec![address], State::Greeting);
    let is_dialled = |dialer: &mut Dialer| {
        (0..2 * LEARNED_DIAL_TICKS).for_each(|_| dialer.tick(poll.registry(), &Linked::default()));
        dialer.targets.values().any(|it| !it.is_name && matches!(it.state, State::Connecting(_)))
    };
    assert!(!is_dialled(&mut dialer));
    dialer.closed(id);
    assert!(is_dialled(&mut dialer));
}
