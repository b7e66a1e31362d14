//! The name of a transaction with no UETR: its debtor agent, a slash and its `TxId`.

use itertools::Itertools;
use keyturn_chain::{Action, Amount, Annex, Entry, Memo, Order, Reference};
use keyturn_crypto::ProtocolVersion;

use crate::text::quoted;
use crate::{ReferenceText, hashed};

/// The codes of ISO 3166-1, and Kosovo's in BICs. All clients must agree on them.
const COUNTRIES: &str = "\
    AD AE AF AG AI AL AM AO AQ AR AS AT AU AW AX AZ BA BB BD BE BF BG BH BI BJ BL BM BN BO BQ \
    BR BS BT BV BW BY BZ CA CC CD CF CG CH CI CK CL CM CN CO CR CU CV CW CX CY CZ DE DJ DK DM \
    DO DZ EC EE EG EH ER ES ET FI FJ FK FM FO FR GA GB GD GE GF GG GH GI GL GM GN GP GQ GR GS \
    GT GU GW GY HK HM HN HR HT HU ID IE IL IM IN IO IQ IR IS IT JE JM JO JP KE KG KH KI KM KN \
    KP KR KW KY KZ LA LB LC LI LK LR LS LT LU LV LY MA MC MD ME MF MG MH MK ML MM MN MO MP MQ \
    MR MS MT MU MV MW MX MY MZ NA NC NE NF NG NI NL NO NP NR NU NZ OM PA PE PF PG PH PK PL PM \
    PN PR PS PT PW PY QA RE RO RS RU RW SA SB SC SD SE SG SH SI SJ SK SL SM SN SO SR SS ST SV \
    SX SY SZ TC TD TF TG TH TJ TK TL TM TN TO TR TT TV TW TZ UA UG UM US UY UZ VA VC VE VG VI \
    VN VU WF WS XK YE YT ZA ZM ZW";
/// Where a BIC has its country.
const COUNTRY: std::ops::Range<usize> = 4..6;
/// The longest agent and `TxId` in a message.
const MAX_CHARS: usize = 35;
const HEAD_OFFICE: &str = "XXX";
/// What is searched for on each side of the slash. A text can have any number, so no list is whole.
const SPACES: [&str; 4] = ["", " ", "  ", "   "];

/// An agent as someone has spelt it, and a `TxId`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TransactionName<'a> {
    agent: &'a str,
    id: &'a str,
}

impl<'a> TransactionName<'a> {
    /// `None` unless a message can name a transaction so.
    pub fn new(agent: &'a str, id: &'a str) -> Option<Self> {
        let (agent, id) = (agent.trim(), id.trim());
        let fits = |part: &str| (1..=MAX_CHARS).contains(&part.chars().count());
        (fits(agent) && fits(id) && !id.eq_ignore_ascii_case("NOTPROVIDED"))
            .then_some(Self { agent, id })
    }

    /// Its one right spelling. A `TxId` need not be ASCII, so this may be a text that nobody can type.
    pub fn text(&self) -> ReferenceText {
        ReferenceText::unchecked(format!("{}/{}", normal_agent(self.agent), self.id))
    }

    pub fn reference(&self) -> Reference {
        self.under(&normal_agent(self.agent))
    }

    /// Whether its agent is a BIC of a real country, which few other texts look like.
    pub fn has_bic(&self) -> bool {
        let agent = self.agent.to_ascii_uppercase();
        has_shape_of_bic(&agent) && COUNTRIES.contains(&agent[COUNTRY])
    }

    /// The reference that a gateway [claims](crate::Claim) for it: that of the agent as it is spelt,
    /// with a head office's BIC in eight letters. If that is the right spelling, it is that of a member id in
    /// small letters, under which any client may pay.
    pub fn claimed(&self) -> Option<Reference> {
        let small = (!self.has_bic()).then(|| self.agent.to_ascii_lowercase());
        let right = normal_agent(self.agent);
        let mut agents = [self.short_agent()].into_iter().chain(small.as_deref());
        agents.find(|it| *it != right).map(|it| self.under(it))
    }

    /// The references of the other spellings under which an earlier release is likely to have paid it.
    pub fn other_spellings(&self) -> Vec<Reference> {
        let (short, right) = (self.short_agent(), normal_agent(self.agent));
        let cased =
            [short.to_ascii_uppercase(), short.to_ascii_lowercase(), right.to_ascii_lowercase()];
        let agents = [short, self.agent].into_iter().chain(cased.iter().map(String::as_str));
        agents.filter(|it| *it != right).unique().map(|it| self.under(it)).collect()
    }

