//! What work costs on one core of a validator's machine, and a meter of the work that is done.
//!
//! Signatures and executions are counted as the real code performs them. The figures are those of
//! one core of an AMD EPYC with AVX-512 IFMA (journal/timed-simulator.md).

use std::cell::Cell;
use std::time::Duration;

use keyturn_crypto::Scheme;

const fn micros(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

/// A cost with a fixed part, and a part in picoseconds a byte.
#[derive(Debug, Clone, Copy)]
pub struct Cost(pub Duration, u64);

impl Cost {
    pub fn of(self, bytes: usize) -> Duration {
        self.0 + self.per_byte(bytes)
    }

    pub fn per_byte(self, bytes: usize) -> Duration {
        Duration::from_nanos(bytes as u64 * self.1 / 1000)
    }
}

/// A sleeping thread is woken and scheduled.
pub const WAKE: Duration = micros(6);
/// One write to a link, with its encryption.
pub const WRITE: Cost = Cost(micros(16), 800);
/// One read from a link, with its decryption and decoding.
pub const READ: Cost = Cost(micros(9), 2_400);
/// What the machine spends outside the node's process on each write and read. The measured machines
/// reached each other through tunnels that used their one core. A lone message cost about twice
/// this, and one in a burst less.
pub const TUNNEL: Cost = Cost(micros(80), 3_300);
/// One end's part in a TLS handshake, without the proof of its keys.
pub const HANDSHAKE: Duration = micros(500);
/// The replica takes one input.
pub const REPLICA_INPUT: Duration = micros(2);
/// The replica acts on its inputs.
pub const REPLICA_TURN: Duration = micros(5);
/// What each validator of the committee adds to that.
pub const REPLICA_TURN_A_MEMBER: Duration = Duration::from_nanos(40);
/// A payment is executed and indexed.
pub const PAYMENT: Duration = Duration::from_nanos(3_000);
/// A block is executed, apart from its payments. The bytes are those of its body.
pub const BLOCK: Cost = Cost(micros(150), 1_500);
/// The processor's part in a write to disk.
pub const DISK_WRITE: Cost = Cost(micros(60), 300);
/// The wait for the disk to make a write durable.
pub const DISK_SYNC: Cost = Cost(micros(3_000), 2_000);
/// A stored body is read and decoded, and perhaps redone.
pub const BODY_READ: Cost = Cost(Duration::ZERO, 6_000);
/// A committed body is indexed.
pub const INDEX: Cost = Cost(micros(200), 100);
pub const SNAPSHOT_READ: Cost = Cost(Duration::ZERO, 14_000);
pub const SNAPSHOT_WRITE: Cost = Cost(Duration::ZERO, 4_000);
/// A client's request is parsed and answered.
pub const REQUEST: Duration = micros(70);
/// A client's transfer is registered and gets its receipt, without the check of its signature.
pub const ADMISSION: Duration = micros(3);

/// A failed batch of Ed25519 signatures is checked again in groups of this many.
const SUSPECTS: usize = 64;

pub fn signing(scheme: Scheme) -> Duration {
    scheme.entry().expect("only known schemes sign").signing
}

/// Signatures of one scheme are verified together, with these verdicts.
pub fn verifying(scheme: Scheme, verdicts: &[bool]) -> Duration {
    let count = verdicts.len();
    let singly = scheme.entry().expect("only known schemes verify").verifying * count as u32;
    if scheme != Scheme::ED25519 {
        return singly;
    }
    let together = match count {
        ..3 => return singly,
        3..8 => micros(25) * count as u32,
        8.. => Duration::from_nanos(4_600 * count as u64 + 55_000 * count.isqrt() as u64),
    };
    if verdicts.iter().all(|&valid| valid) {
        together
    } else if count > 2 * SUSPECTS {
        together + verdicts.chunks(SUSPECTS).map(|group| verifying(scheme, group)).sum()
    } else {
        together + singly
    }
}

thread_local! {
    static METER: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub fn charge(cost: Duration) {
    METER.set(METER.get() + cost);
}

/// What this thread has been charged since the last call.
pub fn take_charges() -> Duration {
    METER.take()
}
