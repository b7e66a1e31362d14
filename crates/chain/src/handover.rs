//! Changes of committee, whole and as differences.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Committee, Header, Roster, ValidatorId};

/// A change of committee: the old committee's last header and seal, and the committee they name.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    pub header: Header,
    pub seal: Certificate,
    pub committee: Committee,
}

/// A [`Handover`] without the members that stay as they were. With lattice keys, that halves it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandoverDiff {
    pub header: Header,
    pub seal: Certificate,
    /// The new committee, with only the members that are new or differ.
    pub changed: Committee,
    pub removed: Vec<ValidatorId>,
}

impl Handover {
    /// Its difference from `old`, the committee before it.
    pub fn diff(&self, old: &Committee) -> HandoverDiff {
        let Self { header, seal, committee } = self;
        let mut changed = Roster::clone(committee);
        changed.members.retain(|member| old.member(member.id) != Some(member));
        let ids = old.members.iter().map(|member| member.id);
        let removed = ids.filter(|&id| committee.member(id).is_none()).collect();
        let changed = committee.with_roster(changed);
        HandoverDiff { header: header.clone(), seal: seal.clone(), changed, removed }
    }
}

impl HandoverDiff {
    /// The whole handover from `old`. This verifies nothing: a wrong difference gives a committee
    /// that the header does not name, which [`Schedule::hand_over`](crate::Schedule::hand_over)
    /// refuses.
    pub fn apply(self, old: &Committee) -> Handover {
        let Self { header, seal, changed, removed } = self;
        let mut roster = Roster::clone(&changed);
        // Both lists come from a stranger, and may be long.
        let replaced = changed.members.iter().map(|member| member.id);
        let gone: BTreeSet<_> = removed.into_iter().chain(replaced).collect();
        roster.members.extend(old.members.iter().filter(|old| !gone.contains(&old.id)).cloned());
        roster.members.sort_by_key(|member| member.id);
        Handover { header, seal, committee: changed.with_roster(roster) }
    }
}