    /// Those of its BIC in every mix of capitals and small letters. And with the BIC in either of those, the ones
    /// with spaces at the slash, or in quotes.
    pub(crate) fn rare_spellings(&self) -> Vec<Reference> {
        let (right, id) = (normal_agent(self.agent), self.id);
        let short = right.strip_suffix(HEAD_OFFICE).filter(|it| it.len() == 8);
        let mut all = Vec::new();
        for agent in short.into_iter().chain([right.as_str()]) {
            let letters = agent.bytes().positions(|it| it.is_ascii_alphabetic()).collect_vec();
            let mut text = format!("{agent}/{id}").into_bytes();
            all.push(hashed(&text));
            // A Gray code reaches each mix by turning one letter.
            for step in 1..1usize << letters.len() {
                text[letters[step.trailing_zeros() as usize]] ^= b'a' ^ b'A';
                all.push(hashed(&text));
            }
            for agent in [agent, &agent.to_ascii_lowercase()] {
                let gaps = SPACES.iter().cartesian_product(SPACES).skip(1);
                all.extend(
                    gaps.map(|(left, right)| hashed([agent, left, "/", right, id].concat())),
                );
                all.push(hashed(quoted(&[agent, "/", id].concat())));
            }
        }
        all
    }

    fn short_agent(&self) -> &'a str {
        let is_same = |short: &&str| normal_agent(short) == normal_agent(self.agent);
        self.agent.get(..8).filter(is_same).unwrap_or(self.agent)
    }

    fn under(&self, agent: &str) -> Reference {
        hashed([agent, "/", self.id].concat())
    }
}

/// Whether a gateway has made `order` for a transaction, on a network that began with `first_version`. Its
/// memo then has a currency, its amount as a decimal, an agent and a mark. Up to version 5 there was no mark.
pub fn is_of_transaction(order: &Order, first_version: ProtocolVersion) -> bool {
    match &order.action {
        Action::Pay { amount, .. } => pays_transaction(&order.details.memo, *amount, first_version),
        action => matches!(action, Action::Message(_)),
    }
}

/// As [`is_of_transaction`], for the payer's or the receiver's entry of that order. The entry of a credit
/// transfer's end does not show it.
pub fn is_entry_of_transaction(entry: &Entry, first_version: ProtocolVersion) -> bool {
    matches!(entry.annex.as_deref(), Some(Annex::Message(_)))
        || pays_transaction(&entry.details.memo, entry.amount, first_version)
}

fn pays_transaction(memo: &Memo, amount: Amount, first_version: ProtocolVersion) -> bool {
    match agent_and_mark(memo, amount) {
        Some((agent, None)) => first_version <= ProtocolVersion::V5 || has_shape_of_bic(agent),
        _ => has_mark(memo, amount),
    }
}

/// Whether a payment of `amount` with this memo is surely a transaction's.
pub fn has_mark(memo: &Memo, amount: Amount) -> bool {
    agent_and_mark(memo, amount).and_then(|it| it.1).is_some_and(|it| it.starts_with(['#', '~']))
}

/// `None` unless `memo` begins with a currency, `amount` as a decimal, and a third word.
fn agent_and_mark(memo: &Memo, amount: Amount) -> Option<(&str, Option<&str>)> {
    let mut words = str::from_utf8(memo.as_bytes()).ok()?.split(' ');
    let (currency, sum, agent) = words.next_tuple()?;
    let fits = currency.len() == 3
        && currency.bytes().all(|it| it.is_ascii_uppercase())
        && sum.replacen('.', "", 1).trim_matches('0') == amount.0.to_string().trim_matches('0');
    fits.then(|| (agent, words.next_back()))
}

/// A BIC or a member id in capitals. A BIC of eight letters names the head office. It never stands for
/// other branches, since banks that share a service centre differ only there.
pub fn normal_agent(id: &str) -> String {
    let id = id.to_ascii_uppercase();
    if id.len() == 8 && has_shape_of_bic(&id) { id + HEAD_OFFICE } else { id }
}

/// `id` is in capitals.
pub fn has_shape_of_bic(id: &str) -> bool {
    matches!(id.len(), 8 | 11)
        && id.bytes().all(|it| it.is_ascii_alphanumeric())
        && id[COUNTRY].bytes().all(|it| it.is_ascii_uppercase())
}
