//! Governance as bytes: its digest, and its form in a snapshot's manifest, which leaves a large set
//! of used keys to chunks.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Epochs, LastingLimits};
use keyturn_crypto::{Domain, Hash, Rule};

use crate::Governance;
use crate::cached::Cached;

/// Each of these stands in place of the epoch's length, and announces what comes before the real
/// one. A state so keeps the bytes of an earlier protocol version for as long as it can.
const HAS_POLICY: Epochs = Epochs(0);
const VERSION_5: Epochs = Epochs(1);

impl Governance {
    /// Whether genesis or a block was of protocol version 5. The state after the last block of
    /// version 4 keeps that version's form, since builds without version 5 derive it too.
    fn has_form_5(&self) -> bool {
        self.committee.lineage().is_some()
            || (self.has(Rule::Lineage) && self.height >= self.committee.first_height)
    }

    /// Covers every field that genesis does not fix.
    pub fn digest(&self) -> Hash {
        let Self {
            network,
            epochs,
            origin: _,
            accounts: _,
            height,
            committee,
            successor,
            candidacy,
            lasting,
            retired_accounts,
            records,
            agenda,
            used_keys,
            bench,
            policy,
            seats,
            assets,
        } = self;
        let committees = (committee.hash(), successor.as_ref().map(|next| next.hash()));
        let parts = [records.hash(), agenda.hash(), used_keys.hash(), bench.hash()];
        let fields = (network, epochs, height, committees, parts);
        let policy = policy.as_ref().map(|policy| policy.hash());
        if self.has_form_5() {
            return Hash::of(
                Domain::new("keyturn/1/governance-5"),
                &(
                    fields,
                    policy,
                    seats.hash(),
                    candidacy.as_ref().map(|it| it.hash()),
                    lasting,
                    assets.hash(),
                    retired_accounts,
                ),
            );
        }
        let domain = Domain::new("keyturn/1/governance");
        match policy {
            Some(policy) => Hash::of(domain, &(fields, policy)),
            None => Hash::of(domain, &fields),
        }
    }
}

impl BorshSerialize for Governance {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.network.serialize(writer)?;
        if self.has_form_5() {
            (VERSION_5, &self.policy, &self.seats, &self.candidacy, self.lasting, &self.assets)
                .serialize(writer)?;
            self.retired_accounts.serialize(writer)?;
        } else if let Some(policy) = &self.policy {
            (HAS_POLICY, policy).serialize(writer)?;
        }
        (self.epochs, self.height, &self.committee, &self.successor).serialize(writer)?;
        (&self.records, &self.agenda, &self.used_keys, &self.bench).serialize(writer)
    }
}

impl BorshDeserialize for Governance {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (network, form) = read(reader)?;
        let (mut policy, mut seats, mut candidacy, mut retired_accounts) = Default::default();
        let (mut lasting, mut assets) = (LastingLimits::FIRST, Cached::new(vec![None]));
        match form {
            VERSION_5 => {
                (policy, seats, candidacy, lasting, assets, retired_accounts) = read(reader)?
            }
            HAS_POLICY => policy = Some(read(reader)?),
            _ => {}
        }
        let decoded = Self {
            network,
            epochs: if matches!(form, VERSION_5 | HAS_POLICY) { read(reader)? } else { form },
            origin: None,
            accounts: 0,
            candidacy,
            lasting,
            policy,
            seats,
            assets,
            retired_accounts,
            height: read(reader)?,
            committee: read(reader)?,
            successor: read(reader)?,
            records: read(reader)?,
            agenda: read(reader)?,
            used_keys: read(reader)?,
            bench: read(reader)?,
        };
        // The digest of an earlier form does not cover version 5's fields.
        if decoded.has_form_5() != (form == VERSION_5) {
            return Err(io::Error::other("governance is not in its protocol version's form"));
        }
        Ok(decoded)
    }
}

fn read<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}
