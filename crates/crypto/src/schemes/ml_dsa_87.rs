//! ML-DSA-87, which protocol version 2 adds.

use aws_lc_rs::signature::ML_DSA_87_SIGNING;

use super::ml_dsa::MlDsa;
use crate::registry::Entry;
use crate::{ProtocolVersion, Scheme};

pub const ENTRY: Entry = Entry {
    scheme: Scheme(3),
    name: "ml-dsa-87",
    since: ProtocolVersion(2),
    strength: 5,
    oid: "2.16.840.1.101.3.4.3.19",
    seed_tag: 0x80,
    algorithm: &MlDsa(&ML_DSA_87_SIGNING),
};
