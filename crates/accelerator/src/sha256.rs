//! SHA-256 of many messages, side by side (journal/cheaper-payments.md).

use commonware_cryptography::{Hasher as _, Sha256};
use commonware_parallel::Sequential;
use keyturn_crypto::Hash;

/// Appends the hash of each message.
type Library = fn(&[&[u8]], &mut Vec<Hash>);

pub fn hash_each(messages: &[&[u8]], hashes: &mut Vec<Hash>) {
    by_length(if has_avx512() { in_vectors } else { interleaved }, messages, hashes);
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

/// Four at a time in the processor's unit for SHA-256, which one message leaves half idle.
fn interleaved(messages: &[&[u8]], hashes: &mut Vec<Hash>) {
    /// The library compares each message's prefix. Its own empty one points at no memory, for which
    /// the C library's `memcmp` can take longer than a hash.
    static READABLE: [u8; 64] = [0; 64];
    let mut digests = vec![[0; 32]; messages.len()];
    tape_sha256::hash_many_prefixed(&READABLE[..0], messages, &mut digests);
    hashes.extend(digests.into_iter().map(Hash));
}

/// Both libraries hash side by side only neighbours of about one length. Accounts with and without a
/// sent record alternate in the state's tree, so mixed messages are first put in order of length.
#[inline]
fn by_length(library: Library, messages: &[&[u8]], hashes: &mut Vec<Hash>) {
    if messages.is_sorted_by_key(|message| message.len()) {
        return library(messages, hashes);
    }
    let mut places = Vec::from_iter(0..messages.len());
    places.sort_unstable_by_key(|&place| messages[place].len());
    let (mut sorted, first) = (Vec::with_capacity(messages.len()), hashes.len());
    library(&Vec::from_iter(places.iter().map(|&at| messages[at])), &mut sorted);
    hashes.resize(first + messages.len(), Hash::default());
    places.iter().zip(sorted).for_each(|(place, hash)| hashes[first + place] = hash);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_libraries_give_the_same_hashes_for_equal_and_mixed_lengths() {
        let bytes: Vec<u8> = (0..4000).map(|at| (at * 7) as u8).collect();
        let lengths = (0..200).chain(3300..3330);
        for (length, spread) in lengths.flat_map(|length| [(length, 1), (length, 3), (length, 70)])
        {
            let each = (0..length % 41).map(|at| &bytes[at..][..length + at * 5 % spread]);
            let messages = Vec::from_iter(each);
            for library in [in_vectors, interleaved] {
                let mut hashes = vec![Hash::default()];
                by_length(library, &messages, &mut hashes);
                assert_eq!(hashes[1..], Vec::from_iter(messages.iter().map(|it| Hash::raw(it))));
            }
        }
    }
}
