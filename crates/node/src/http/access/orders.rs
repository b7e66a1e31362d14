//! Whose orders a closed network judges at all.
//!
//! The ledger judges a reference, an account's state and the height before any signature. So a forged order
//! would be a question to it, which the frames and the time of the answer would give away. An order gets
//! to admission only with its sender's token, or once its sender's present keys are seen to have signed it.

use std::time::Duration;

use keyturn_api::ApiError;
use keyturn_chain::{Height, Transfer};
use keyturn_ledger::{Admissibility, cost};
use keyturn_mempool::admission::Reply;
use keyturn_serve::Connection;

use super::results::{plain, untold};
use super::{Caller, Cover, Need};
use crate::admission::Client;
use crate::http::App;
use crate::reader::{Effort, Reader};

/// A refusal takes this long, and so many times what its signatures would cost if they were checked.
const LEAST_COVER: (Duration, u32) = (Duration::from_millis(5), 4);

impl App {
    /// Gives admission those of `transfers` that the caller has a right to, and `reply` one result for each
    /// of their payments. All others get one error, in one reply.
    pub async fn hand_in(
        &self,
        (caller, connection): (Caller, &Connection),
        mut transfers: Vec<(u32, Transfer)>,
        reply: impl Fn(Reply) + Send + 'static,
    ) -> Result<(), ApiError> {
        if self.doorkeeper.is_closed() {
            let (sight, _) = self.doorkeeper.sight(caller.tokens())?;
            let is_anothers =
                |it: &&(u32, Transfer)| !sight.meets(Need::Account(it.1.order.sender));
            let doubted = Vec::from_iter(transfers.iter().filter(is_anothers).cloned());
            let (unsigned, error) = self.without_a_right(connection, doubted).await?;
            transfers.retain(|it| unsigned.binary_search_by_key(&it.0, |it| it.0).is_err());
            let indexes =
                unsigned.iter().flat_map(|(at, it)| (*at..).take(it.order.member_count()));
            if let Some(error) = error {
                reply(Reply::Failed(indexes.map(|index| (index, error.clone())).collect()));
            }
        }
        let reply = caller.screening(&transfers, reply);
        self.admission.submit(Client::at(connection.address), transfers, reply);
        Ok(())
    }

    /// Those of `transfers` that their senders have not signed, and their error if there are any.
    async fn without_a_right(
        &self,
        connection: &Connection,
        transfers: Vec<(u32, Transfer)>,
    ) -> Result<(Vec<(u32, Transfer)>, Option<ApiError>), ApiError> {
        if transfers.is_empty() {
            return Ok((transfers, None));
        }
        let (reader, cores) =
            (self.verifier.taking(connection.state()), self.handle.config.workers);
        let (height, mut unsigned) = find_unsigned(&reader, transfers, cores.get()).await?;
        if unsigned.is_empty() {
            return Ok((unsigned, None));
        }
        // The keys may have come in a block that this node has yet to see.
        let present = self.await_present().await;
        if present.as_ref().is_ok_and(|present| *present > height) {
            (_, unsigned) = find_unsigned(&reader, unsigned, cores.get()).await?;
        }
        let error = present.map_or_else(|trouble| plain(trouble.code), |_| untold());
        let error = (!unsigned.is_empty()).then_some(error);
        Ok((unsigned, error))
    }
}

/// Those of `transfers` that lack the signatures of their senders' present keys, and the ledger's height.
/// Whether a signature is verified at all shows whether its account exists, and the suite of that.
async fn find_unsigned(
    reader: &Reader,
    transfers: Vec<(u32, Transfer)>,
    cores: usize,
) -> Result<(Height, Vec<(u32, Transfer)>), ApiError> {
    let work: Duration = transfers.iter().map(|(_, it)| cost::of_forgery(it)).sum();
    let (effort, ledger) = (Effort(transfers.len()), reader.clone());
    let verify = move || {
        let cover = Cover::of(LEAST_COVER.0 + LEAST_COVER.1 * work);
        let each = || transfers.iter().map(|(_, it)| it);
        let (height, admitting) =
            ledger.ledger(|at| (at.height, at.state.admit_by_keys(each())))?;
        let verdicts = admitting.on_cores(cores).verify(each());
        let judged = transfers.into_iter().zip(verdicts);
        let unsigned = judged.filter(|(_, verdict)| *verdict != Admissibility::Fit);
        Ok::<_, ApiError>((cover, height, Vec::from_iter(unsigned.map(|(it, _)| it))))
    };
    let (cover, height, unsigned) = reader.slowly(effort, |_| Ok(verify())).await??;
    if !unsigned.is_empty() {
        cover.end().await;
    }
    Ok((height, unsigned))
}
