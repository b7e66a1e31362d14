//! What validators tell each other about themselves: their addresses and their condition.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use keyturn_chain::ValidatorId;
use keyturn_protocol::Peer;
use rand::seq::IteratorRandom;

use super::Mesh;
use super::dialer::Origin;
use super::directory::{Announcement, Directory, Source, Whereabouts};
use super::fault::Fault;
use super::frame::Signal;
use super::identity::Proof;
use super::identity::Prover;
use super::limits::{ASK_TICKS, MAX_INSTANCES, SIGNATURE_COST_BYTES, verifying_cost_bytes};
use super::link::LinkId;
use super::signing::Purpose;
use crate::{PeerAddress, Standbys};

/// Present on a validator that announces its address and dials those that others announce.
pub struct Discovery {
    /// The address to announce, if the settings give one.
    own_address: Option<PeerAddress>,
    /// Otherwise it is this end's of the first link to a validator or a listed guest. A loopback one
    /// lasts only until there is a link to another machine.
    guess: Option<IpAddr>,
    pub own: Option<Announcement>,
    ticks_to_ask: u32,
    /// Those that the node before this one had seen.
    standbys: Standbys,
}

impl Mesh {
    /// Turns discovery on, with the addresses that an earlier run had learned.
    pub fn discover(
        &mut self,
        advertise: Option<PeerAddress>,
        learned: BTreeMap<ValidatorId, PeerAddress>,
    ) {
        let listening = Some(self.door.address).filter(|address| !address.ip().is_unspecified());
        let own_address = advertise.or(listening.map(PeerAddress::from));
        self.discovery = Some(Discovery {
            own_address,
            guess: None,
            own: None,
            ticks_to_ask: ASK_TICKS,
            standbys: Standbys::new(),
        });
        self.directory = Directory::new(learned);
        self.retarget();
    }

    /// Also dials a missing member's `standbys`. One that has taken over together with this node knows
    /// only this validator's former address, and has announced its own to nobody.
    pub fn look_for(&mut self, standbys: Standbys) {
        self.board.standbys.lock().clone_from(&standbys);
        if let Some(discovery) = &mut self.discovery {
            discovery.standbys = standbys;
        }
        self.retarget();
    }

    /// Anyone can pass for a standby, so the oldest links count first.
    fn note_standbys(&self) {
        let mut links = Vec::from_iter(self.links.iter().filter(|it| it.1.heard_keyless.is_some()));
        links.sort_by_key(|(id, _)| **id);
        let mut linked = Standbys::new();
        for (validator, address) in links.iter().filter_map(|(_, link)| link.standby()) {
            let addresses = linked.entry(validator).or_default();
            addresses.extend((addresses.len() < MAX_INSTANCES).then_some(address));
        }
        let mut standbys = self.board.standbys.lock();
        standbys.extend(linked);
        standbys.retain(|id, _| self.credentials.current_keys(*id).is_some());
    }

    /// Gives the dialer the configured addresses, and those that members have announced.
    pub(super) fn retarget(&mut self) {
        let is_other_member = |id: ValidatorId| {
            Some(id) != self.credentials.validator && self.credentials.current_keys(id).is_some()
        };
        let standbys = self.discovery.iter().flat_map(|it| &it.standbys);
        let standbys = standbys.flat_map(|(id, all)| all.iter().map(|address| (*id, address)));
        let announced = standbys.chain(self.directory.places());
        let announced = announced.filter(|(id, _)| self.discovers() && is_other_member(*id));
        let announced = announced.map(|(id, address)| (address.clone(), Origin::Announced(id)));
        let configured = self.configured.iter().map(|it| (it.clone(), Origin::Configured));
        self.dialer.set_addresses(announced.chain(configured).collect());
    }

