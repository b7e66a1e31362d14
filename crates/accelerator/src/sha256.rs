//! SHA-256 of many messages, side by side (journal/cheaper-payments.md).

use commonware_cryptography::{Hasher as _, Sha256};
use commonware_parallel::Sequential;
use keyturn_crypto::Hash;

/// Appends the hash of each message.
pub fn hash_each(messages: &[&[u8]], hashes: &mut Vec<Hash>) {
    if has_avx512() {
        by_length(messages, hashes);
    } else {
        hashes.extend(messages.iter().map(|message| Hash::raw(message)));
    }
}

fn has_avx512() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vl");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Sixteen at a time. Without AVX-512 it would take one after the other.
fn in_vectors(messages: &[&[u8]], hashes: &mut Vec<Hash>) {
    hashes.extend(Sha256::hash_many(messages, &Sequential).into_iter().map(|it| Hash(it.0)));
}

/// The library hashes side by side only neighbours of about one length. Accounts with and without a
/// sent record alternate in the state's tree, so mixed messages are first put in order of length.
fn by_length(messages: &[&[u8]], hashes: &mut Vec<Hash>) {
    if messages.is_sorted_by_key(|message| message.len()) {
        return in_vectors(messages, hashes);
    }
    let mut places = Vec::from_iter(0..messages.len());
    places.sort_unstable_by_key(|&place| messages[place].len());
    let (mut sorted, first) = (Vec::with_capacity(messages.len()), hashes.len());
    in_vectors(&Vec::from_iter(places.iter().map(|&at| messages[at])), &mut sorted);
    hashes.resize(first + messages.len(), Hash::default());
    places.iter().zip(sorted).for_each(|(place, hash)| hashes[first + place] = hash);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ways_give_the_same_hashes_for_equal_and_mixed_lengths() {
        let bytes: Vec<u8> = (0..4000).map(|at| (at * 7) as u8).collect();
        let lengths = (0..200).chain(3300..3330);
        for (length, spread) in lengths.flat_map(|length| [(length, 1), (length, 3), (length, 70)])
        {
            let each = (0..length % 41).map(|at| &bytes[at..][..length + at * 5 % spread]);
            let messages = Vec::from_iter(each);
            for way in [hash_each, by_length] {
                let mut hashes = vec![Hash::default()];
                way(&messages, &mut hashes);
                assert_eq!(hashes[1..], Vec::from_iter(messages.iter().map(|it| Hash::raw(it))));
            }
        }
    }
}
