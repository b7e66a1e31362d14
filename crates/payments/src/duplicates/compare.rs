//! The rule by which a row may repeat one of an earlier file.

use std::collections::{HashMap, HashSet};
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use keyturn_chain::{AccountId, Amount, Reference};
use keyturn_client::ReferenceText;

use crate::Payroll;

/// Fewer payments in a row are taken for single transfers. A run sends hundreds of rows at once.
const MIN_BEGUN_ROWS: usize = 20;
/// Zeros are put before a number up to this width, which is that of a reference in hex.
const MAX_DIGITS: usize = 32;

/// A receiver and an amount.
type Terms = (AccountId, u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Item {
    pub reference: Reference,
    pub to: AccountId,
    pub amount: Amount,
}

/// The rows of a file that an earlier run has sent or drafted.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Earlier {
    File(Vec<Item>),
    /// Payments that stand close together in the statement, which may be those of several files.
    Stretch(Vec<Item>),
}

/// The file that is about to be paid.
pub struct Current<'a> {
    pub items: Vec<Item>,
    /// The places of the rows that have no outcome.
    open: Vec<usize>,
    /// Its references, and the former ones of rows that have an outcome.
    references: HashSet<Reference>,
    numbered: HashMap<Terms, Numbered<'a>>,
}

/// Open rows of one receiver and amount whose references are numbers.
#[derive(Default)]
struct Numbered<'a> {
    /// Each one's place, and its digits without leading zeros.
    rows: Vec<(usize, &'a str)>,
    /// The place for each way to write those numbers. Most rows never need these hashes.
    places: OnceLock<HashMap<Reference, usize>>,
}

impl Numbered<'_> {
    fn place_of(&self, reference: &Reference) -> Option<usize> {
        let spellings = |&(place, digits): &(usize, &str)| {
            let texts = (digits.len()..=MAX_DIGITS).map(|width| format!("{digits:0>width$}"));
            let texts = texts.filter_map(|text| text.parse::<ReferenceText>().ok());
            texts.map(|text| (text.reference(), place)).collect_vec()
        };
        let places = self.places.get_or_init(|| self.rows.iter().flat_map(spellings).collect());
        places.get(reference).copied()
    }
}

impl Item {
    pub fn all_of(payroll: &Payroll) -> Vec<Self> {
        let rows = payroll.rows.iter().zip(&payroll.payments);
        rows.map(|(row, it)| Self { reference: it.reference, to: row.to, amount: row.amount })
            .collect()
    }

    fn terms(&self) -> Terms {
        (self.to, self.amount.0)
    }
}

impl Earlier {
    pub fn items(&self) -> &[Item] {
        let (Self::File(items) | Self::Stretch(items)) = self;
        items
    }
}

impl<'a> Current<'a> {
    pub fn new(payroll: &'a Payroll, is_open: impl Fn(usize) -> bool) -> Self {
        let items = Item::all_of(payroll);
        let former =
            payroll.all_former().iter().filter(|it| !is_open(it.1 as usize)).map(|it| it.0);
        let references = items.iter().map(|it| it.reference).chain(former).collect();
        let open = (0..items.len()).filter(|&place| is_open(place)).collect_vec();
        let mut numbered = HashMap::<_, Numbered>::new();
        for &place in &open {
            let text = payroll.rows[place].reference.as_str();
            if text.bytes().all(|it| it.is_ascii_digit()) {
                let rows = &mut numbered.entry(items[place].terms()).or_default().rows;
                rows.push((place, text.trim_start_matches('0')));
            }
        }
        Self { items, open, references, numbered }
    }

    pub fn has_numbers(&self) -> bool {
        !self.numbered.is_empty()
    }

    pub fn shares(&self, item: &Item) -> bool {
        self.references.contains(&item.reference)
    }