    /// Only members form the full mesh, and new seats, which try their links before they accept.
    /// Anyone else would take a guest's slot at every validator.
    fn discovers(&self) -> bool {
        let member = self.credentials.validator.and_then(|id| self.credentials.newest().member(id));
        self.discovery.is_some()
            && (member.is_some() || self.credentials.new_seat_prover().is_some())
    }

    /// The work of one tick.
    pub(super) fn gossip(&mut self) {
        let configured = self.board.configured.lock().take();
        if let Some(configured) = configured {
            self.configured = configured;
            self.retarget();
            // A validator that is no longer listed keeps its link, but must not be believed as before.
            self.reroute();
        }
        let new_seats = self.board.new_seats.lock().take();
        if let Some(new_seats) = new_seats.filter(|it| *it != self.credentials.new_seats) {
            self.credentials.set_new_seats(new_seats);
            self.use_new_credentials();
        }
        self.use_learned();
        self.sign_address();
        if self.discovery.is_some() {
            self.note_standbys();
        }
        self.ask_for_addresses();
    }

    fn validator_links(&self) -> impl Iterator<Item = LinkId> {
        self.routes.of.range(..Peer::Guest(0)).flat_map(|(_, ids)| ids).copied()
    }

    fn listed_guest_links(&self) -> impl Iterator<Item = LinkId> {
        let guests = self.routes.of.range(Peer::Guest(0)..).flat_map(|(_, ids)| ids).copied();
        guests.filter(|id| self.links[id].is_listed_guest(&self.dialer))
    }

    /// Signs this node's address, at the start and again under new keys.
    fn sign_address(&mut self) {
        let guesses =
            |it: &Discovery| it.own_address.is_none() && it.guess.is_none_or(|ip| ip.is_loopback());
        let local = self.discovery.as_ref().filter(|it| guesses(it)).and_then(|_| {
            let links = self.validator_links().chain(self.listed_guest_links());
            links
                .filter_map(|id| self.links[&id].channel.local_ip())
                .min_by_key(IpAddr::is_loopback)
        });
        let (Some(discovery), Some(prover)) = (&mut self.discovery, &self.prover) else { return };
        discovery.guess = local.filter(|ip| !ip.is_loopback()).or(discovery.guess).or(local);
        let guessed =
            discovery.guess.map(|ip| SocketAddr::new(ip, self.door.address.port()).into());
        let address = discovery.own_address.clone().or(guessed);
        discovery.own.take_if(|own| {
            address.as_ref().is_some_and(|it| it.as_str() != own.whereabouts.address)
        });
        if let Some(address) = address
            && discovery.own.as_ref().is_none_or(|own| own.keys != prover.keys)
        {
            let time_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let (validator, address) = (prover.validator, address.to_string());
            let (whereabouts, request) =
                (Whereabouts { validator, time_ms, address }, (prover.clone(), Purpose::Address));
            self.sign_then(
                request,
                |by| by.announce(whereabouts),
                |mesh, announcement| {
                    if let Some(discovery) = &mut mesh.discovery {
                        discovery.own = announcement;
                    }
                },
            );
        }
    }

    fn ask_for_addresses(&mut self) {
        let Some(discovery) = &mut self.discovery else { return };
        discovery.ticks_to_ask = discovery.ticks_to_ask.checked_sub(1).unwrap_or(ASK_TICKS);
        if discovery.ticks_to_ask > 0 {
            return;
        }
        self.confirm_addresses();
        if !self.routes.linked.lacks_a_validator {
            return;
        }
        let missing = self.other_members().filter(|id| !self.routes.linked.validators.contains(id));
        let since = |id| if self.has_only_stopped(id) { 0 } else { self.directory.time_of(id) };
        let wanted = Vec::from_iter(missing.map(|id| (id, since(id))));
        self.ask_as_new_seat(&wanted);
        let ask = Signal::WantAddresses(wanted);
        let rng = &mut rand::rng();
        for id in [self.validator_links().choose(rng), self.listed_guest_links().choose(rng)]
            .into_iter()
            .flatten()
        {
            self.step(id, |mesh, id| mesh.link(id).map(|link| link.signal(&ask)));
        }
    }

