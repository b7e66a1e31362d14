//! Committees: who signs a height, and with what.

use std::collections::HashSet;
use std::io;
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash, Keys, ProtocolVersion, Suite};

use crate::{Height, Rejection, ValidatorId, Weight};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    pub id: ValidatorId,
    pub operator: String,
    pub weight: Weight,
    /// Its keys of the committee's suite. Without all of them it casts no vote, but still weighs.
    pub keys: Keys,
}

impl Member {
    pub const MAX_OPERATOR_BYTES: usize = 64;

    /// Whether `name` may name an operator or a network.
    pub fn is_name(name: &str) -> bool {
        (1..=Self::MAX_OPERATOR_BYTES).contains(&name.len())
            && !name.chars().any(|letter| letter.is_ascii_control())
    }
}

/// The fields of a committee.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    /// 0 at genesis, and one more at each change.
    pub number: u32,
    pub first_height: Height,
    pub version: ProtocolVersion,
    pub suite: Suite,
    /// In rising order of id.
    pub members: Vec<Member>,
}

/// A [`Roster`] with its hash and total weight worked out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Committee {
    roster: Roster,
    hash: Hash,
    total: Weight,
}

impl Committee {
    pub const MAX_MEMBERS: usize = 1024;

    pub fn new(roster: Roster) -> Self {
        let hash = Hash::of(Domain::new("keyturn/1/committee"), &roster);
        let total = roster.members.iter().map(|member| member.weight).sum();
        Self { roster, hash, total }
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn total_weight(&self) -> Weight {
        self.total
    }

    pub fn member(&self, id: ValidatorId) -> Option<&Member> {
        let index = self.members.binary_search_by_key(&id, |member| member.id).ok()?;
        Some(&self.members[index])
    }

    pub fn is_keyed(&self, member: &Member) -> bool {
        member.keys.suite() == Some(self.suite)
    }

    /// The members that hold every key of the suite.
    pub fn keyed(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| self.is_keyed(member))
    }

    /// The member `id`, if it may sign.
    pub fn signer(&self, id: ValidatorId) -> Result<&Member, Rejection> {
        let member = self.member(id).ok_or(Rejection::UnknownSigner(id))?;
        if self.is_keyed(member) { Ok(member) } else { Err(Rejection::UnkeyedSigner(id)) }
    }

    /// The weight of distinct `ids`. Those outside the committee weigh nothing.
    pub fn weight_of(&self, ids: impl IntoIterator<Item = ValidatorId>) -> Weight {
        ids.into_iter().filter_map(|id| self.member(id)).map(|member| member.weight).sum()
    }

    pub fn is_quorum(&self, weight: Weight) -> bool {
        weight.is_quorum_of(self.total)
    }

    pub(crate) fn require_quorum(&self, weight: Weight) -> Result<(), Rejection> {
        let short = Rejection::NoQuorum { weight, total: self.total };
        if self.is_quorum(weight) { Ok(()) } else { Err(short) }
    }

    /// A copy in which unchanged keys take no memory beside `old`'s. A schedule keeps every
    /// committee, and most differ from the last in one key.
    pub(crate) fn sharing_keys_with(&self, old: &Self) -> Self {
        let mut copy = self.clone();
        for member in &mut copy.roster.members {
            if let Some(same) = old.member(member.id).filter(|old| old.keys == member.keys) {
                member.keys = same.keys.clone();
            }
        }
        copy
    }

    /// The rules that every committee meets, whatever came before it.
    pub fn check(&self) -> Result<(), Rejection> {
        let require = |holds: bool, rule| holds.then_some(()).ok_or(Rejection::Committee(rule));
        if !(ProtocolVersion::FIRST..=ProtocolVersion::newest()).contains(&self.version) {
            return Err(Rejection::UnknownVersion(self.version));
        }
        require(self.suite.usable_in(self.version), "its suite is outside its protocol version")?;
        require(self.members.len() <= Self::MAX_MEMBERS, "it has more than 1,024 members")?;
        require(self.members.is_sorted_by(|a, b| a.id < b.id), "its members are out of order")?;
        let mut seen = HashSet::new();
        for member in &self.members {
            require(member.weight.is_allowed(), "a weight is outside 1 to 2^40")?;
            require(Member::is_name(&member.operator), "an operator's name is not 1 to 64 bytes")?;
            member.keys.check(self.version).map_err(|error| Rejection::Key(member.id, error))?;
            for key in member.keys.iter() {
                require(self.suite.contains(key.scheme), "a key is outside its suite")?;
                require(seen.insert(key), "two members have the same key")?;
            }
        }
        self.require_quorum(self.keyed().map(|member| member.weight).sum())
    }

    /// The rules for a committee that replaces `old`, beyond [`Self::check`].
    pub(crate) fn check_succeeds(&self, old: &Self) -> Result<(), Rejection> {
        if old.number.checked_add(1) != Some(self.number) {
            return Err(Rejection::Handover("the committee's number is not the next one"));
        }
        if self.version < old.version {
            return Err(Rejection::Handover("the protocol version falls"));
        }
        self.check()?;
        if self.suite == old.suite { Ok(()) } else { check_ratchet(old.suite, self.suite) }
    }
}

/// The ratchet: a step adds one scheme or drops one, and post-quantum strength never falls.
pub fn check_ratchet(from: Suite, to: Suite) -> Result<(), Rejection> {
    let outside = |a: Suite, b: Suite| a.schemes().iter().filter(|&&s| !b.contains(s)).count();
    if to.strength() < from.strength() {
        return Err(Rejection::RatchetStrength(from, to));
    }
    if outside(from, to) + outside(to, from) != 1 {
        return Err(Rejection::RatchetStep(from, to));
    }
    Ok(())
}

impl Deref for Committee {
    type Target = Roster;

    fn deref(&self) -> &Roster {
        &self.roster
    }
}

impl BorshSerialize for Committee {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.roster.serialize(writer)
    }
}

impl BorshDeserialize for Committee {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Roster::deserialize_reader(reader).map(Self::new)
    }
}
