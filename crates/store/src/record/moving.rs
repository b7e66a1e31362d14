//! The two ways in which a record on another disk comes to count as intact. Its node or signer must be stopped.
//!
//! A move leaves one intact record at most, wherever it is cut short: the old one is void before all its contents
//! have left, and those fit only the one file that asked for them, which taking them replaces.

use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, encode};
use keyturn_crypto::Hash;
use keyturn_storage::{Record, Recovered};
use keyturn_verdict::SeatIds;

use super::mark::Mark;
use super::{SigningRecord, parse_preamble};
use crate::frame::Preamble;
use crate::label::FileId;
use crate::{Coverage, Found, Label, ValueFile};

/// A record on its way to another disk.
#[derive(BorshSerialize, BorshDeserialize)]
struct Parcel {
    to: Hash,
    label: Label,
    records: Vec<Record>,
    ids: Option<SeatIds>,
}

fn preamble() -> Preamble {
    Preamble::new(*b"sigp", Hash::default())
}

/// The void record names the parcel in place of a key, so it speaks for none. Any start changes its label.
fn label_after_sending(parcel: &[u8]) -> Label {
    Label { fresh_keys: vec![Hash::raw(parcel)], ..Label::default() }
}

fn refusal<T>(data: &Path, cause: &str) -> io::Result<T> {
    let cause = format!("{} {cause}", SigningRecord::path(data).display());
    Err(io::Error::new(io::ErrorKind::InvalidInput, cause))
}

impl SigningRecord {
    /// Takes the operator's word that the keys of this copy have never voted, and that no other copy will run.
    pub fn declare_unused(data: &Path) -> io::Result<()> {
        let (Found { recovered, label, .. }, spoilt) = Self::read(data)?;
        let label = label.unwrap_or_default();
        if spoilt.is_some() {
            return refusal(data, "is missing or damaged. Copy the whole directory");
        }
        if recovered.votes().next().is_some() {
            return refusal(data, "holds votes");
        }
        if recovered.lost || label.coverage.is_unknown() {
            return refusal(data, "counts as lost already. In a halt, use `keyturn resume`");
        }
        Self::create(data, &Recovered::default(), &label).map(drop)
    }

    /// Names this very file as the place for a record to move to, until it is next replaced.
    pub fn place(data: &Path) -> io::Result<Hash> {
        Self::require_telling_disk(data)?;
        let path = Self::path(data);
        if !path.exists() {
            Self::make_void(data, &Label::default())?;
        }
        Ok(Hash::raw(&encode(&(FileId::of(&path)?, fs_err::read(&path)?))))
    }

    /// Makes an intact record void, and writes it to `out` as a parcel that only the place `to` takes.
    /// A repeat writes the same parcel, until the void record is next opened.
    pub fn send(data: &Path, to: Hash, out: &mut impl io::Write) -> io::Result<()> {
        let Found { recovered: Recovered { records, lost, ids, .. }, label, is_copy } =
            Self::read(data)?.0;
        // It is of another kind than a parcel, since it is written while the record is still intact.
        let kept =
            ValueFile::new(data.join("signing.sent"), Preamble::new(*b"sigk", Hash::default()));
        let is_repeat = |(place, parcel): &(Hash, Vec<u8>)| {
            *place == to && label.as_ref() == Some(&label_after_sending(parcel))
        };
        if let Some((_, parcel)) = Some(kept.read_or_default()?).filter(is_repeat) {
            return out.write_all(&parcel);
        }
        let Some(label) = label.filter(|it| !(lost || is_copy || it.coverage.is_unknown())) else {
            return refusal(data, "is not intact, so it has nothing to hand on");
        };
        let mut parcel = preamble().to_bytes();
        preamble().framing().push(&mut parcel, 0, &Parcel { to, label, records, ids })?;
        kept.write(&(to, parcel.clone()))?;
        // A full disk so fails while the record is intact. Nobody takes a parcel that lacks its last byte.
        let (most, last) = parcel.split_at(parcel.len() - 1);
        out.write_all(most)?;
        Self::make_void(data, &label_after_sending(&parcel))?;
        out.write_all(last)
    }

    /// Takes what [`Self::send`] has made for this place. A repeat succeeds until the record is opened.
    pub fn receive(data: &Path, parcel: &[u8]) -> io::Result<()> {
        let frame = parcel.strip_prefix(&preamble().to_bytes()[..]);
        let parcel = frame.and_then(|it| borsh::from_slice(preamble().framing().split(it)?.1).ok());
        let Some(Parcel { to, label, records, ids }) = parcel else {
            return refusal(
                data,
                "stays as it is, since that file is damaged or is no sent record",
            );
        };
        let sent = Recovered { records, ids, ..Recovered::default() };
        let (Found { recovered: own, label: own_label, is_copy }, _) = Self::read(data)?;
        let has_it = (&own.records, &own.ids, own.lost) == (&sent.records, &sent.ids, false);
        if to != Self::place(data)? && !(has_it && own_label.as_ref() == Some(&label) && !is_copy) {
            return refusal(
                data,
                "is not the file that this was sent to, or has been opened since",
            );
        }
        let floor = sent.last_vote().map_or(Height::GENESIS, |last| last.height.back(1));
        let mut recent = own.votes().map(|vote| vote.statement).filter(|it| it.height >= floor);
        if recent.any(|own| sent.votes().all(|vote| vote.statement != own)) {
            return refusal(data, "holds votes that the sent record lacks");
        }
        if is_copy || own.lost {
            Self::condemn(data)?;
        }
        Self::create(data, &sent, &label).map(drop)
    }

    /// Replaces the mark with one by which only the present record is lost. A copied mark would
    /// also condemn the next record, if a crash came before that had its own.
    fn condemn(data: &Path) -> io::Result<()> {
        let path = Self::path(data);
        let preamble = parse_preamble(&path, &Preamble::bytes_of(&path)?)?;
        let mark = Mark::new(data, preamble.map(|it| it.owner).unwrap_or_default());
        mark.write(u64::MAX).and_then(|()| mark.sync())
    }

    fn make_void(data: &Path, label: &Label) -> io::Result<()> {
        let lost = Recovered { lost: true, ..Recovered::default() };
        // Release 0.4.0 trusts a lost and empty record of any other coverage at the first block.
        Self::create(data, &lost, &Label { coverage: Coverage::All, ..label.clone() }).map(drop)
    }
}
