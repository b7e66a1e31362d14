//! Committees: who signs a height, and with what.

use std::collections::HashSet;
use std::io;
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash, Keys, ProtocolVersion, PublicKey, Retired, Rule, Suite};

use crate::control::BlockSettings;
use crate::{
    Access, Epochs, Height, Lineage, Rejection, ValidatorId, Weight, check_ratchet,
    retires_the_last,
};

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

/// What a committee also fixes from protocol version 3 on.
///
/// The committee that activates version 3 on a running network has none, so that builds which lack
/// that version still derive it, and stop at its first height with a clear message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub blocks: BlockSettings,
    /// While a late-key window is open: the height from which a member that still lacks a key of
    /// the suite has none at all.
    pub late_keys_until: Option<Height>,
}

/// Stands in place of the version, to announce that [`Terms`] come before the real one.
const HAS_TERMS: ProtocolVersion = ProtocolVersion(0);

/// Stands in place of the number, to announce the form of protocol version 5.
const HAS_LINEAGE: u32 = u32::MAX;
/// Stands there if an [`Access`] that is not open follows that form.
const HAS_ACCESS: u32 = u32::MAX - 1;

/// What a committee has beside its roster. The protocol version of the committee before it decides.
#[derive(Debug, Clone, PartialEq, Eq)]
enum Form {
    Version1,
    Version3(Terms),
    Version5(Terms, Lineage, Access),
}

/// A [`Roster`] and any [`Terms`] and [`Lineage`], with their hash and the total weight worked out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Committee {
    roster: Roster,
    form: Form,
    hash: Hash,
    total: Weight,
}

impl Committee {
    pub const MAX_MEMBERS: usize = 1024;
    /// The late-key window, unless a proposal names another.
    pub const LATE_KEY_EPOCHS: u16 = 24;

    pub fn new(roster: Roster) -> Self {
        Self::with_terms(roster, None)
    }

    pub fn with_terms(roster: Roster, terms: Option<Terms>) -> Self {
        Self::of(roster, terms.map_or(Form::Version1, Form::Version3))
    }

    /// A committee in the form that follows one of protocol version `before`. That form may have no
    /// room for `terms` or `lineage`.
    pub fn after(before: ProtocolVersion, roster: Roster, terms: Terms, lineage: Lineage) -> Self {
        if before.has(Rule::Lineage) {
            Self::of(roster, Form::Version5(terms, lineage, Access::OPEN))
        } else {
            Self::with_terms(roster, before.has(Rule::LateKeyWindow).then_some(terms))
        }
    }

    /// This committee with another roster.
    pub fn with_roster(&self, roster: Roster) -> Self {
        Self::of(roster, self.form.clone())
    }

    /// This committee with another access. Only a form with a lineage has room for one.
    pub fn with_access(self, access: Access) -> Self {
        match self.form {
            Form::Version5(terms, lineage, ref old) if *old != access => {
                Self::of(self.roster, Form::Version5(terms, lineage, access))
            }
            _ => self,
        }
    }

    fn of(roster: Roster, form: Form) -> Self {
        let total = roster.members.iter().map(|member| member.weight).sum();
        let unhashed = Self { roster, form, hash: Hash::default(), total };
        Self { hash: Hash::of(Domain::new("keyturn/1/committee"), &unhashed), ..unhashed }
    }

    pub fn terms(&self) -> Option<Terms> {
        match self.form {
            Form::Version1 => None,
            Form::Version3(terms) | Form::Version5(terms, ..) => Some(terms),
        }
    }

    pub fn lineage(&self) -> Option<&Lineage> {
        match &self.form {
            Form::Version1 | Form::Version3(_) => None,
            Form::Version5(_, lineage, _) => Some(lineage),
        }
    }

    /// Who may read the chain while this is the newest committee.
    pub fn access(&self) -> &Access {
        static OPEN: Access = Access::OPEN;
        if let Form::Version5(.., access) = &self.form { access } else { &OPEN }
    }

    /// The schemes that are retired at its heights.
    pub fn retired(&self) -> &Retired {
        static NONE: Retired = Retired::new();
        self.lineage().map_or(&NONE, |lineage| &lineage.retired)
    }

    /// Whether its suite has a post-quantum scheme that is not retired.
    pub fn is_post_quantum(&self) -> bool {
        self.suite.strength_without(self.retired()) > 0
    }

    /// The earliest time of its block at `height`, whose parent has the time `parent_ms`.
    pub fn earliest_time_ms(&self, height: Height, parent_ms: u64) -> u64 {
        let set_back = self.lineage().and_then(|lineage| lineage.time_set_backs.get(&height));
        set_back.map_or(parent_ms, |&time_ms| time_ms.min(parent_ms))
    }

    /// The block time and size at its heights, on a network that started with `first`.
    pub fn block_settings(&self, first: BlockSettings) -> BlockSettings {
        self.terms().map_or(first, |terms| terms.blocks)
    }

    /// Whether keys of an earlier suite still count for anything: always before protocol version 3,
    /// and from then on while a late-key window is open.
    pub fn trusts_old_keys(&self) -> bool {
        self.terms().is_none_or(|terms| terms.late_keys_until.is_some())
    }

