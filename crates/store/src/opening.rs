//! What a start makes of the signing record that it finds. This does no I/O, so the simulator runs it too.

use std::io;
use std::path::Path;

use keyturn_chain::ValidatorId;
use keyturn_crypto::Hash;
use keyturn_storage::Recovered;
use keyturn_verdict::SeatIds;

use crate::{Coverage, Label};

/// Who opens a node's record.
#[derive(Debug, Clone, Copy)]
pub struct Keeper {
    pub network: Hash,
    /// `None` for a follower.
    pub validator: Option<ValidatorId>,
    /// Stands for the signer that holds the keys.
    pub signer: Option<Hash>,
}

/// A record's file as it is.
#[derive(Debug)]
pub struct Found {
    /// What could be saved. It is lost if the file is marked so, missing or damaged.
    pub recovered: Recovered,
    /// `None` if an earlier release wrote it.
    pub label: Option<Label>,
    /// Whether it was written as another file.
    pub is_copy: bool,
}

impl Found {
    /// What a node's start writes in its place. A record that may lack votes of the `keeper` gets the mark
    /// of a lost one, and keeps what could be saved. Another validator's or network's is refused.
    /// `random` becomes this start's id, and `path` names the file in messages.
    pub fn open_for_node(
        self,
        keeper: Keeper,
        random: [u8; 16],
        path: &Path,
    ) -> io::Result<(Recovered, Label)> {
        let Self { mut recovered, label, is_copy } = self;
        let is_unused = recovered.votes().next().is_none();
        // An earlier release did not write down which signer served it, and wrote empty records for
        // followers and for keys that had signed elsewhere.
        let is_unplaced = label.is_none() && (keeper.signer.is_some() || is_unused);
        let label = label.unwrap_or_default();
        let signers = recovered.votes().map(|vote| vote.signer);
        if let Some((other, own)) =
            signers.zip(keeper.validator.into_iter().cycle()).find(|(a, b)| a != b)
        {
            return Err(io::Error::other(format!(
                "{} holds the votes of validator {other}, and this is validator {own}. Correct \
                 `validator` in config.toml. Or, if the file came from another node, delete it",
                path.display()
            )));
        }
        let is_foreign = label.network.is_some_and(|last| last != keeper.network);
        if is_foreign && !is_unused {
            return Err(io::Error::other(format!(
                "{} holds votes of another network. Correct genesis.json. Or, if that network was \
                 a rehearsal, delete the record",
                path.display()
            )));
        }
        let doubt = match keeper {
            Keeper { validator: None, .. } => Some("is a follower's"),
            _ if is_foreign => Some("was kept for another network"),
            _ if label.signer.is_some_and(|last| Some(last) != keeper.signer) => Some(
                "was kept beside another signer (reset that one's guard, and stop its standbys)",
            ),
            _ => None,
        };
        if let Some(why) = doubt.or(is_copy.then_some("is a copy")) {
            if keeper.validator.is_some() {
                tracing::warn!(path = %path.display(), "the signing record {why}, so it may lack votes");
            }
            recovered.lost = true;
        }
        recovered.lost |= is_unplaced;
        recovered.fresh_keys = if is_unused { label.fresh_keys } else { Vec::new() };
        let stored = recovered.ids.take().filter(|_| doubt.is_none() && !is_copy);
        // A signer offers ids of its own. Beside one, this record only keeps those from before.
        let has_ids = keeper.validator.is_some() && (keeper.signer.is_none() || stored.is_some());
        recovered.ids = has_ids.then(|| SeatIds::start(stored, random));
        let label = Label {
            coverage: Coverage::All,
            signer: keeper.signer,
            fresh_keys: recovered.fresh_keys.clone(),
            network: Some(keeper.network),
            validator: None,
        };
        Ok((recovered, label))
    }

    /// The same for a signer's record, which must not be lost. `signer` stands for its credentials.
    pub fn open_for_signer(
        self,
        signer: Option<Hash>,
        random: [u8; 16],
        path: &Path,
    ) -> (Recovered, Label) {
        let Self { mut recovered, label, is_copy } = self;
        let is_empty = recovered.records.is_empty();
        // An earlier release's guard does not say whether it was reset, or its keys imported.
        let unlabelled = if is_empty { Coverage::Unknown } else { Coverage::All };
        let label = label.unwrap_or(Label { coverage: unlabelled, ..Label::default() });
        let is_anothers = label.signer.is_some() && label.signer != signer;
        if is_anothers || is_copy {
            let why = if is_anothers { "was made with other credentials" } else { "is a copy" };
            tracing::warn!("{} {why}, so it may lack votes", path.display());
            recovered.ids = None;
        }
        recovered.ids = Some(SeatIds::start(recovered.ids, random));
        let is_unknown = is_anothers || is_copy || label.coverage.is_unknown();
        let coverage = if is_unknown { Coverage::Unknown } else { label.coverage };
        let fresh_keys =
            if is_empty && coverage == Coverage::All { label.fresh_keys } else { Vec::new() };
        (
            recovered,
            Label { coverage, signer, fresh_keys, network: None, validator: label.validator },
        )
    }
}
