//! A gateway's wrong clock changes no outcome.

use keyturn::localnet::free_ports;

use super::*;
use crate::dates::shift_clock;
use crate::support::until;

fn with_clock(town: &Town, offset: &str, options: &str) -> Bank {
    let mut command = town.sandbox.keyturn(&format!("gateway --from net/bank0 {options}"));
    shift_clock(&mut command, offset);
    let gateway = Gateway::run(&town.sandbox, command, free_ports(1).unwrap());
    Bank { gateway, cursor: Mutex::default() }
}

/// By its own clock, the deadline would have passed before it signs.
#[test]
fn a_slow_gateway_counts_a_deadline_from_the_chains_time() {
    let town = Town::new();
    let (payer, payee) = (with_clock(&town, "-25", "--answer-within 24"), town.gateway(1, ""));
    assert_eq!(payer.transfer(&transfer(1), &payee.caught_up(), ACCEPT).1, "ACSC");
}

#[test]
fn a_gateway_that_is_far_off_sends_nothing_and_is_not_ready_but_answers_a_resend() {
    let town = Town::open(Why::WrongClock);
    let [right, payee] = town.both();
    assert_eq!(right.transfer(&transfer(0), &payee, ACCEPT).1, "ACSC");
    for (number, offset) in [(1, "+9"), (2, "+1h"), (3, "-1h")] {
        let wrong = with_clock(&town, offset, "");
        refused(503, "wrong_clock", wrong.post(&transfer(number)));
        until("it is not ready", || {
            wrong.gateway.get("/readyz").1["error"]["code"] == "wrong_clock"
        });
        assert_eq!(wrong.send(&transfer(0)), "ACSC");
        assert_eq!(right.transfer(&transfer(number), &payee, ACCEPT).1, "ACSC");
    }
    assert_eq!(town.paid(), 4 * 1250);
}

/// However the steps fall, a transaction that is due tomorrow is never sent.
#[test]
fn a_request_is_judged_by_the_clock_that_was_checked() {
    let town = Town::new();
    let (mut command, clock) = (
        town.sandbox.keyturn("gateway --from net/bank0 --answer-within 1"),
        town.sandbox.path("clock"),
    );
    std::fs::write(&clock, "+2d\n").unwrap();
    shift_clock(&mut command, "");
    command.env_remove("FAKETIME").env("FAKETIME_TIMESTAMP_FILE", &clock);
    command.env("FAKETIME_CACHE_DURATION", "1");
    let gateway = Gateway::run(&town.sandbox, command, free_ports(1).unwrap());
    let in_a_day = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 26 * 3_600_000;
    let due = format!("{}Z</IntrBkSttlmDt>", &keyturn_chain::format_time(in_a_day)[..10]);
    let message = transfer(1).replace("2025-01-04</IntrBkSttlmDt>", &due);
    town.net.pause(&[0]).unwrap();
    let (status, answer) = std::thread::scope(|scope| {
        let sent = scope.spawn(|| post(&gateway, &message));
        std::thread::sleep(std::time::Duration::from_millis(500));
        std::fs::write(town.sandbox.path("right"), "+0\n").unwrap();
        std::fs::rename(town.sandbox.path("right"), &clock).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(1500));
        town.net.resume(&[0]).unwrap();
        sent.join().unwrap()
    });
    assert!(status >= 503 || texts(&answer, &["TxSts", "Cd"]) == "RJCT DT01", "{answer}");
}
