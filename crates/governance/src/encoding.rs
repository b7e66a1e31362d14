//! Governance in a snapshot's manifest, which leaves a large set of used keys to chunks.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::Epochs;

use crate::Governance;

/// Stands in place of the epoch's length, to announce that a policy comes before the real one. A
/// state with no policy so has the bytes that it had before protocol version 3.
const HAS_POLICY: Epochs = Epochs(0);

impl BorshSerialize for Governance {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.network.serialize(writer)?;
        if let Some(policy) = &self.policy {
            (HAS_POLICY, policy).serialize(writer)?;
        }
        (self.epochs, self.height, &self.committee, &self.successor).serialize(writer)?;
        (&self.records, &self.agenda, &self.used_keys, &self.bench).serialize(writer)
    }
}

impl BorshDeserialize for Governance {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let network = read(reader)?;
        let (policy, epochs) = match read(reader)? {
            HAS_POLICY => (Some(read(reader)?), read(reader)?),
            epochs => (None, epochs),
        };
        Ok(Self {
            network,
            epochs,
            origin: None,
            policy,
            height: read(reader)?,
            committee: read(reader)?,
            successor: read(reader)?,
            records: read(reader)?,
            agenda: read(reader)?,
            used_keys: read(reader)?,
            bench: read(reader)?,
        })
    }
}

fn read<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}
