//! Connects to every known address whose process has no link.

mod call;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::net::{IpAddr, SocketAddr};

use keyturn_chain::ValidatorId;
use keyturn_crypto::Hash;
use mio::net::TcpStream;
use mio::{Registry, Token};

use self::call::Call;
use super::limits::{
    CHECK_TICKS, DEAD_TICKS, LEARNED_DIAL_TICKS, MAX_REDIAL_TICKS, PEERS_A_FIRST_TICK,
};
use super::process::Instance;
use super::resolver::Resolver;
use crate::PeerAddress;

/// Names an address, and is its token in the poll while it connects. Links' ids stay far below.
pub type TargetId = usize;
pub const FIRST_TARGET: TargetId = usize::MAX / 2;

/// Why an address is dialled.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// The operator listed it.
    Configured,
    /// This validator announced it.
    Announced(ValidatorId),
}

/// What the mesh is linked to now.
#[derive(Default)]
pub struct Linked {
    pub instances: HashSet<Instance>,
    /// Those with a linked process that has not stopped signing.
    pub validators: HashSet<ValidatorId>,
    /// Whether a member of the committee is not among those.
    pub lacks_a_validator: bool,
}

pub struct Dialer {
    targets: BTreeMap<TargetId, Target>,
    last_target: TargetId,
    pub(super) resolver: Resolver,
    /// Whether an announced address may lie on this machine, as in a test network.
    allows_loopback: bool,
    last_checked: TargetId,
    ticks_to_check: u32,
    ticks: u64,
}

struct Target {
    address: PeerAddress,
    origin: Origin,
    is_keeper: bool,
    resolved: Vec<SocketAddr>,
    is_name: bool,
    is_resolving: bool,
    /// The tick at which its name was last looked up.
    looked_up_at: u64,
    found: Found,
    failures: u32,
    /// Whether the last call failed to connect.
    is_out_of_reach: bool,
    /// For how long the process that was found there has been linked.
    linked_ticks: u32,
    state: State,
}

/// Who last answered at an address.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Found {
    Nobody,
    Process(Instance),
    /// A validator has called from there, and says that it listens there. Nothing proves that.
    Claimed(Instance),
    ThisNode,
}

impl Found {
    fn instance(self) -> Option<Instance> {
        if let Self::Process(it) | Self::Claimed(it) = self { Some(it) } else { None }
    }
}

enum State {
    Waiting {
        ticks_left: u32,
    },
    Connecting(Call),
    /// A link that was dialled here waits for its peer's hello.
    Greeting,
}

impl Dialer {
    pub fn new(allows_loopback: bool) -> Self {
        Self {
            targets: BTreeMap::new(),
            last_target: FIRST_TARGET,
            resolver: Resolver::system(),
            allows_loopback,
            last_checked: FIRST_TARGET,
            ticks_to_check: CHECK_TICKS,
            ticks: 0,
        }
    }

    /// Replaces the list of addresses. Links that exist stay.
    pub fn set_addresses(&mut self, mut wanted: BTreeMap<PeerAddress, Origin>) {
        self.targets.retain(|_, target| {
            wanted.remove(&target.address).map(|origin| target.origin = origin).is_some()
        });
        let spread = wanted.len() as u32 / PEERS_A_FIRST_TICK;
        for (address, origin) in wanted {
            let delay = if origin == Origin::Configured { 0 } else { LEARNED_DIAL_TICKS };
            let numeric = address.as_str().parse().ok();
            let target = Target {
                resolved: Vec::from_iter(numeric),
                address,
                origin,
                is_keeper: false,
                is_name: numeric.is_none(),
                is_resolving: false,
                looked_up_at: 0,
                found: Found::Nobody,
                failures: 0,
                is_out_of_reach: false,
                linked_ticks: 0,
                state: State::Waiting { ticks_left: delay + rand::random_range(0..=spread) },
            };
            self.last_target += 1;
            self.targets.insert(self.last_target, target);
        }
    }

