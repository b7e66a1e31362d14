//! Erasing a validator's keys.
//!
//! A key is erased only if a committee held it, and a later one, which has committed a block, does
//! not. Both are verified. Until that block, the handover may have to be decided again under the old
//! key. So it may after a restore, until the node's archive has that block. And a key that no committee
//! has held may be on its way to one, in a message or a request.

use std::collections::{HashMap, HashSet};

use keyturn_api::Status;
use keyturn_chain::control::view::GovernanceView;
use keyturn_chain::{Checkpoints, Committee, Height};
use keyturn_client::{Light, Options};
use keyturn_crypto::{Hash, PublicKey, Scheme};
use keyturn_files::AnchorFile;
use keyturn_node::home::KeyFile;
use keyturn_signer::{Erased, has_known_owner};

use super::link::PAUSE;
use super::{OperatorClient, REFUSED, proposals};
use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::output::progress;

const NO_OWNER: &str = "names no owner, so it may be another signer's or a wallet's; if it is not, \
                        erase it with the token's own tool";
const NEVER_SERVED: &str = "has been in no committee, so it may be on its way to one; if it is not, \
                            remove it by hand";

impl OperatorClient {
    /// Erases the keys of `scheme` that have had their day, or only the one with this `number`.
    pub async fn retire(&self, scheme: Scheme, number: Option<u32>) -> Result<Vec<KeyFile>> {
        let mut files = self.files(scheme)?;
        let mut in_memory = self.keys.list_usable().code(BAD_INPUT)?;
        in_memory.retain(|key| {
            key.secret.public().scheme == scheme
                && files.iter().all(|it| fingerprint(it) != fingerprint(key))
        });
        files.extend(in_memory);
        files.retain(|file| number.is_none_or(|number| number == file.number));
        // A node that is cut off would speak of a schedule that has since moved on.
        self.link.until_current().await?;
        let view = self.view().await?;
        let (mut kept, mut spent) = (Vec::new(), Vec::new());
        for file in files {
            match use_of(&view, file.secret.public()) {
                Some(what) => kept.push((file, format!("is still needed: {what}"))),
                None if !has_known_owner(&file) => kept.push((file, NO_OWNER.to_owned())),
                None => spent.push(file),
            }
        }
        if !spent.is_empty() {
            let (present, past) = self.verified_uses(&spent, view.height).await?;
            let Status { archived, archive_trouble, .. } = self.link.status().await?;
            for file in std::mem::take(&mut spent) {
                let why = match (past.get(&fingerprint(&file)), archived) {
                    _ if present.contains(&fingerprint(&file)) => {
                        "is still needed: a verified committee holds it".to_owned()
                    }
                    (None, _) => NEVER_SERVED.to_owned(),
                    (Some(&end), Some(archived)) if archived < end => format!(
                        "must stay, since a restore from the node's archive, which ends at block \
                         {archived}, would need it. Try again once the archive has block {end}"
                    ),
                    // `archived` does not fall when the archive loses what it had.
                    (Some(end), _) if let Some(trouble) = &archive_trouble => format!(
                        "must stay, since a restore from the node's archive may need it: {trouble}. \
                         Try again once that is mended. If it cannot be, export the chain beyond \
                         block {end}, and remove the key by hand"
                    ),
                    (Some(end), _) => {
                        progress(format_args!(
                            "A backup of the chain that ends before block {end} cannot go on without {}",
                            file.path.display()
                        ));
                        spent.push(file);
                        continue;
                    }
                };
                kept.push((file, why));
            }
        }

        let line = |(file, why): &(KeyFile, String)| format!("{} {why}", file.path.display());
        if spent.is_empty() && !kept.is_empty() {
            return Err(failure(REFUSED, Vec::from_iter(kept.iter().map(line)).join(". ")));
        }
        let is_in_use = |why: &str| why.starts_with("is still needed");
        kept.iter().filter(|(_, why)| !is_in_use(why)).for_each(|it| progress(line(it)));
        for file in &spent {
            if self.keys.erase(file)? == Erased::OneName {
                let name = file.path.display();
                progress(format_args!("warning: {name} was a link, so a copy of its key remains"));
            }
        }
        Ok(spent)
    }

