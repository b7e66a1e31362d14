//! Which links stay, and which of them carry each peer's messages.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;

use keyturn_chain::ValidatorId;
use keyturn_protocol::Peer;

use super::dialer::Linked;
use super::fault::Fault;
use super::limits::{Allowance, MAX_GUESTS_A_HOST, MAX_INSTANCES, THROTTLED_BYTES_A_SECOND};
use super::link::{Link, LinkId, Session};
use super::pairing::{Change, Handover};
use super::process::Instance;
use super::{Mesh, News};

/// The links that carry what is sent to each peer, and what follows from them.
#[derive(Default)]
pub struct Routes {
    /// One link for each of a peer's processes.
    pub of: BTreeMap<Peer, Vec<LinkId>>,
    pub linked: Linked,
    listed_validators: Vec<ValidatorId>,
    /// Whether a route has changed since the last [`Mesh::reroute`], which the next tick then runs.
    pub are_stale: bool,
}

/// The processes that can be written to, each with its number as a guest.
fn guest_numbers(links: &BTreeMap<LinkId, Box<Link>>) -> impl Iterator<Item = (Instance, u64)> {
    let sessions = links.values().filter_map(|link| link.session.as_ref());
    let open = sessions.filter(|session| !session.done_sent);
    open.filter_map(|session| Some((session.instance, session.greeting?.guest)))
}

pub fn guest_number(links: &BTreeMap<LinkId, Box<Link>>, of: Instance) -> Option<u64> {
    guest_numbers(links).find(|(instance, _)| *instance == of).map(|(_, number)| number)
}

impl Mesh {
    /// The links whose peers have said hello, in order of hello.
    fn greeted(&self) -> Vec<(LinkId, &Link, &Session, Peer)> {
        let links = self.links.iter();
        let mut greeted: Vec<_> = links
            .filter_map(|(id, link)| Some((*id, &**link, link.session.as_ref()?, link.peer()?)))
            .collect();
        greeted.sort_by_key(|(_, _, session, _)| session.greeting.map(|greeting| greeting.order));
        greeted
    }

    /// [`Self::reroute`], after a link of `peer` has said hello or closed.
    ///
    /// A validator's only link decides its route alone, and the rest can wait for the next tick. So
    /// hundreds that come or go together do not each cost a pass over all the others.
    pub(super) fn reroute_peer(&mut self, peer: Peer) {
        let mut its_links = self.links.iter_mut().filter(|(_, link)| link.peer() == Some(peer));
        match (peer, its_links.next(), its_links.next()) {
            (Peer::Validator(_), None, _) => {
                self.news.extend(self.routes.of.remove(&peer).map(|_| News::Unlinked(peer)));
            }
            (Peer::Validator(validator), Some((&id, link)), None)
                if !self.routes.of.contains_key(&peer)
                    && !self.rations.throttled.contains_key(&validator)
                    && link.session.as_ref().is_some_and(|session| !session.done_sent) =>
            {
                link.budget.allow(Allowance::known(&self.genesis, &self.credentials));
                link.is_routed = true;
                self.routes.of.insert(peer, vec![id]);
                self.tell_linked(peer, id);
            }
            _ => return self.reroute(),
        }
        self.routes.are_stale = true;
        self.publish_links();
    }

    /// The same, after the link `id` has proved to lead to another peer than `before`. A validator that
    /// was down at a change of keys meets all of its peers as guests first.
    pub(super) fn reroute_renamed(&mut self, id: LinkId, before: Peer, now: Peer) {
        let is_only_link = self.routes.of.get(&before).is_some_and(|ids| *ids == [id])
            && self.links.values().all(|link| link.peer() != Some(before));
        if !is_only_link || matches!(before, Peer::Validator(_)) {
            return self.reroute();
        }
        self.routes.of.remove(&before);
        self.news.push(News::Unlinked(before));
        self.reroute_peer(now);
    }

    /// Works everything out anew after any change of a link or an identity.
    pub(super) fn reroute(&mut self) {
        self.routes.are_stale = false;
        for id in self.outlived_pairs() {
            self.remove(id, Fault::Replaced);
        }
        let configured: HashSet<_> = self.dialer.instances().collect();
        for (id, fault) in self.surplus(&configured) {
            self.remove(id, fault);
        }
        let known = Allowance::known(&self.genesis, &self.credentials);
        for link in self.links.values_mut() {
            let (Some(peer), Some(session)) = (link.peer(), &link.session) else { continue };
            let is_known =
                matches!(peer, Peer::Validator(_)) || configured.contains(&session.instance);
            let mut allowance = if is_known { known } else { Allowance::GUEST };
            if session
                .identity
                .recent_validator()
                .is_some_and(|id| self.rations.throttled.contains_key(&id))
            {
                allowance.bytes_a_second = THROTTLED_BYTES_A_SECOND;
            }
            if let Some(validator) =
                link.pairing.validator().filter(|_| link.budget.allowance != allowance)
            {
                self.news.push(News::Votes(Handover(Change::Allow(validator, allowance))));
            }
            link.budget.allow(allowance);
        }

        let routes = self.choose_routes();
        let gone = self.routes.of.keys().filter(|peer| !routes.contains_key(peer));
        self.news.extend(gone.map(|peer| News::Unlinked(*peer)));
        let routed: HashSet<_> = routes.values().flatten().collect();
        self.links.iter_mut().for_each(|(id, link)| link.is_routed = routed.contains(id));
        let before = std::mem::replace(&mut self.routes.of, routes);
        // A process that comes or goes behind a known name is news too.
        let changed = self.routes.of.iter().filter(|(peer, ids)| before.get(peer) != Some(ids));
        let told = changed.map(|(peer, ids)| {
            let is_new = |id: &&LinkId| before.get(peer).is_none_or(|old| !old.contains(id));
            (*peer, *ids.iter().find(is_new).unwrap_or(&ids[0]))
        });
        Vec::from_iter(told).into_iter().for_each(|(peer, id)| self.tell_linked(peer, id));
        self.routes.linked = self.survey();
        let listed: HashSet<_> = self.dialer.configured_instances().collect();
        let sessions = self.links.values().filter(|link| link.is_routed).flat_map(|it| &it.session);
        let listed = sessions.filter(|it| listed.contains(&it.instance));
        let listed = BTreeSet::from_iter(listed.filter_map(|it| it.identity.validator()));
        let listed = Vec::from_iter(listed);
        if listed != self.routes.listed_validators {
            self.hand_over(|_| Change::Listed(listed.clone()));
            self.routes.listed_validators = listed;
        }
        self.publish_links();
    }