    /// The height at which the open late-key window ends. Before version 3 there is no such end.
    pub fn late_keys_until(&self, epochs: Epochs) -> Option<Height> {
        match self.terms() {
            Some(terms) => terms.late_keys_until,
            None => self
                .version
                .has(Rule::LateKeyWindow)
                .then(|| self.first_height + epochs.start(Self::LATE_KEY_EPOCHS.into()).0),
        }
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn total_weight(&self) -> Weight {
        self.total
    }

    pub fn member(&self, id: ValidatorId) -> Option<&Member> {
        // Until a member leaves, ids are places. Each vote looks its signer up several times.
        let search = || self.members.binary_search_by_key(&id, |member| member.id).ok();
        let in_place = self.members.get(id.0 as usize).filter(|member| member.id == id);
        in_place.or_else(|| self.members.get(search()?))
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

    /// Whether `key` may be one that is used elsewhere. Anyone may be able to prove possession of a
    /// classical or retired key, so its being taken must not stop its owner. The stronger half of
    /// each signature still tells the members apart.
    pub fn may_repeat(&self, key: &PublicKey, version: ProtocolVersion) -> bool {
        version.has(Rule::ClassicalKeysRepeat)
            && self.is_post_quantum()
            && Suite::single(key.scheme).strength_without(self.retired()) == 0
    }

    /// The rules that every committee meets, whatever came before it.
    pub fn check(&self) -> Result<(), Rejection> {
        let require = |holds: bool, rule| holds.then_some(()).ok_or(Rejection::Committee(rule));
        if !(ProtocolVersion::FIRST..=ProtocolVersion::newest()).contains(&self.version) {
            return Err(Rejection::UnknownVersion(self.version));
        }
        require(self.suite.usable_in(self.version), "its suite is outside its protocol version")?;
        require(self.suite.can_vote(), "its suite has a scheme that is only for accounts")?;
        require(self.members.len() <= Self::MAX_MEMBERS, "it has more than 1,024 members")?;
        require(self.members.is_sorted_by(|a, b| a.id < b.id), "its members are out of order")?;
        if let Some(terms) = self.terms() {
            require(self.version.has(Rule::LateKeyWindow), "it has terms before version 3")?;
            require(terms.blocks.is_in_range(), "its block time or size is out of range")?;
        }
        if let Some(lineage) = self.lineage() {
            require(self.version.has(Rule::Lineage), "it has a lineage before version 5")?;
            lineage.check(self.version, self.first_height)?;
        }
        let may_close = self.version.has(Rule::Closure);
        require(
            may_close || self.access().is_open(),
            "it has readers or is closed before version 7",
        )?;
        require(self.access().is_valid(), "its readers are too many, out of order or misnamed")?;
        let mut seen = HashSet::new();
        for member in &self.members {
            require(member.weight.is_allowed(), "a weight is outside 1 to 2^40")?;
            require(Member::is_name(&member.operator), "an operator's name is not 1 to 64 bytes")?;
            for key in member.keys.iter() {
                key.check_registered(self.version)
                    .map_err(|error| Rejection::Key(member.id, error))?;
                require(self.suite.contains(key.scheme), "a key is outside its suite")?;
                let is_new = seen.insert(key) || self.may_repeat(key, self.version);
                require(is_new, "two members have the same key")?;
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
        if self.terms().is_some() != old.version.has(Rule::LateKeyWindow) {
            return Err(Rejection::Handover("terms follow version 3, always and only"));
        }
        if self.lineage().is_some() != old.version.has(Rule::Lineage) {
            return Err(Rejection::Handover("a lineage follows version 5, always and only"));
        }
        if let Some(lineage) = self.lineage() {
            lineage
                .check_succeeds(old.lineage().unwrap_or(&Lineage::default()), self.first_height)?;
        }
        if old.access().is_closed && !self.access().is_closed {
            return Err(Rejection::Handover("it opens a closed network"));
        }
        self.check()?;
        match (self.suite == old.suite, self.retired() == old.retired()) {
            (true, true) => Ok(()),
            (false, true) => check_ratchet(old.suite, self.suite, self.retired()),
            (true, false) => self.check_retirement(old),
            (false, false) => Err(Rejection::Handover("it retires a scheme and changes the suite")),
        }
    }

    fn check_retirement(&self, old: &Self) -> Result<(), Rejection> {
        if retires_the_last(self.suite, old.retired(), self.retired()) {
            return Err(Rejection::Handover("it retires the suite's last post-quantum scheme"));
        }
        Ok(())
    }
}

impl Deref for Committee {
    type Target = Roster;

    fn deref(&self) -> &Roster {
        &self.roster
    }
}

impl BorshSerialize for Committee {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Roster { number, first_height, version, suite, members } = &self.roster;
        match &self.form {
            Form::Version1 => self.roster.serialize(writer),
            Form::Version3(terms) => {
                (number, first_height, HAS_TERMS, terms, version, suite, members).serialize(writer)
            }
            Form::Version5(terms, lineage, access) if access.is_open() => {
                (HAS_LINEAGE, &self.roster, terms, lineage).serialize(writer)
            }
            Form::Version5(terms, lineage, access) => {
                (HAS_ACCESS, &self.roster, terms, lineage, access).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for Committee {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let number = u32::deserialize_reader(reader)?;
        if number == HAS_LINEAGE || number == HAS_ACCESS {
            let (roster, terms, lineage) = BorshDeserialize::deserialize_reader(reader)?;
            let access = match number {
                HAS_ACCESS => Some(Access::deserialize_reader(reader)?).filter(|it| !it.is_open()),
                _ => Some(Access::OPEN),
            };
            let access = access.ok_or_else(|| io::Error::other("an open access is left out"))?;
            return Ok(Self::of(roster, Form::Version5(terms, lineage, access)));
        }
        let (first_height, version) = BorshDeserialize::deserialize_reader(reader)?;
        let (terms, version) = match version {
            HAS_TERMS => (
                Some(Terms::deserialize_reader(reader)?),
                BorshDeserialize::deserialize_reader(reader)?,
            ),
            version => (None, version),
        };
        let (suite, members) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::with_terms(Roster { number, first_height, version, suite, members }, terms))
    }
}
