//! The judge's own count of weights, which shares no code with the product's.

use keyturn_chain::{Committee, Member};

pub fn weight_where(committee: &Committee, counts: impl Fn(&Member) -> bool) -> u64 {
    committee.members.iter().filter(|member| counts(member)).map(|member| member.weight.0).sum()
}

pub fn total_weight(committee: &Committee) -> u64 {
    weight_where(committee, |_| true)
}

pub fn is_quorum(weight: u64, committee: &Committee) -> bool {
    weight > 2 * total_weight(committee) / 3
}

pub fn is_under_a_third(weight: u64, committee: &Committee) -> bool {
    weight < total_weight(committee).div_ceil(3)
}
