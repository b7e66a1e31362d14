//! Rival designs, chosen by the variable `KEYTURN_TRIAL`, to be measured against the default.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{ValidatorId, decode, encode};
use keyturn_crypto::Hash;
use keyturn_ledger::Batch;

use super::Context;
use super::effects::{EVERYONE, to};
use crate::Consensus;

pub fn is(name: &str) -> bool {
    static TRIAL: LazyLock<String> = LazyLock::new(|| std::env::var("KEYTURN_TRIAL").unwrap_or_default());
    TRIAL.split(',').any(|each| each == name)
}

/// One piece of an erasure-coded batch. Any `needed` of the `total` give the batch.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    lane: ValidatorId,
    batch: Hash,
    len: u32,
    needed: u32,
    total: u32,
    index: u32,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Shards(BTreeMap<Hash, Vec<Shard>>);

/// Sends the leader the whole batch, and every peer one shard to pass on to the others.
pub fn disperse(batch: &Arc<Batch>, leader: ValidatorId, cx: &mut Context) {
    let peers: Vec<_> = cx.peers.validators().map(|(id, _)| id).collect();
    let (mut bytes, needed) = (encode(batch), peers.len() * 6 / 10);
    let (len, size) = (bytes.len() as u32, bytes.len().div_ceil(needed).next_multiple_of(2));
    bytes.resize(size * needed, 0);
    let recovery = reed_solomon_simd::encode(needed, peers.len() - needed, bytes.chunks(size));
    let pieces = bytes.chunks(size).map(<[u8]>::to_vec).chain(recovery.expect("sizes fit"));
    cx.fx.send(to(leader), Consensus::Batch(batch.clone()));
    let (lane, needed, total) = (batch.lane(), needed as u32, peers.len() as u32);
    for ((index, bytes), peer) in (0..).zip(pieces).zip(peers) {
        let shard = Shard { lane, batch: batch.hash(), len, needed, total, index, bytes };
        cx.fx.send(to(peer), Consensus::Shard(shard));
    }
}

impl Shards {
    pub fn receive(&mut self, from: ValidatorId, shard: Shard, cx: &mut Context) -> Option<Batch> {
        if from == shard.lane {
            cx.fx.send(EVERYONE, Consensus::Shard(shard.clone()));
        }
        if cx.shelf.get(&shard.batch).is_some() {
            return None;
        }
        let (hash, len) = (shard.batch, shard.len as usize);
        let (needed, total) = (shard.needed as usize, shard.total as usize);
        let held = self.0.entry(hash).or_default();
        held.push(shard);
        if held.len() < needed {
            return None;
        }
        let held = self.0.remove(&hash)?.into_iter().map(|shard| (shard.index as usize, shard.bytes));
        let (mut data, recovery): (BTreeMap<_, _>, BTreeMap<_, _>) = held.partition(|(at, _)| *at < needed);
        let recovery = recovery.into_iter().map(|(at, bytes)| (at - needed, bytes));
        let known = data.iter().map(|(at, bytes)| (*at, bytes));
        let restored = reed_solomon_simd::decode(needed, total - needed, known, recovery).ok()?;
        data.extend(restored);
        decode(&data.into_values().flatten().take(len).collect::<Vec<_>>()).ok()
    }
}
