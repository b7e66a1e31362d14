//! ML-DSA-65.

use std::time::Duration;

use aws_lc_rs::signature::ML_DSA_65_SIGNING;

use super::ml_dsa::MlDsa;
use crate::registry::{Entry, FileForm, TokenForm};
use crate::{ProtocolVersion, Scheme};

pub const ENTRY: Entry = Entry {
    scheme: Scheme(2),
    name: "ml-dsa-65",
    since: ProtocolVersion(1),
    strength: 3,
    can_vote: true,
    key_len: 1952,
    signature_len: 3309,
    signing: Duration::from_micros(170),
    verifying: Duration::from_micros(62),
    oid: "2.16.840.1.101.3.4.3.18",
    file_form: FileForm::Tagged(0x80),
    token_form: TokenForm::MlDsa(2),
    algorithm: &MlDsa(&ML_DSA_65_SIGNING),
};