    /// The fingerprints of those of `files` that a committee holds, from that of a block above
    /// `height` on, and of those that an earlier committee held, each with the first block after that.
    async fn verified_uses(
        &self,
        files: &[KeyFile],
        height: Height,
    ) -> Result<(HashSet<Hash>, HashMap<Hash, Height>)> {
        let light = self.light()?;
        let mut committee = loop {
            let tip = light.tip().await?.height;
            match light.schedule().signers_at(tip) {
                Ok(committee) if tip > height => break Committee::clone(committee),
                _ => tokio::time::sleep(PAUSE).await,
            }
        };
        let held_by = |committee: &Committee| {
            let keys = HashSet::<&PublicKey>::from_iter(
                committee.members.iter().flat_map(|member| member.keys.iter()),
            );
            Vec::from_iter(
                files.iter().filter(|it| keys.contains(it.secret.public())).map(fingerprint),
            )
        };
        let schedule = light.schedule();
        let later = schedule.committees().iter().filter(|it| it.number >= committee.number);
        let present = HashSet::from_iter(later.flat_map(|committee| held_by(committee)));
        let mut past = HashMap::new();
        let is_open = |past: &HashMap<Hash, Height>| {
            files
                .iter()
                .map(fingerprint)
                .any(|it| !present.contains(&it) && !past.contains_key(&it))
        };
        while committee.number > 0 && is_open(&past) {
            let end = committee.first_height;
            committee = self.committee_before(&light, &committee).await?;
            for key in held_by(&committee) {
                past.entry(key).or_insert(end);
            }
        }
        Ok((present, past))
    }

    /// Hashes vouch for it, so keys that have been broken since cannot forge it.
    async fn committee_before(&self, light: &Light, next: &Committee) -> Result<Committee> {
        if next.number == 1 {
            return Ok(light.genesis().committee());
        }
        let last = light.header(next.first_height.back(1)).await?;
        let committee = self.link.node().next_committee(last.height.back(1)).await?.committee.0;
        if committee.hash() != last.committee {
            let (url, height) = (self.link.node().url(), last.height);
            return Err(failure(
                "bad_answer",
                format!("{url} gave a wrong committee for {height}"),
            ));
        }
        Ok(committee)
    }

    /// A light client that starts from what the home's node trusts, and writes nothing.
    fn light(&self) -> Result<Light> {
        let anchor = AnchorFile::new(self.home.dir(), self.network).read().code(BAD_INPUT)?;
        let (genesis, url) = (self.home.genesis().code(BAD_INPUT)?, self.link.given_url());
        let published = self.home.published_checkpoint(&genesis).code(BAD_INPUT)?;
        let given = Checkpoints::of(self.home.config().code(BAD_INPUT)?.checkpoint, published);
        let mut trusted =
            Vec::from_iter(anchor.map(|it| it.block()).into_iter().chain(given.iter()));
        trusted.sort_by_key(|block| block.height);
        let checkpoint = trusted.pop();
        let options = Options { anchors: None, earlier_checkpoints: trusted, ..Options::default() };
        Ok(Light::with_options(genesis, checkpoint, &[url.to_owned()], options)?)
    }
}

/// What any validator or proposal needs `key` for, by the node's word. That can only save a key.
fn use_of(view: &GovernanceView, key: &PublicKey) -> Option<String> {
    if let Some((validator, state)) = view.holder_of(key) {
        return Some(format!("it is {state}, for validator {validator}"));
    }
    let names_it = |live: &&_| {
        proposals::derive(view, live).is_some_and(|proposal| {
            proposals::keys_in(&proposal.change).iter().any(|it| it.get(key.scheme) == Some(key))
        })
    };
    view.all_live().find(names_it).map(|live| format!("the proposal {} names it", live.proposal))
}

fn fingerprint(file: &KeyFile) -> Hash {
    file.secret.public().fingerprint()
}
