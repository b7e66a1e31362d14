//! The check of joint policies, and of the signatures that holders give on a digest.

use std::collections::BTreeSet;

use keyturn_chain::{Height, Transfer, encode};
use keyturn_crypto::{Domain, Hash, Keys, Owner};

use super::certificate::after_signatures;
use super::{Judge, Verdict, require};

impl Judge {
    /// Judges a transfer of the block at `height`, before the books have that block.
    pub(super) fn check_holders(&self, height: Height, transfer: &Transfer) -> Verdict {
        let (order, reference) = (&transfer.order, transfer.order.reference);
        if let Some(policy @ Owner::Joint(_)) = order.action.keys() {
            require!(is_sound(policy), Money, "block {height} holds the policy of {reference}")?;
        }
        // A sole holder's signatures on the order itself are left to the replay.
        let is_direct = |keys: &Keys| signatures_len(keys) == transfer.signatures.0.len();
        let is_signed = self.books.signer_of(order).is_some_and(|keys| {
            keys.sole().is_some_and(is_direct) || self.is_by_holders(keys, transfer)
        });
        require!(
            is_signed,
            Money,
            "block {height} holds {reference}, which its holders did not sign"
        )
    }

    /// Whether the witness is exactly a threshold of valid parts, with rising numbers.
    fn is_by_holders(&self, keys: &Owner, Transfer { order, signatures }: &Transfer) -> bool {
        const KIND: &str = "keyturn/1/transfer";
        let digest = (
            KIND,
            Hash::of(Domain::new("keyturn/1/keys"), keys),
            Hash::of(Domain::new(KIND), order),
        );
        let start = (0, &signatures.0[..]);
        let rest = (0..keys.threshold()).try_fold(start, |(least, rest), _| {
            let (&number, rest) = rest.split_first().filter(|(number, _)| **number >= least)?;
            let holder = keys.holders().get(usize::from(number))?;
            let fields = encode(&(self.network(), holder.suite()?, digest));
            let message = [b"\x10keyturn/1/digest".as_slice(), &fields].concat();
            Some((number + 1, after_signatures(holder, holder.suite()?, &message, rest)?))
        });
        rest.is_some_and(|(_, rest)| rest.is_empty())
    }
}

/// Whether its holders are sorted, and share no key.
fn is_sound(policy: &Owner) -> bool {
    let (holders, mut seen) = (policy.holders(), BTreeSet::new());
    let firsts = holders.iter().map(|holder| holder.parts().next());
    (2..=8).contains(&holders.len())
        && (1..=holders.len()).contains(&policy.threshold())
        && firsts.is_sorted()
        && holders.iter().flat_map(Keys::parts).all(|key| seen.insert(key))
}

/// Whether nodes may store these keys, and any of their holders could replace them by their like.
pub fn is_small_enough(keys: &Owner) -> bool {
    let mut parts: Vec<_> = keys.holders().iter().map(|it| 1 + signatures_len(it)).collect();
    parts.sort_unstable_by(|a, b| b.cmp(a));
    let (stored, signed) = (encode(keys).len(), parts[..keys.threshold()].iter().sum::<usize>());
    stored <= 16_384 && 98 + stored + 2 * signed <= 196_608
}

fn signatures_len(keys: &Keys) -> usize {
    keys.iter().filter_map(|key| key.scheme.algorithm()).map(|it| it.signature_len()).sum()
}