    /// Has these addresses dialled until they answer, whoever claims them.
    pub fn set_keepers(&mut self, keepers: &[PeerAddress]) {
        self.targets.values_mut().for_each(|it| it.is_keeper = keepers.contains(&it.address));
    }

    /// The processes that were found at known addresses.
    pub fn instances(&self) -> impl Iterator<Item = Instance> {
        self.targets.values().filter_map(Target::instance)
    }

    /// Those of them that were found at an address that the operator has listed.
    pub fn configured_instances(&self) -> impl Iterator<Item = Instance> {
        self.targets
            .values()
            .filter(|it| it.origin == Origin::Configured)
            .filter_map(Target::instance)
    }

    /// Whether `instance` was found at an address that the operator has listed.
    pub fn is_configured(&self, instance: Instance) -> bool {
        self.was_found_at(instance, Origin::Configured)
    }

    /// Whether `instance` answered a call to one of `addresses`.
    pub fn answered_at(&self, instance: Instance, addresses: &[PeerAddress]) -> bool {
        let mut named = self.targets.values().filter(|it| addresses.contains(&it.address));
        named.any(|target| target.found == Found::Process(instance))
    }

    pub fn was_found_at(&self, instance: Instance, origin: Origin) -> bool {
        let mut listed = self.targets.values().filter(|it| it.origin == origin);
        listed.any(|target| target.instance() == Some(instance))
    }

    pub fn tick(&mut self, registry: &Registry, linked: &Linked) {
        self.ticks += 1;
        self.take_answers();
        self.refresh_a_name(linked);
        let checked = self.next_check(linked);
        // A node that loads leaves calls waiting, and would then answer one for each name of its address.
        let is_calling =
            |it: &&Target| it.origin == Origin::Configured && matches!(it.state, State::Greeting);
        let calling = self.targets.values().filter(is_calling).map(|it| it.resolved.clone());
        let calling = HashSet::<_>::from_iter(calling);
        for (&id, target) in &mut self.targets {
            let is_covered = target.is_covered(linked);
            target.linked_ticks =
                if is_covered { target.linked_ticks.saturating_add(1) } else { 0 };
            match &mut target.state {
                State::Greeting | State::Connecting(_) => {}
                State::Waiting { ticks_left } if is_covered && checked != Some(id) => {
                    // A link that lasts clears the count. One that is refused at once does not.
                    if target.linked_ticks > DEAD_TICKS {
                        (target.failures, *ticks_left) = (0, 0);
                    }
                }
                State::Waiting { .. }
                    if target.origin != Origin::Configured
                        && calling.contains(&target.resolved) => {}
                State::Waiting { ticks_left } if *ticks_left == 0 || is_covered => {
                    if target.resolved.is_empty() {
                        target.look_up(id, &mut self.resolver, self.ticks);
                    }
                    target.dial(self.allows_loopback);
                }
                State::Waiting { ticks_left } => *ticks_left -= 1,
            }
            if let State::Connecting(call) = &mut target.state
                && let Err(error) = call.tick(registry, Token(id))
            {
                target.fail(&error);
            }
        }
    }

    fn take_answers(&mut self) {
        for (id, resolved) in self.resolver.answers() {
            let Some(target) = self.targets.get_mut(&id) else { continue };
            target.is_resolving = false;
            if resolved.is_empty() || resolved == target.resolved {
                continue;
            }
            // Whoever answered before was at another address.
            (target.resolved, target.found, target.failures) = (resolved, Found::Nobody, 0);
            if let State::Waiting { ticks_left } = &mut target.state {
                *ticks_left = 0;
            }
        }
    }

    /// A peer that comes back with no restart shows that the network has healed. The others then
    /// need not wait out their pauses, or calls whose packets were lost.
    fn redial_the_unreached(&mut self) {
        let unreached = self.targets.values().filter(|it| it.is_out_of_reach).count();
        let spread = unreached as u32 / PEERS_A_FIRST_TICK;
        for target in self.targets.values_mut() {
            if std::mem::take(&mut target.is_out_of_reach)
                && !matches!(target.state, State::Greeting)
            {
                target.state = State::Waiting { ticks_left: rand::random_range(0..=spread) };
            }
        }
    }

