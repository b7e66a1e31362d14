//! Who a test network's validators are, and where they listen.

use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::Context;
use keyturn_chain::{Committee, Member, Weight};
use keyturn_mesh::PeerAddress;
use keyturn_payments::csv::table;

use super::{Init, free_ports};
use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::files;

const DEFAULT_VALIDATORS: usize = 4;
/// With this base, even the largest committee stays below every system's ephemeral ports.
const HOSTS_BASE_PORT: u16 = 7600;

pub(super) struct Seat {
    pub operator: String,
    pub weight: Weight,
    /// What others call its machine.
    pub host: String,
    pub p2p: SocketAddr,
    pub api: SocketAddr,
}

impl Seat {
    pub fn p2p_address(&self) -> Result<PeerAddress> {
        format!("{}:{}", self.host, self.p2p.port()).parse().code(BAD_INPUT)
    }

    pub fn api_url(&self) -> String {
        format!("http://{}:{}", self.host, self.api.port())
    }
}

pub(super) fn seats(init: &Init) -> Result<Vec<Seat>> {
    let weights = init.weights.as_deref().map(read_weights).transpose()?;
    let hosts = init.hosts.as_deref().map(read_hosts).transpose()?;
    let count = agreed_count(&[
        ("--validators", init.validators),
        ("--weights", weights.as_ref().map(Vec::len)),
        ("--hosts", hosts.as_ref().map(Vec::len)),
    ])?;
    let operators = init.operators.unwrap_or(count);
    if !(1..=count).contains(&operators) {
        return Err(failure(USAGE, format_args!("--operators must be from 1 to {count}")));
    }
    let even = |index| (format!("operator-{}", index * operators / count), Weight(1));
    let weights = weights.unwrap_or_else(|| (0..count).map(even).collect());
    let named = weights.iter().map(|(operator, _)| operator).collect::<HashSet<_>>().len();
    if init.operators.is_some_and(|operators| operators != named) {
        let counts = format!("--operators is {operators}, but --weights names {named}");
        return Err(failure(USAGE, counts));
    }

    let ports = 2 * count as u16;
    let base = match init.base_port.or(hosts.is_some().then_some(HOSTS_BASE_PORT)) {
        Some(base) if base > 0 && base.checked_add(ports - 1).is_some() => base,
        Some(base) => return Err(failure(USAGE, format!("no {ports} ports start at {base}"))),
        None => free_ports(ports)?,
    };
    let ip = if hosts.is_some() { Ipv4Addr::UNSPECIFIED } else { Ipv4Addr::LOCALHOST };
    let hosts = hosts.unwrap_or_else(|| vec![ip.to_string(); count]);
    let seat = |(((operator, weight), host), index): (_, u16)| {
        let (p2p, api) = ((ip, base + 2 * index).into(), (ip, base + 2 * index + 1).into());
        Seat { operator, weight, host, p2p, api }
    };
    Ok(weights.into_iter().zip(hosts).zip(0..).map(seat).collect())
}

fn agreed_count(sources: &[(&str, Option<usize>)]) -> Result<usize> {
    let mut given = sources.iter().filter_map(|&(option, count)| Some((option, count?)));
    let Some((option, count)) = given.next() else { return Ok(DEFAULT_VALIDATORS) };
    if let Some((other, differs)) = given.find(|(_, other)| *other != count) {
        let counts = format!("{option} gives {count} validators, but {other} gives {differs}");
        return Err(failure(BAD_INPUT, counts));
    }
    if !(1..=Committee::MAX_MEMBERS).contains(&count) {
        let range = format!("{option} gives {count} validators; a network has 1 to 1024");
        return Err(failure(BAD_INPUT, range));
    }
    Ok(count)
}

/// Each validator's operator and weight: by index if the file numbers them, else in its order.
fn read_weights(path: &Path) -> Result<Vec<(String, Weight)>> {
    let mut seen = HashSet::new();
    let required = &["validator", "operator", "weight"];
    let mut rows =
        table::read(path, table::Columns { required, quantity: Some("weight") }, |row| {
            let (name, operator): (String, String) = (row.get("validator")?, row.get("operator")?);
            row.require_unsplit("weight")?;
            let weight: Weight = row.get("weight")?;
            if !seen.insert(name.clone()) {
                Err(row.error(format_args!("validator {name:?} is listed twice")))
            } else if !Member::is_name(&operator) {
                Err(row.error("an operator's name is 1 to 64 bytes of printable text"))
            } else if !weight.is_allowed() {
                Err(row.error(format_args!("weight is {weight}, and must be from 1 to 2^40")))
            } else {
                Ok((name.parse::<usize>().ok(), (operator, weight)))
            }
        })?;
    if rows.iter().all(|(index, _)| index.is_some()) {
        rows.sort_by_key(|(index, _)| *index);
        if let Some(missing) = (0..rows.len()).find(|&index| rows[index].0 != Some(index)) {
            let gap = format!("validator {missing} is missing; indexes start at 0");
            return Err(failure(BAD_INPUT, gap)).with_context(|| path.display().to_string());
        }
    }
    Ok(rows.into_iter().map(|(_, row)| row).collect())
}

/// One name or IPv4 address a line.
fn read_hosts(path: &Path) -> Result<Vec<String>> {
    let host = |(line, host): (usize, &str)| {
        if !host.contains(':') && format!("{host}:1").parse::<PeerAddress>().is_ok() {
            return Ok(host.to_owned());
        }
        let cause = format!("line {line}: {host:?} is not a host name or IPv4 address");
        Err(failure(BAD_INPUT, format_args!("{}: {cause}", path.display())))
    };
    let text = files::read_text(path)?;
    let lines = (1..).zip(text.lines().map(str::trim));
    lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')).map(host).collect()
}
