//! Holds a message between banks to its schema. `grammar.txt` has the one version of each kind that is delivered.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use regex::Regex;

use crate::envelope::NAMESPACE;
use crate::tree::{Document, Element, Node};
use crate::{Error, Result};

const DAY: &str = "[0-9]{4}-[0-9]{2}-[0-9]{2}";
const CLOCK: &str = r"(([01][0-9]|2[0-3]):[0-5][0-9]:[0-5][0-9](\.[0-9]{1,12})?|24:00:00(\.0+)?)";
const ZONE: &str = "(Z|[+-]((0[0-9]|1[0-3]):[0-5][0-9]|14:00))?";
/// Not every validator reads a longer number, even if the rest is zeros.
const MOST_DIGITS: usize = 24;

static GRAMMAR: LazyLock<Grammar> = LazyLock::new(|| Grammar::read(include_str!("grammar.txt")));

struct Grammar {
    types: Vec<Type>,
    /// Each message's definition, and its body.
    messages: Vec<(&'static str, Particle)>,
}

/// An element that a type may hold.
struct Particle {
    name: &'static str,
    /// Its place in [`Grammar::types`].
    kind: usize,
    count: RangeInclusive<usize>,
}

enum Type {
    Sequence(Vec<Particle>),
    Choice(Vec<Particle>),
    /// One element of any kind.
    Any,
    /// The types of its number and of its `Ccy`.
    Amount(usize, usize),
    Value(Value),
}

enum Value {
    Text(RangeInclusive<usize>),
    Codes(Vec<&'static str>),
    Pattern(&'static str, Regex),
    Decimal {
        digits: usize,
        decimals: usize,
        is_signed: bool,
    },
    Boolean,
    /// An example, and the shape.
    Moment(&'static str, Regex),
}

/// The path of an element from the inside out, and what is wrong with it.
type Flaw = (Vec<String>, String);

impl Document {
    /// Makes it a valid document of the version that is delivered, or says why it is none. What it says
    /// stays the same, and so does its commitment.
    pub fn conform(&mut self) -> Result<()> {
        let is_its = |it: &&(&str, _)| it.0.starts_with(self.kind.name());
        let (definition, body) = GRAMMAR.messages.iter().find(is_its).expect("it is delivered");
        body.name.clone_into(&mut self.body.name);
        GRAMMAR.check(&mut self.body, body.kind).map_err(|(mut path, cause)| {
            path.reverse();
            let (path, space) = (path.join("/"), if path.is_empty() { "it " } else { " " });
            Error::new(format_args!("it is no valid {definition}: {path}{space}{cause}"))
        })?;
        (*definition).clone_into(&mut self.definition);
        Ok(())
    }
}

impl Grammar {
    fn read(text: &'static str) -> Self {
        let lines = text.lines().filter(|it| !it.starts_with('#'));
        let lines = Vec::from_iter(lines.map(|it| Vec::from_iter(it.split(' '))));
        let places = HashMap::<_, _>::from_iter(lines.iter().map(|it| it[0]).zip(0..));
        let number = |text: &str| match text {
            "unbounded" => usize::MAX,
            _ => text.parse().expect("it is a number"),
        };
        let particle = |term: &&'static str| {
            let parts = Vec::from_iter(term.split(':').chain(["1", "1"]));
            Particle {
                name: parts[0],
                kind: places[parts[1]],
                count: number(parts[2])..=number(parts[3]),
            }
        };
        let whole =
            |pattern: &str| Regex::new(&format!("^(?:{pattern})$")).expect("it is a pattern");
        let moment = |example, parts: &[&str]| Value::Moment(example, whole(&parts.concat()));
        let value = |form: &[&'static str]| match *form {
            ["text", least, most] => Value::Text(number(least)..=number(most)),
            ["codes", ref codes @ ..] => Value::Codes(codes.to_vec()),
            ["pattern", pattern] => Value::Pattern(pattern, whole(pattern)),
            [form @ ("decimal" | "unsigned"), digits, decimals] => Value::Decimal {
                digits: number(digits),
                decimals: number(decimals),
                is_signed: form == "decimal",
            },
            ["boolean"] => Value::Boolean,
            ["date"] => moment("2027-01-31", &[DAY, ZONE]),
            ["time"] => moment("09:30:00Z", &[CLOCK, ZONE]),
            ["dateTime"] => moment("2027-01-31T09:30:00Z", &[DAY, "T", CLOCK, ZONE]),
            _ => unreachable!("the grammar has no form {form:?}"),
        };
        let kind = |line: &Vec<&'static str>| match line[1..] {
            ["sequence", ref terms @ ..] => Type::Sequence(terms.iter().map(particle).collect()),
            ["choice", ref terms @ ..] => Type::Choice(terms.iter().map(particle).collect()),
            ["any"] => Type::Any,
            ["amount", number, currency] => Type::Amount(places[number], places[currency]),
            ref form => Type::Value(value(form)),
        };
        let messages = lines.iter().filter(|it| it[0].contains('.'));
        Self {
            types: lines.iter().map(kind).collect(),
            messages: messages.map(|it| (it[0], particle(&it[2]))).collect(),
        }
    }

    fn check(&self, element: &mut Element, kind: usize) -> Result<(), Flaw> {
        let own = |cause: String| (Vec::new(), cause);
        let mut kind = &self.types[kind];
        if let Type::Amount(number, currency) = *kind {
            let ([(key, code)], Type::Value(currency)) =
                (&mut element.attributes[..], &self.types[currency])
            else {
                return Err(own("must have just the attribute Ccy".into()));
            };
            if key != "Ccy" || currency.check(code).is_err() {
                return Err(own("needs a Ccy of three capitals".into()));
            }
            kind = &self.types[number];
        } else if let Some((key, _)) = element.attributes.last() {
            return Err(own(format!("may not have the attribute {key}")));
        }
        if let Type::Value(value) = kind {
            return match &mut element.nodes[..] {
                [] => value.check(&mut String::new()),
                [Node::Text(text)] => value.check(text),
                _ => Err("must hold only text".into()),
            }
            .map_err(own);
        }
        if element
            .nodes
            .iter()
            .any(|it| matches!(it, Node::Text(it) if !it.trim_ascii().is_empty()))
        {
            return Err(own("must hold only elements".into()));
        }
        // Versions 1 and 2 have the shorter name.
        if element.name == "FinInstnId"
            && let Some(bic) = element.child_mut("BIC")
        {
            bic.name = "BICFI".into();
        }
        let particles = match kind {
            Type::Sequence(particles) => &particles[..],
            Type::Choice(particles) => {
                let first = element.children().next();
                let chosen = particles.iter().find(|it| first.is_some_and(|own| own.is(it.name)));
                let names = || Vec::from_iter(particles.iter().map(|it| it.name)).join(" or ");
                std::slice::from_ref(chosen.ok_or_else(|| own(format!("needs {}", names())))?)
            }
            _ if element.children().count() != 1 || element.children().any(has_document) => {
                return Err(own("must hold one element, with no other message in it".into()));
            }
            _ => return Ok(()),
        };
        let mut children = element.children_mut().peekable();
        for Particle { name, kind, count } in particles {
            let mut found = 0;
            while let Some(child) = children.next_if(|it| it.is(name) && found < *count.end()) {
                self.check(child, *kind).map_err(|mut flaw| {
                    flaw.0.push((*name).to_owned());
                    flaw
                })?;
                found += 1;
            }
            if found < *count.start() {
                let place = children.peek().map(|it| format!(" before {:.40}", it.name));
                return Err(own(format!("needs {name}{}", place.unwrap_or_default())));
            }
        }
        children.next().map_or(Ok(()), |it| Err(own(format!("may not have {:.40} there", it.name))))
    }
}

/// A validator would hold it to the schema too.
fn has_document(element: &Element) -> bool {
    let is_delivered =
        |space: &str| GRAMMAR.messages.iter().any(|it| space.strip_prefix(NAMESPACE) == Some(it.0));
    (element.name == "Document" && element.space.as_deref().is_none_or(is_delivered))
        || element.children().any(has_document)
}

impl Value {
    /// It drops white space that does not count, since not every validator does. No error quotes the text,
    /// which may be a customer's.
    fn check(&self, text: &mut String) -> Result<(), String> {
        let is_collapsed = matches!(self, Self::Decimal { .. } | Self::Boolean | Self::Moment(..));
        if is_collapsed && text.trim_ascii().len() < text.len() {
            *text = text.trim_ascii().to_owned();
        }
        match self {
            Self::Text(lengths) if !lengths.contains(&text.chars().count()) => {
                Err(format!("must have {} to {} characters", lengths.start(), lengths.end()))
            }
            Self::Codes(codes) if !codes.contains(&text.as_str()) => {
                Err(format!("must be {}", codes.join(" or ")))
            }
            Self::Pattern(pattern, shape) if !shape.is_match(text) => {
                Err(format!("must match {pattern}"))
            }
            &Self::Decimal { digits, decimals, is_signed }
                if !digits_in(text, is_signed)
                    .is_some_and(|it| it.0 <= digits && it.1 <= decimals) =>
            {
                Err(format!(
                    "must be a number of up to {digits} digits, with up to {decimals} decimals"
                ))
            }
            Self::Boolean if !["true", "false", "1", "0"].contains(&text.as_str()) => {
                Err("must be true or false".into())
            }
            Self::Moment(example, shape) if !shape.is_match(text) || !is_on_a_day(text) => {
                Err(format!("must be like {example}"))
            }
            _ => Ok(()),
        }
    }
}

/// How many digits of a number count, and how many of those are decimals.
fn digits_in(text: &str, is_signed: bool) -> Option<(usize, usize)> {
    let bare = text.strip_prefix(|it| it == '+' || (it == '-' && is_signed)).unwrap_or(text);
    let (whole, fraction) = bare.split_once('.').unwrap_or((bare, ""));
    let is_number = (1..=MOST_DIGITS).contains(&(whole.len() + fraction.len()))
        && whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
    let decimals = fraction.trim_end_matches('0').len();
    is_number.then(|| (whole.trim_start_matches('0').len() + decimals, decimals))
}

/// Whether the day exists that a well-shaped date or time begins with, if it has one.
fn is_on_a_day(text: &str) -> bool {
    text.as_bytes()[2] == b':'
        || text[..10].parse::<jiff::civil::Date>().is_ok_and(|it| it.year() > 0)
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::{env, fs};

    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Kind;

    /// Some are right for each type, and many are nearly so.
    const TEXTS: &str = "|a|é|1|0|-1|+1.50|1.|.5|.|1e3|1,5|0.000001|0.123450|12|true|TRUE|EUR|eur|DE|AB12|\
        123456789012345678|1234567890123456789|1234567890123.456789|0000000000000000001|+49-30(1)2|+49 30|\
        2028-02-29|2027-02-29|0000-01-01|2027-01-04+14:00|2027-01-04+14:01|20270104|24:00:00|24:00:01|\
        09:00:60|09:00|09:00:00.5Z|2027-01-04T09:00:00|2027-01-04T24:00:00.0-05:00|2027-13-04T09:00:00Z|\
        2027-01-04 09:00:00|2027-01-04T09:00:00.Z|BBBBFRPP|BBBBFRPPXXX|BBBBFRPPX|bbbbfrpp|DE00a1|\
        529900T8BM49AURSDO55|3f2b8c1e-7a45-4d09-9b6e-000000000001|3f2b8c1e-7a45-1d09-9b6e-000000000001| DE";

    /// Writes an element from the grammar. A few of its choices are careless.
    fn write(Particle { name, kind, .. }: &Particle, depth: usize, random: &mut StdRng) -> String {
        let slips = |random: &mut StdRng| random.random_ratio(1, 150);
        let text = |kind: usize, random: &mut StdRng| {
            let Type::Value(value) = &GRAMMAR.types[kind] else { unreachable!("it has text") };
            let mut all = Vec::from_iter(TEXTS.split('|').map(str::to_owned));
            match value {
                Value::Codes(codes) => all.extend(codes.iter().map(|it| it.to_string())),
                Value::Text(it) => {
                    all = [0, 1, *it.end(), it.end() + 1].map(|n| "é".repeat(n)).into()
                }
                _ => {}
            }
            if !random.random_ratio(1, 30) {
                all.retain(|it| value.check(&mut it.clone()).is_ok());
            }
            all.choose(random).unwrap().clone()
        };
        let mut attribute = if slips(random) { " id='1'".to_owned() } else { String::new() };
        let mut inner = match &GRAMMAR.types[*kind] {
            Type::Value(_) => vec![text(*kind, random)],
            &Type::Amount(number, currency) => {
                attribute += &format!(" Ccy='{}'", text(currency, random));
                vec![text(number, random)]
            }
            Type::Any => vec!["<x:Note xmlns:x='urn:x' a='1'>text</x:Note>".to_owned()],
            Type::Choice(all) => vec![write(all.choose(random).unwrap(), depth + 1, random)],
            Type::Sequence(all) => {
                let mut inner = Vec::new();
                for it in all {
                    let more = usize::from(random.random_bool(0.9 / all.len().max(depth) as f64));
                    let count =
                        (it.count.start() + more * random.random_range(1..3)).min(*it.count.end());
                    inner.extend((0..count).map(|_| write(it, depth + 1, random)));
                }
                inner
            }
        };
        if !inner.is_empty() && slips(random) {
            let at = random.random_range(0..inner.len());
            match random.random_range(0..5) {
                0 => drop(inner.remove(at)),
                1 => inner.insert(at, inner[at].clone()),
                2 => inner.swap(0, at),
                3 => inner.insert(at, "a".into()),
                _ => inner.insert(at, "<Nm>a</Nm>".into()),
            }
        }
        format!("<{name}{attribute}>{}</{name}>", inner.concat())
    }

    #[test]
    #[ignore = "needs xmllint, and the public schemas beside KEYTURN_VECTORS"]
    fn a_document_is_taken_exactly_if_its_schema_takes_it() {
        let vectors = std::path::PathBuf::from(env::var_os("KEYTURN_VECTORS").unwrap());
        let (folder, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        for (definition, body) in &GRAMMAR.messages {
            let documents = Vec::from_iter((0..2000).map(|number| {
                let body = write(body, 0, &mut random);
                let xml = format!("<Document xmlns='{NAMESPACE}{definition}'>{body}</Document>");
                fs::write(folder.path().join(number.to_string()), &xml).unwrap();
                xml
            }));
            let mut xmllint = Command::new("xmllint");
            xmllint.current_dir(&folder).args(["--nonet", "--noout", "--schema"]);
            xmllint.arg(vectors.with_file_name(format!("iso20022/xsd/{definition}.xsd")));
            xmllint.args((0..documents.len()).map(|it| it.to_string()));
            let said = String::from_utf8_lossy(&xmllint.output().unwrap().stderr).into_owned();
            let valid = said.lines().filter_map(|it| it.strip_suffix(" validates")?.parse().ok());
            let valid = Vec::<usize>::from_iter(valid);
            assert!((400..1600).contains(&valid.len()), "{} are valid", valid.len());
            for (number, xml) in documents.iter().enumerate() {
                let kind = Kind::named(&definition[..8]).unwrap();
                let own = Document::parse(xml.as_bytes(), kind).and_then(|mut it| it.conform());
                let cause = said.lines().find(|it| it.starts_with(&format!("{number}:")));
                assert_eq!(own.is_ok(), valid.contains(&number), "{own:?} {cause:?} {xml}");
            }
        }
    }
}