    /// Tells of `peer`, with the round trip of its link `id`.
    pub(super) fn tell_linked(&mut self, peer: Peer, id: LinkId) {
        let session = |id: &LinkId| self.links.get(id)?.session.as_ref();
        let routed = self.routes.of.get(&peer).into_iter().flatten().filter_map(session);
        if let (Some(measured), Some(dialect)) = (session(&id), routed.map(|it| it.dialect).min()) {
            let linked = News::Linked(peer, measured.pulse.round_trip(), dialect);
            if let Peer::Validator(id) = peer {
                self.hand_over(|mesh| Change::Route(id, mesh.routes.of[&peer].clone()));
            }
            self.news.push(linked);
        }
    }

    /// The linked validators that were found at the operator's `peers`. Any other may have chosen to call.
    pub fn listed_validators(&self) -> &[ValidatorId] {
        &self.routes.listed_validators
    }

    fn survey(&self) -> Linked {
        let validators: HashSet<_> =
            self.linked_validators().filter(|id| !self.has_only_stopped(*id)).collect();
        let lacks_a_validator = self.other_members().any(|id| !validators.contains(&id));
        Linked {
            instances: guest_numbers(&self.links).map(|(instance, _)| instance).collect(),
            validators,
            lacks_a_validator,
        }
    }

    fn linked_validators(&self) -> impl Iterator<Item = ValidatorId> {
        self.routes.of.keys().filter_map(|peer| match peer {
            Peer::Validator(id) => Some(*id),
            Peer::Guest(_) => None,
        })
    }

    pub(super) fn other_members(&self) -> impl Iterator<Item = ValidatorId> {
        self.credentials.validators().filter(|id| Some(*id) != self.credentials.validator)
    }

    /// For the API and the metrics.
    fn publish_links(&self) {
        let validators = self.linked_validators().count();
        self.counters.linked_validators.store(validators as u64, Relaxed);
        self.counters.linked_guests.store((self.routes.of.len() - validators) as u64, Relaxed);
        let mut contacts = self.board.contacts.lock();
        contacts.values_mut().for_each(|contact| contact.is_linked = false);
        self.linked_validators().for_each(|id| contacts.entry(id).or_default().is_linked = true);
    }

    /// For each process, its latest link that the peer has not left.
    fn choose_routes(&self) -> BTreeMap<Peer, Vec<LinkId>> {
        let mut candidates = self.greeted();
        candidates.retain(|(_, _, session, _)| !session.done_sent);
        candidates.sort_by_key(|(_, _, session, _)| !session.done_received);
        let chosen: BTreeMap<_, _> = candidates
            .into_iter()
            .map(|(id, _, session, peer)| ((peer, session.instance), id))
            .collect();
        let mut routes = BTreeMap::<_, Vec<_>>::new();
        for ((peer, _), id) in chosen {
            routes.entry(peer).or_default().push(id);
        }
        routes
    }

    /// The links beyond a limit. Of a validator's, the most silent go; of guests, the latest.
    fn surplus(&self, configured: &HashSet<Instance>) -> Vec<(LinkId, Fault)> {
        let mut surplus = Vec::new();
        let (mut by_validator, mut by_instance) = (HashMap::new(), HashMap::new());
        let (mut by_new_seat, mut by_host, mut guests) = (HashMap::new(), HashMap::new(), 0);
        for (id, link, session, _) in self.greeted() {
            if let Some(validator) = session.identity.recent_validator() {
                let is_current = session.identity.validator().is_some();
                let rank = (session.pulse.quiet_ticks(), Reverse(id));
                by_validator.entry((validator, is_current)).or_insert_with(Vec::new).push(rank);
            } else if configured.contains(&session.instance) {
                let rank = (0, Reverse(id));
                by_instance.entry(session.instance).or_insert_with(Vec::new).push(rank);
            } else if let Some(validator) = session.identity.new_seat(&self.credentials) {
                let rank = (session.pulse.quiet_ticks(), Reverse(id));
                by_new_seat.entry(validator).or_insert_with(Vec::new).push(rank);
            } else {
                let of_host = by_host.entry(link.remote.ip()).or_insert(0);
                if guests < self.descriptors.guests && *of_host < MAX_GUESTS_A_HOST {
                    (guests, *of_host) = (guests + 1, *of_host + 1);
                } else {
                    surplus.push((id, Fault::Full("guest")));
                }
            }
        }
        let by_seat = by_validator.into_values().chain(by_new_seat.into_values());
        for mut ranks in by_seat.chain(by_instance.into_values()) {
            ranks.sort();
            // Each process may have two links for a moment: one dialled from each end.
            let beyond = ranks.into_iter().skip(2 * MAX_INSTANCES);
            surplus.extend(beyond.map(|(_, Reverse(id))| (id, Fault::Replaced)));
        }
        surplus
    }
}
