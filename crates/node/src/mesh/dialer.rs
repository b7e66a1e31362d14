//! Connects to every configured address that has no link.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::limits::{CONNECT_TICKS, DEAD_TICKS, DIALS_A_TICK, MAX_REDIAL_TICKS};
use super::tls::Instance;
use crate::home::PeerAddress;

/// An address's place in the configuration is its token in the poll while it connects.
pub struct Dialer {
    targets: Vec<Target>,
    resolver: Option<Resolver>,
}

struct Target {
    address: PeerAddress,
    resolved: Vec<SocketAddr>,
    is_resolving: bool,
    /// The process that was last found there.
    instance: Option<Instance>,
    failures: u32,
    state: State,
}

enum State {
    Waiting {
        ticks_left: u32,
    },
    Connecting {
        socket: TcpStream,
        ticks_left: u32,
    },
    /// A link that was dialled here exists.
    Open,
    /// It is this node's own address.
    Own,
}

impl Dialer {
    pub fn new(addresses: &[PeerAddress]) -> io::Result<Self> {
        let spread = (addresses.len() as u32 / DIALS_A_TICK).min(MAX_REDIAL_TICKS);
        let target = |address: &PeerAddress| Target {
            resolved: address.as_str().parse().into_iter().collect(),
            address: address.clone(),
            is_resolving: false,
            instance: None,
            failures: 0,
            state: State::Waiting { ticks_left: rand::random_range(0..=spread) },
        };
        let targets: Vec<_> = addresses.iter().map(target).collect();
        let has_names = targets.iter().any(|target| target.resolved.is_empty());
        Ok(Self { resolver: has_names.then(Resolver::start).transpose()?, targets })
    }

    pub fn tokens(&self) -> usize {
        self.targets.len()
    }

    /// The processes that were found at configured addresses.
    pub fn instances(&self) -> impl Iterator<Item = Instance> {
        self.targets.iter().filter_map(|target| target.instance)
    }

    pub fn tick(&mut self, registry: &Registry, is_linked: impl Fn(Instance) -> bool) {
        for (index, resolved) in self.resolver.iter().flat_map(|it| it.answers.try_iter()) {
            let target = &mut self.targets[index];
            target.is_resolving = false;
            if !resolved.is_empty() {
                target.resolved = resolved;
            }
        }
        for (index, target) in self.targets.iter_mut().enumerate() {
            match &mut target.state {
                State::Open | State::Own => {}
                State::Waiting { .. } if target.instance.is_some_and(&is_linked) => {
                    (target.failures, target.state) = (0, State::Waiting { ticks_left: 0 });
                }
                State::Waiting { ticks_left: 0 } => {
                    target.look_up(index, self.resolver.as_ref());
                    if let Err(error) = target.connect(registry, Token(index)) {
                        target.fail(&error);
                    }
                }
                State::Connecting { ticks_left: 0, .. } => target.fail(&"timed out"),
                State::Waiting { ticks_left } | State::Connecting { ticks_left, .. } => {
                    *ticks_left -= 1;
                }
            }
        }
    }

    /// Gives the socket of address `index` if it has connected, for a link that must be reported
    /// to [`Self::closed`] in the end.
    pub fn connected(&mut self, index: usize) -> Option<(TcpStream, SocketAddr)> {
        let target = &mut self.targets[index];
        let State::Connecting { socket, .. } = &target.state else { return None };
        if let Ok(Some(error)) | Err(error) = socket.take_error() {
            target.fail(&error);
            return None;
        }
        let remote = socket.peer_addr().ok()?;
        match std::mem::replace(&mut target.state, State::Open) {
            State::Connecting { socket, .. } => Some((socket, remote)),
            _ => None,
        }
    }

    pub fn found(&mut self, index: usize, instance: Instance) {
        self.targets[index].instance = Some(instance);
    }

    /// Notes a validator that dialled in and listens at `address`, which then needs no dialling.
    /// That is only a claim, so it never displaces a process that is still linked.
    pub fn claimed(
        &mut self,
        address: SocketAddr,
        instance: Instance,
        is_linked: impl Fn(Instance) -> bool,
    ) {
        for target in self.targets.iter_mut().filter(|target| target.resolved.contains(&address)) {
            if !target.instance.is_some_and(&is_linked) {
                target.instance = Some(instance);
                if matches!(target.state, State::Connecting { .. }) {
                    target.state = State::Waiting { ticks_left: 0 };
                }
            }
        }
    }

    pub fn is_own(&mut self, index: usize) {
        self.targets[index].state = State::Own;
    }

    pub fn closed(&mut self, index: usize, age_ticks: u32, was_greeted: bool) {
        let target = &mut self.targets[index];
        if was_greeted && age_ticks > DEAD_TICKS {
            target.failures = 0;
        }
        if matches!(target.state, State::Open) {
            target.back_off();
        }
    }
}

impl Target {
    /// A name is looked up again after each failure, since its address may have changed.
    fn look_up(&mut self, index: usize, resolver: Option<&Resolver>) {
        let is_name = self.address.as_str().parse::<SocketAddr>().is_err();
        if let Some(resolver) = resolver
            && is_name
            && !self.is_resolving
            && (self.resolved.is_empty() || self.failures > 0)
        {
            self.is_resolving = resolver.questions.send((index, self.address.clone())).is_ok();
        }
    }

    fn connect(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let Some(turn) = (self.failures as usize).checked_rem(self.resolved.len()) else {
            return Err(io::Error::other("its name is not resolved"));
        };
        let mut socket = TcpStream::connect(self.resolved[turn])?;
        registry.register(&mut socket, token, Interest::WRITABLE)?;
        self.state = State::Connecting { socket, ticks_left: CONNECT_TICKS };
        Ok(())
    }

    fn fail(&mut self, cause: &dyn std::fmt::Display) {
        const WORTH_A_WARNING: u32 = 10;
        if self.failures == WORTH_A_WARNING {
            tracing::warn!(address = %self.address, %cause, "cannot reach a peer; still trying");
        }
        self.back_off();
    }

    fn back_off(&mut self) {
        let most = 2u32.saturating_pow(self.failures).min(MAX_REDIAL_TICKS);
        self.state = State::Waiting { ticks_left: rand::random_range(most / 2..most) };
        self.failures = self.failures.saturating_add(1);
    }
}

/// Looks names up on a thread of its own, since that can block for seconds.
struct Resolver {
    questions: mpsc::Sender<(usize, PeerAddress)>,
    answers: mpsc::Receiver<(usize, Vec<SocketAddr>)>,
}

impl Resolver {
    fn start() -> io::Result<Self> {
        let (questions, asked) = mpsc::channel::<(usize, PeerAddress)>();
        let (answer, answers) = mpsc::channel();
        std::thread::Builder::new().name("resolve".into()).spawn(move || {
            asked.iter().try_for_each(|(index, address)| {
                let found = address.as_str().to_socket_addrs().into_iter().flatten();
                let mut found: Vec<_> = found.collect();
                found.sort();
                answer.send((index, found))
            })
        })?;
        Ok(Self { questions, answers })
    }
}
