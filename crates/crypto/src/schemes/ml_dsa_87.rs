//! ML-DSA-87, which protocol version 2 adds.

use std::time::Duration;

use aws_lc_rs::signature::ML_DSA_87_SIGNING;

use super::ml_dsa::MlDsa;
use crate::registry::{Entry, FileForm, TokenForm};
use crate::{ProtocolVersion, Scheme};

pub const ENTRY: Entry = Entry {
    scheme: Scheme(3),
    name: "ml-dsa-87",
    since: ProtocolVersion(2),
    strength: 5,
    can_vote: true,
    key_len: 2592,
    signature_len: 4627,
    signing: Duration::from_micros(230),
    verifying: Duration::from_micros(92),
    oid: "2.16.840.1.101.3.4.3.19",
    file_form: FileForm::Tagged(0x80),
    token_form: TokenForm::MlDsa(3),
    algorithm: &MlDsa(&ML_DSA_87_SIGNING),
};
