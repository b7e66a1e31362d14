//! The addresses that validators had announced when the node last ran.

use std::collections::BTreeMap;
use std::path::PathBuf;

use keyturn_chain::{Format, ValidatorId};
use keyturn_mesh::PeerAddress;
use serde::{Deserialize, Serialize};

use super::{Home, HomeError, files};

type Addresses = BTreeMap<ValidatorId, PeerAddress>;

/// Release 0.2 wrote the bare addresses.
#[derive(Serialize, Deserialize)]
struct AddressFile {
    format: Format,
    addresses: Addresses,
}

impl Home {
    pub(crate) fn addresses_path(&self) -> PathBuf {
        self.data_dir().join("addresses.json")
    }

    /// They are only hints, so a file that is missing or damaged holds none.
    pub fn learned_addresses(&self) -> Addresses {
        let (path, kind) = (self.addresses_path(), "a list of addresses");
        let read = files::read_json(&path, kind).map(|file: AddressFile| file.addresses);
        read.or_else(|_| files::read_json(&path, kind)).unwrap_or_default()
    }

    pub(crate) fn write_learned_addresses(&self, addresses: &Addresses) -> Result<(), HomeError> {
        let (path, addresses) = (self.addresses_path(), addresses.clone());
        let file = AddressFile { format: Format, addresses };
        files::write_json(&path, &file).map_err(HomeError::at(&path))
    }
}
