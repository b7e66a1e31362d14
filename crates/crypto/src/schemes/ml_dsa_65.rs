//! ML-DSA-65.

use aws_lc_rs::signature::ML_DSA_65_SIGNING;

use super::ml_dsa::MlDsa;
use crate::registry::Entry;
use crate::{ProtocolVersion, Scheme};

pub const ENTRY: Entry = Entry {
    scheme: Scheme(2),
    name: "ml-dsa-65",
    since: ProtocolVersion(1),
    strength: 3,
    oid: "2.16.840.1.101.3.4.3.18",
    seed_tag: 0x80,
    algorithm: &MlDsa(&ML_DSA_65_SIGNING),
};