    /// Looks one name up again: in turn one that has no link and, while a validator is missing, one
    /// that has. Looking up 149 in one tick held a small machine's votes back (journal/restarts.md).
    fn refresh_a_name(&mut self, linked: &Linked) {
        let (now, of_linked) = (self.ticks, self.ticks.is_multiple_of(2));
        if of_linked && !linked.lacks_a_validator {
            return;
        }
        let is_due = |target: &Target| {
            target.is_name
                && !target.is_resolving
                && target.looked_up_at + u64::from(CHECK_TICKS) <= now
                && target.is_covered(linked) == of_linked
        };
        let due = self.targets.iter_mut().filter(|(_, target)| is_due(target));
        if let Some((&id, target)) = due.min_by_key(|(_, target)| target.looked_up_at) {
            target.look_up(id, &mut self.resolver, now);
        }
    }

    /// An address can come to stand for another peer while the link to the old one lives on. So while
    /// a validator is missing, the addresses that seem to need no link are dialled in turn to see who
    /// answers. All nodes miss it at once, so each starts at a random time and a random address.
    fn next_check(&mut self, linked: &Linked) -> Option<TargetId> {
        if !linked.lacks_a_validator {
            self.ticks_to_check = rand::random_range(1..=CHECK_TICKS);
            return None;
        }
        self.ticks_to_check -= 1;
        if self.ticks_to_check > 0 {
            return None;
        }
        self.ticks_to_check = rand::random_range(CHECK_TICKS / 2..=CHECK_TICKS * 3 / 2);
        if self.last_checked == FIRST_TARGET {
            self.last_checked = rand::random_range(FIRST_TARGET..=self.last_target);
        }
        let mut in_turn = self.targets.range(self.last_checked + 1..).chain(&self.targets);
        (self.last_checked, _) = in_turn
            .find(|(_, target)| !target.is_for_a_linked(linked) && target.is_covered(linked))
            .map(|(&id, target)| (id, target))?;
        Some(self.last_checked)
    }

    /// Gives the socket of `id` if it has connected. The link that is made of it must be reported
    /// to [`Self::found`], [`Self::found_this_node`] or [`Self::closed`].
    pub fn connected(&mut self, id: TargetId) -> Option<(TcpStream, SocketAddr)> {
        let target = self.targets.get_mut(&id)?;
        let State::Connecting(call) = &mut target.state else { return None };
        let connected = call.connected().inspect_err(|error| target.fail(error)).ok()??;
        target.state = State::Greeting;
        Some(connected)
    }

    /// The process that was last found at `id`, if it had this TLS key.
    pub fn expected(&self, id: TargetId, tls: Hash) -> Option<Instance> {
        self.targets.get(&id)?.instance().filter(|instance| instance.tls == tls)
    }

    pub fn found(&mut self, id: TargetId, instance: Instance) {
        self.finish(id, Some(Found::Process(instance)));
    }

    pub fn found_this_node(&mut self, id: TargetId) {
        self.finish(id, Some(Found::ThisNode));
    }

    /// A dialled link ended before its peer's hello.
    pub fn closed(&mut self, id: TargetId) {
        self.finish(id, None);
    }

    fn finish(&mut self, id: TargetId, found: Option<Found>) {
        if let Some(target) = self.targets.get_mut(&id) {
            target.back_off();
            if found.is_some_and(|found| target.note(found)) {
                self.redial_the_unreached();
            }
        }
    }