    fn ask_as_new_seat(&mut self, wanted: &[(ValidatorId, u64)]) {
        if let Some(prover) = self.credentials.new_seat_prover()
            && let Some(id) = self.validator_links().choose(&mut rand::rng())
            && let Some(session) = &self.links[&id].session
        {
            let (end, wanted) = (session.own_end, wanted.to_vec());
            let ask =
                move |by: &Prover| Some(Signal::NewSeatWantsAddresses(by.prove(end)?, wanted));
            self.sign_then((prover, Purpose::Link(id)), ask, move |mesh, ask| {
                if let Some(ask) = ask {
                    mesh.step(id, |mesh, id| mesh.link(id).map(|link| link.signal(&ask)));
                }
            });
        }
    }

    pub(super) fn give_addresses_to_new_seat(
        &mut self,
        id: LinkId,
        proof: &Proof,
        wanted: Vec<(ValidatorId, u64)>,
    ) -> Result<(), Fault> {
        let link = self.link(id)?;
        link.budget.charge(verifying_cost_bytes(&proof.signatures));
        let far_end = link.session.as_ref().ok_or(Fault::OutOfTurn)?.own_end.opposite();
        if self.credentials.proves_new_seat(proof, far_end)? {
            self.give_addresses(id, wanted)?;
        }
        Ok(())
    }

    pub(super) fn take_address(
        &mut self,
        id: LinkId,
        from: Peer,
        announcement: Announcement,
    ) -> Result<(), Fault> {
        let link = self.link(id)?;
        link.budget.charge(verifying_cost_bytes(&announcement.signatures));
        let Whereabouts { validator, ref address, .. } = announcement.whereabouts;
        let is_loopback = address.parse().is_ok_and(|it: PeerAddress| it.is_loopback());
        if is_loopback && !link.remote.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        let source = match from == Peer::Validator(validator) {
            true => Source::Signer,
            false if self.has_only_stopped(validator) => Source::Search,
            false => Source::Relay,
        };
        let is_known =
            self.directory.places().any(|(id, it)| id == validator && it.as_str() == address);
        let keys = self.credentials.current_keys(validator);
        let taken = self.directory.take(announcement, source, keys, &self.credentials.network)?;
        self.has_learned |= taken.is_some() && !is_known;
        if source == Source::Signer && taken.is_some() {
            self.link(id)?.heard_address = taken;
        }
        Ok(())
    }

    /// Whether `validator` has links, but only to processes that have stopped signing.
    pub(super) fn has_only_stopped(&self, validator: ValidatorId) -> bool {
        let route = self.routes.of.get(&Peer::Validator(validator));
        route.is_some_and(|ids| {
            ids.iter().filter_map(|id| self.links.get(id)).all(|it| it.has_stopped())
        })
    }

    /// Keeps the addresses of the processes that vote.
    fn confirm_addresses(&mut self) {
        for (validator, address) in self.links.values().filter_map(|link| link.voters_address()) {
            self.has_learned |= self.directory.confirm(validator, address);
        }
    }

    /// Acts once a tick on all the addresses that came in during it.
    fn use_learned(&mut self) {
        if std::mem::take(&mut self.has_learned) {
            *self.board.learned.lock() = Some(self.directory.addresses().clone());
            self.retarget();
        }
    }

    pub(super) fn give_addresses(
        &mut self,
        id: LinkId,
        wanted: Vec<(ValidatorId, u64)>,
    ) -> Result<(), Fault> {
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        for (validator, time_ms) in BTreeMap::from_iter(wanted) {
            for newer in self.directory.newer_than(validator, time_ms) {
                link.budget.charge(SIGNATURE_COST_BYTES);
                link.signal(&Signal::Address(newer.clone()));
            }
        }
        Ok(())
    }
}
