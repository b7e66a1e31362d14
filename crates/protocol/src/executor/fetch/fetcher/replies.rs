//! Passes each answer to the part that asked.

use keyturn_chain::{Height, Rejection};
use keyturn_storage::Proofs;

use super::{Fetcher, is_ahead, unless_mendable};
use crate::Peer;
use crate::executor::fetch::headers::Headers;
use crate::executor::fetch::peers::{Flight, Worth};
use crate::executor::fetch::{fork, keepers, mend};
use crate::executor::{AppliedState, Chain, Failure, Stop};
use crate::sync::{Ask, Copies, PackedPiece, Reply, Response};

impl Fetcher {
    pub fn on_response(
        &mut self,
        chain: &mut Chain,
        applied_state: &mut AppliedState,
        peer: Peer,
        response: Response,
    ) -> Result<(), Stop> {
        let Response { id, holdings, reply } = response;
        let Some(flight) = self.peers.land(peer, id, holdings) else { return Ok(()) };
        if flight.is_probe {
            return fork::on_probe(chain, reply);
        }
        let worth = self.on_reply(chain, applied_state, &flight, reply);
        let lie = Failure::lie(worth.map(|worth| self.peers.judge(&flight, worth)));
        if let Some(lie) = unless_mendable(chain, lie)? {
            self.bodies.disown(&mut self.peers, peer, lie);
            if matches!(flight.ask, Ask::Next { .. }) {
                fork::probe(chain, &mut self.peers, peer);
            }
        }
        self.drop_skipped_state(chain, applied_state);
        Ok(())
    }

    /// A state from before a skip cannot be brought up to the tip.
    fn drop_skipped_state(&mut self, chain: &Chain, applied_state: &mut AppliedState) {
        if applied_state.base().is_some_and(|height| !chain.can_hold_state(height)) {
            applied_state.unload();
            self.backfill.reset();
            self.load_tried_from = None;
        }
    }

    fn on_reply(
        &mut self,
        chain: &mut Chain,
        applied_state: &AppliedState,
        flight: &Flight,
        reply: Reply,
    ) -> Result<Worth, Failure> {
        let (peer, now) = (flight.peer, self.peers.now());
        let is_mending = mend::request(chain) == Some(flight.ask);
        match (flight.ask, reply) {
            (Ask::Holdings, _) | (Ask::Certificate { .. }, Reply::Nothing) => Ok(Worth::Stale),
            (_, Reply::Nothing) => Ok(Worth::Empty),
            (Ask::Next { after, bodies, .. }, Reply::Next { stretches, pieces }) => {
                let worth = Headers::on_stretches(chain, after, stretches)?;
                self.on_pieces(
                    (chain, applied_state),
                    peer,
                    (after.next(), bodies, 0, Copies::Signed),
                    pieces,
                )?;
                Ok(worth)
            }
            (Ask::Handovers { .. }, Reply::Handovers { handovers, .. }) if is_mending => {
                mend::on_handover(chain, handovers.into_iter().next())
            }
            (Ask::Handovers { first }, Reply::Handovers { handovers, tip }) => {
                match chain.storage.gap().filter(|gap| first <= gap.committee.number) {
                    Some(gap) => Ok(self.past.on_handovers(&gap, peer, first, handovers)),
                    None => {
                        let (parts, tip) = ((chain, &mut self.peers), tip.map(|tip| *tip));
                        self.trail.on_handovers(parts, (peer, first), handovers, tip)
                    }
                }
            }
            (Ask::Runs { .. }, Reply::Runs(runs)) if is_mending => {
                mend::on_run(chain, runs.first())
            }
            (Ask::Runs { first, count }, Reply::Runs(runs)) => {
                let asked = first..first + u64::from(count);
                match chain.storage.gap().filter(|gap| first < gap.epochs.end) {
                    Some(gap) => Ok(self.past.on_runs((chain, &gap), peer, asked, runs)?),
                    None => self.headers.on_runs((chain, &self.trail), peer, asked, runs),
                }
            }
            (Ask::NextCommittee { .. }, Reply::NextCommittee(named)) => {
                self.trail.on_checkpoint(chain, *named)
            }
            (Ask::EpochStart { .. }, Reply::EpochStart(proof)) => {
                self.trail.on_epoch_start(chain, *proof)
            }
            (
                Ask::Bodies { first, count, offset, .. }
                | Ask::AnyBodies { first, count, offset, .. }
                | Ask::LeanBodies { first, count, offset, .. },
                Reply::Bodies(pieces),
            ) => self.on_pieces(
                (chain, applied_state),
                peer,
                (first, count, offset, flight.ask.copies()),
                pieces,
            ),
            (
                Ask::Bodies { first, count, offset, .. }
                | Ask::AnyBodies { first, count, offset, .. }
                | Ask::LeanBodies { first, count, offset, .. },
                Reply::PackedBodies(pieces),
            ) => self.on_pieces(
                (chain, applied_state),
                peer,
                (first, count, offset, flight.ask.copies()),
                pieces,
            ),
            (Ask::Stock, Reply::Stock { held, kept_for_good }) => {
                keepers::ask(chain, &mut self.peers, peer, &kept_for_good);
                self.peers.note_stock(peer, held);
                Ok(Worth::Stale)
            }
            (Ask::Promise { first, count }, Reply::Promise(kept)) => {
                let parts = (&*chain, &mut self.peers);
                keepers::on_promise(parts, (peer, flight.sent_at), (first, count), kept);
                Ok(Worth::Stale)
            }
            (Ask::Part { height: Height::GENESIS, index }, Reply::Part(part))
                if applied_state.height().is_some() =>
            {
                self.backfill.on_part((chain, applied_state), now, index, &part)
            }
            (Ask::Part { height, index }, Reply::Part(part)) => {
                self.snapshot.on_part((chain, applied_state), now, (height, index), &part)
            }
            (Ask::LogSegment { number, size }, Reply::LogSegment(segment)) => {
                self.log.on_segment((number, size), segment)
            }
            (Ask::Certificate { height }, Reply::Certificate(certificate)) => {
                if self.peers.word_of(peer).is_some_and(|word| word.awaits_seal(height)) {
                    keepers::on_seal((chain, &mut self.peers), (peer, height), &certificate)?;
                }
                self.bodies.lacking.on_certificate(chain, height, certificate)
            }
            _ => Err(Rejection::Malformed("it answers another question".to_owned()).into()),
        }
    }

    fn on_pieces(
        &mut self,
        (chain, applied_state): (&mut Chain, &AppliedState),
        peer: Peer,
        (first, count, offset, copies): (Height, u8, u32, Copies),
        pieces: Vec<impl Into<PackedPiece>>,
    ) -> Result<Worth, Failure> {
        if first < chain.storage.headers_from() {
            return Ok(Worth::Stale);
        }
        // A body's longest length is its own committee's.
        chain.cover(first)?;
        let is_wanted = |height| match copies {
            Copies::Signed | Copies::Lean => {
                is_ahead(chain, applied_state, height) || self.backfill.wants(height)
            }
            Copies::Any => self.backfill.takes_unsigned(height),
        };
        let (asked, offset) = ((first..first + count.into(), copies), offset as usize);
        let pieces = pieces.into_iter().map(Into::into).collect();
        Ok(self.bodies.on_pieces(chain.schedule(), peer, asked, offset, pieces, is_wanted)?)
    }
}