    /// Notes a validator that dialled in and listens at `address`, which then needs no dialling.
    /// That is only a claim, so it never displaces a process that is still linked. Returns the
    /// targets that it covers.
    pub fn claimed(
        &mut self,
        address: SocketAddr,
        (validator, instance): (ValidatorId, Instance),
        is_linked: impl Fn(Instance) -> bool,
    ) -> Vec<TargetId> {
        let (mut covered, mut has_healed) = (Vec::new(), false);
        for (&id, target) in self.targets.iter_mut().filter(|it| it.1.resolved.contains(&address)) {
            // Validators behind one public address can listen on the same inner port.
            let is_anothers =
                matches!(target.origin, Origin::Announced(other) if other != validator);
            if is_anothers || target.instance().is_some_and(&is_linked) {
                continue;
            }
            has_healed |= target.note(Found::Claimed(instance));
            if target.instance().is_some() {
                covered.push(id);
                if matches!(target.state, State::Connecting(_)) {
                    target.state = State::Waiting { ticks_left: 0 };
                }
            }
        }
        if has_healed {
            self.redial_the_unreached();
        }
        covered
    }
}

impl Target {
    /// The process that is taken to be there. A keeper has to answer.
    fn instance(&self) -> Option<Instance> {
        match self.found {
            Found::Claimed(_) if self.is_keeper => None,
            found => found.instance(),
        }
    }

    /// Whether a link from here would lead to a peer that has one already.
    fn is_covered(&self, linked: &Linked) -> bool {
        self.is_for_a_linked(linked)
            || self.found == Found::ThisNode
            || self.instance().is_some_and(|instance| linked.instances.contains(&instance))
    }

    /// Whether it is only known as the address of a validator that has a link.
    fn is_for_a_linked(&self, linked: &Linked) -> bool {
        matches!(self.origin, Origin::Announced(validator) if linked.validators.contains(&validator))
    }

    fn look_up(&mut self, id: TargetId, resolver: &mut Resolver, now: u64) {
        if !self.is_resolving {
            (self.is_resolving, self.looked_up_at) = (resolver.ask(id, &self.address), now);
        }
    }

    fn dial(&mut self, allows_loopback: bool) {
        let is_allowed = |address: &SocketAddr| {
            self.origin == Origin::Configured || may_be_announced(address.ip(), allows_loopback)
        };
        let mut addresses = VecDeque::from_iter(self.resolved.iter().copied().filter(is_allowed));
        // An address that connects and then gives no link must not win every time.
        match (self.failures as usize).checked_rem(addresses.len()) {
            Some(turn) => {
                addresses.rotate_left(turn);
                self.state = State::Connecting(Call::new(addresses));
            }
            None if self.resolved.is_empty() => self.fail(&"its name is not resolved"),
            None => self.fail(&"no other machine can have that address"),
        }
    }

    fn fail(&mut self, cause: &dyn std::fmt::Display) {
        const WORTH_A_WARNING: u32 = 10;
        if self.failures == WORTH_A_WARNING {
            tracing::warn!(address = %self.address, %cause, "cannot reach a peer; still trying");
        }
        self.is_out_of_reach = true;
        self.back_off();
    }

    /// Notes who is there, and says whether that is the very process that was out of reach.
    fn note(&mut self, found: Found) -> bool {
        let is_same = found.instance().is_some_and(|it| self.found.instance() == Some(it));
        // A process that has answered loses nothing by calling too.
        if !(is_same && matches!(found, Found::Claimed(_))) {
            self.found = found;
        }
        std::mem::take(&mut self.is_out_of_reach) && is_same
    }

    fn back_off(&mut self) {
        let most = 2u32.saturating_pow(self.failures).min(MAX_REDIAL_TICKS);
        self.state = State::Waiting { ticks_left: rand::random_range(most / 2..most) };
        self.failures = self.failures.saturating_add(1);
    }
}

/// A peer must not be able to point this node at the services of its own machine or link.
fn may_be_announced(ip: IpAddr, allows_loopback: bool) -> bool {
    let ip = ip.to_canonical();
    let is_link_local = match ip {
        IpAddr::V4(ip) => ip.is_link_local() || ip.is_broadcast(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    !(is_link_local || ip.is_unspecified() || ip.is_multicast())
        && (allows_loopback || !ip.is_loopback())
}
