//! The nodes that a client may use, and the choice among them.

use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryFutureExt};
use keyturn_api::ErrorCode;
use keyturn_chain::Distrust;
use rand::RngExt;
use tokio::time::{Instant, sleep};

use crate::member::{Member, State};
use crate::{Error, Node, Result};

/// How many usable nodes are drawn for one choice. More would crowd the nearest ones.
const CANDIDATES: usize = 3;
/// A read gives up once this many nodes have said that there is no such thing.
const MAX_DENIALS: usize = 4;

#[derive(Debug)]
pub(crate) struct Pool {
    pub members: Vec<Member>,
}

impl Pool {
    pub fn new(urls: &[String]) -> Result<Self> {
        let members = urls.iter().map(|url| Node::new(url).map(Member::new));
        let members = members.collect::<Result<Vec<_>>>()?;
        if members.is_empty() { Err(Error::NoNodes) } else { Ok(Self { members }) }
    }

    pub fn count(&self, state: State) -> usize {
        self.members.iter().filter(|member| member.state() == state).count()
    }

    /// Looks after the node at `index`, for ever.
    pub async fn monitor(&self, index: usize) {
        self.members[index].monitor(|| 3 * self.count(State::Up) < self.members.len()).await;
    }

    /// A node for a transfer: the cheapest of a few random ones, and `avoid` only as the last one.
    pub fn choose(&self, avoid: Option<usize>) -> Option<usize> {
        let (now, mut random, count) = (Instant::now(), rand::rng(), self.members.len());
        let start = random.random_range(0..count);
        let draws = std::iter::repeat_with(|| random.random_range(0..count)).take(3 * CANDIDATES);
        let others = draws.chain((start..count).chain(0..start)).filter(|&i| Some(i) != avoid);
        let priced = |index: usize| Some((self.members[index].cost(now)?, index));
        let cheapest = others.filter_map(priced).take(CANDIDATES).min();
        cheapest.or_else(|| priced(avoid?)).map(|(_, index)| index)
    }

    /// Every node: those that are up first, and near ones before far ones. Nodes that are about
    /// as near come in random order, so that clients do not all pick the same.
    pub fn by_nearness(&self) -> Vec<usize> {
        let mut random = rand::rng();
        let mut order: Vec<_> = (0..self.members.len()).collect();
        order.sort_by_cached_key(|&index| {
            let member = &self.members[index];
            let delay = member.delay() + Duration::from_millis(2);
            (member.state() != State::Up, delay.mul_f64(random.random_range(1.0..2.0)))
        });
        order
    }

    /// Takes a node that missed a deadline out of use, and says whether it did. When half of the
    /// nodes are late, the cause is not theirs, and resending would only add to it.
    pub fn suspect(&self, member: &Member) -> bool {
        let plausible = self.count(State::Suspected) + 1 < self.count(State::Up);
        if plausible && member.state() == State::Up {
            member.fall(State::Suspected);
        }
        plausible
    }

    /// Asks nodes in turn until `read` succeeds. A slow node is not given up on; the next one is
    /// asked beside it. So a dead, slow or lying node costs only time.
    pub async fn ask<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Node) -> F,
    ) -> Result<T> {
        let mut untried = self.by_nearness().into_iter().map(|index| &self.members[index]);
        let mut asked = FuturesUnordered::new();
        let (mut failure, mut denials) = (Error::NoNodes, 0);
        loop {
            let next = untried.next().filter(|_| denials < MAX_DENIALS);
            asked.extend(next.map(|member| {
                let sent = Instant::now();
                read(member.node()).inspect_ok(move |_| member.note_read(sent))
            }));
            let patience = next.map_or(Duration::ZERO, Member::patience) * asked.len() as u32;
            tokio::select! {
                answer = asked.next() => match answer {
                    None => return Err(failure),
                    Some(Ok(value)) => return Ok(value),
                    Some(Err(fork @ Error::Distrust(Distrust::Conflict { .. }))) => return Err(fork),
                    Some(Err(error)) => {
                        denials += usize::from(error.api_code() == Some(ErrorCode::NotFound));
                        failure = std::cmp::max_by_key(error, failure, Error::gravity);
                    }
                },
                () = sleep(patience), if next.is_some() => {}
            }
        }
    }
}