    /// Each row of `earlier` whose reference this file lacks, after the place of an open row that
    /// has its receiver and amount under a new reference. The two references must be one number,
    /// unless the files share a reference, or `earlier` is recent and they match wholly.
    pub fn repeats_of(&self, earlier: &Earlier, is_recent: bool) -> Vec<(usize, Item)> {
        let lost = earlier.items().iter().filter(|item| !self.shares(item));
        let is_related = earlier.items().iter().any(|item| self.shares(item))
            || (is_recent && self.matches_wholly(earlier));
        if !is_related {
            let place = |it: &Item| self.numbered.get(&it.terms())?.place_of(&it.reference);
            return lost.filter_map(|item| Some((place(item)?, *item))).collect();
        }
        let old: HashSet<_> = earlier.items().iter().map(|it| it.reference).collect();
        let new = self.open.iter().copied().filter(|&at| !old.contains(&self.items[at].reference));
        let new = new.into_group_map_by(|&at| self.items[at].terms());
        // If there are more lost rows than new ones, any of them may be the one that is repeated.
        let mut new: HashMap<_, _> =
            new.iter().map(|(terms, at)| (terms, at.iter().cycle())).collect();
        lost.filter_map(|item| Some((*new.get_mut(&item.terms())?.next()?, *item))).collect()
    }

    fn matches_wholly(&self, earlier: &Earlier) -> bool {
        let own = &self.items;
        match earlier {
            Earlier::File(items) => items.len() == own.len() && covers(items, own),
            Earlier::Stretch(items) => covers(items, own) || self.is_begun_in(items),
        }
    }

    /// A run that was cut short has left only a part of its file, among the account's other payments.
    fn is_begun_in(&self, stretch: &[Item]) -> bool {
        self.items.len().min(stretch.len()) >= MIN_BEGUN_ROWS && {
            let own: HashSet<_> = self.items.iter().map(Item::terms).collect();
            stretch.split(|it| !own.contains(&it.terms())).any(|run| run.len() >= MIN_BEGUN_ROWS)
        }
    }
}

/// Whether `whole` has each receiver and amount of `part`, as often as that has.
fn covers(whole: &[Item], part: &[Item]) -> bool {
    whole.len() >= part.len() && {
        let [whole, part] = [whole, part].map(|items| items.iter().counts_by(Item::terms));
        part.iter().all(|(terms, count)| whole.get(terms) >= Some(count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Row;

    /// Each word is a reference of one letter and an amount, all to one receiver.
    fn payroll(rows: &str) -> Payroll {
        let (mut payroll, to) = (Payroll::default(), "ab".repeat(32).parse().unwrap());
        for (reference, amount) in rows.split(' ').map(|row| row.split_at(1)) {
            let (reference, amount) = (reference.parse().unwrap(), amount.parse().unwrap());
            payroll.push(Row { line: 0, reference, to, amount, padded: Vec::new() });
        }
        payroll
    }

    #[test]
    fn a_row_repeats_one_that_a_related_file_has_under_a_lost_reference() {
        let earlier = Earlier::File(Item::all_of(&payroll("A1 B2 C2")));
        for (rows, if_recent, if_old) in [
            ("A1 B2 C2 D2", &[][..], &[][..]),
            ("A1 X2 C2", &[1], &[1]),
            ("A1 X3 C2", &[], &[]),
            ("C2", &[], &[]),
            ("X2 Y1 Z2", &[0, 1, 2], &[]),
            ("X2 Y1 Z1", &[], &[]),
            ("X2 Y1", &[], &[]),
        ] {
            let file = payroll(rows);
            let current = Current::new(&file, |_| true);
            let found = [true, false].map(|is_recent| {
                current.repeats_of(&earlier, is_recent).iter().map(|it| it.0).sorted().collect_vec()
            });
            assert_eq!(found, [if_recent, if_old], "{rows}");
        }
    }

    #[test]
    fn the_statement_may_hold_more_than_the_file_or_only_its_start() {
        let rows = |first: char, count| (first..).take(count).map(|it| format!("{it}1")).join(" ");
        let file = payroll(&rows('a', 22));
        let current = Current::new(&file, |_| true);
        for (paid, repeats) in [(26, 26), (20, 20), (3, 0)] {
            let among_others = format!("17 {} 28", rows('A', paid));
            let stretch = Earlier::Stretch(Item::all_of(&payroll(&among_others)));
            assert_eq!(current.repeats_of(&stretch, true).len(), repeats, "{paid}");
        }
    }
}
