//! A running node as a copy from which an archive is filled.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_api::paths;
use keyturn_archive::{Kind, Supply, checked};
use keyturn_chain::{Body, Certificate, Checkpoint, Height, encode};

use crate::{NodeSource, Stream};

impl NodeSource {
    /// What it has of the epoch that ends at this height, or of the snapshot there. The node must
    /// have reached that height, or it is asked until the timeout.
    pub fn supply(&self, kind: Kind, Checkpoint { height, .. }: Checkpoint) -> Supply<'static> {
        let node = self.clone();
        match kind {
            Kind::Bodies | Kind::Unsigned => by_height::<Body>(node, paths::BODIES, height),
            Kind::Certificates => {
                by_height::<Certificate>(node, paths::CERTIFICATES, height.back(1))
            }
            Kind::Snapshots if height == Height::GENESIS => {
                let mut parts = None;
                checked(move |key| {
                    let parts = parts.get_or_insert_with(|| (0..).zip(node.genesis_accounts()));
                    let found = parts.find(|(at, part)| *at == key || part.is_err());
                    found.map(|(_, part)| Ok(encode(&part.map_err(io::Error::other)?))).transpose()
                })
            }
            _ => checked(|_| Ok(None)),
        }
    }
}

/// It passes over the heights that the node lacks, unless that seems to have pruned them all.
fn by_height<T: BorshSerialize + BorshDeserialize + Send + 'static>(
    node: NodeSource,
    path: &'static str,
    last: Height,
) -> Supply<'static> {
    let fetch = move |from, to| node.stream::<T>(path, from..=to);
    let (mut open, mut holds_any) = (None::<(Height, Stream<'static, T>)>, None);
    checked(move |key| {
        let height = Height(key);
        if holds_any == Some(false) || height > last {
            return Ok(None);
        }
        let going_on = open.take().filter(|(next, _)| *next == height);
        let mut stream = going_on.map_or_else(|| fetch(height, last), |(_, stream)| stream);
        let value = stream.next().transpose().map_err(io::Error::other)?;
        let holds = |at| fetch(at, at).next().is_some();
        holds_any.get_or_insert_with(|| {
            value.is_some() || holds(last) || holds(height.next().min(last))
        });
        open = value.is_some().then_some((height.next(), stream));
        Ok(value.as_ref().map(encode))
    })
}
