//! What is sealed for the other bank (docs/specification/credit-transfers.md, "Sealing a message").

use std::sync::Arc;

use borsh::BorshDeserialize;
use keyturn_chain::{Dispatch, encode};
use keyturn_crypto::{Hash, Salt};

use crate::tree::Document;
use crate::{Error, Kind, Message, Result, packing, returns, telling};

pub const MAX_DOCUMENT_BYTES: usize = 128 << 10;
/// A packed length would tell of the names in it.
const PADDED_TO: usize = 128;
/// Leaves room for the cipher's tag.
const MAX_PADDED_BYTES: usize = Dispatch::MAX_CIPHERTEXT_BYTES - PADDED_TO;
pub(crate) const TOO_LONG: &str =
    "it is too long to deliver: it may have 128 KiB, and 31 KiB once compressed";
const STORED: u8 = 0;
const DEFLATED: u8 = 1;

/// A document with one transaction, and the salt of its commitment. Either bank can disclose it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Plaintext {
    pub salt: Salt,
    /// Such as `pacs.008`. A sender can put anything here.
    pub kind: String,
    pub document: String,
}

impl Plaintext {
    pub(crate) fn of(salt: Salt, kind: Kind, document: String) -> Self {
        Self { salt, kind: kind.name().to_owned(), document }
    }

    /// The bytes to seal.
    pub fn pack(&self) -> Result<Arc<[u8]>> {
        if self.document.len() <= MAX_DOCUMENT_BYTES {
            let packed = packing::pack(self.document.as_bytes());
            let mut bytes = encode(&(self.salt, &self.kind, DEFLATED, packed));
            bytes.resize(bytes.len().next_multiple_of(PADDED_TO), 0);
            if bytes.len() <= MAX_PADDED_BYTES {
                return Ok(bytes.into());
            }
        }
        Err(Error::new(TOO_LONG))
    }

    pub fn unpack(mut bytes: &[u8]) -> Result<Self> {
        let read = <(Salt, String, u8, Vec<u8>)>::deserialize(&mut bytes);
        let (salt, kind, packing, packed) = read.map_err(|_| Error::new("it is malformed"))?;
        let document = match packing {
            STORED => Some(packed).filter(|it| it.len() <= MAX_DOCUMENT_BYTES),
            DEFLATED => packing::unpack(&packed, MAX_DOCUMENT_BYTES),
            _ => None,
        };
        let document = document.and_then(|it| String::from_utf8(it).ok());
        let unread = || Error::new("it does not unpack to at most 128 KiB of UTF-8");
        Ok(Self { salt, kind, document: document.ok_or_else(unread)? })
    }

    pub(crate) fn known_kind(&self) -> Result<Kind> {
        let is_delivered = |it: &Kind| !matches!(it, Kind::Report | Kind::Enquiry);
        let unknown = || Error::new("it is no pacs.008, pacs.004, camt.056 or camt.029");
        Kind::named(&self.kind).filter(is_delivered).ok_or_else(unknown)
    }

    /// The part of the document that its commitment covers, in the form that is hashed.
    pub fn content(&self) -> Result<String> {
        let (kind, bytes) = (self.known_kind()?, self.document.as_bytes());
        Ok(match kind {
            Kind::Transfer => Message::parse(bytes)?.only_content()?,
            Kind::Return => Document::parse(bytes, kind)?.canonical(&returns::FREE),
            _ => Document::parse(bytes, kind)?.canonical(&telling::FREE),
        })
    }

    pub fn commitment(&self) -> Result<Hash> {
        Ok(self.salt.commit(&self.kind, &self.content()?))
    }
}
