//! `archive.gaps`: what the archive lacks of each epoch, so that a restart hides no gap.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;
use keyturn_history::{Lack, Span};
use keyturn_store::{Preamble, ValueFile};

pub struct LackFile {
    file: ValueFile<BTreeMap<Span, Saved>>,
    saved: BTreeMap<Span, Saved>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Saved {
    bodies: Option<String>,
    signatures: Option<String>,
    snapshot: Option<String>,
    certificates: bool,
    /// Only release 0.3 reads these.
    unused: [bool; 3],
}

impl LackFile {
    pub fn open(data: &Path, network: Hash) -> io::Result<(Self, Vec<(u64, Lack)>)> {
        let file = ValueFile::new(data.join("archive.gaps"), Preamble::new(*b"agap", network));
        let saved: BTreeMap<Span, Saved> = file.read_or_default()?;
        let lack = |(span, saved): (Span, Saved)| {
            let Saved { bodies, signatures, snapshot, certificates, .. } = saved;
            (span.number, Lack { bodies, signatures, snapshot, certificates, ..Lack::default() })
        };
        let lacks = saved.clone().into_iter().filter(|it| it.0.tier == 0).map(lack).collect();
        Ok((Self { file, saved }, lacks))
    }

    pub fn save(&mut self, span: Span, lack: Option<Lack>) -> io::Result<()> {
        let new = lack.map(|Lack { bodies, signatures, snapshot, certificates, .. }| Saved {
            bodies,
            signatures,
            snapshot,
            certificates,
            unused: [false; 3],
        });
        if self.saved.get(&span) == new.as_ref() {
            return Ok(());
        }
        self.saved.remove(&span);
        self.saved.extend(new.map(|new| (span, new)));
        self.file.write(&self.saved)
    }
}
