//! `link/`: the keys by which a closed network's peers know that this node may read it.
//!
//! `own.json` names the keys that the node's validator or reader warrants, and the node keeps it current.
//! `certificate.json` names those that another validator does. The private keys read all later blocks,
//! so a node that has a passphrase keeps its own under that, in `sealed/`.

use std::path::{Path, PathBuf};

use itertools::Itertools;
use keyturn_chain::Committee;
use keyturn_chain::pass::{KeyProofs, LinkCertificate, LinkWarrant};
use keyturn_crypto::{Hash, Keyring, Keys, Scheme, SecretKey, Signer, try_signing};
use keyturn_files::{AnchorFile, passphrase_from_environment};
use keyturn_mesh::LinkKeys;

use super::{Home, HomeError, KeyDir, files};

impl Home {
    fn link_dir(&self) -> PathBuf {
        self.dir().join("link")
    }

    fn link_key_dir(&self) -> KeyDir {
        KeyDir::new(self.link_dir(), None)
    }

    /// Where the keys that `file` names belong, and whether that is under a passphrase.
    fn link_key_dir_of(&self, file: &Path) -> Result<(KeyDir, bool), HomeError> {
        let sealed = self.link_dir().join("sealed");
        Ok(match passphrase_from_environment(&sealed)?.filter(|_| file == self.own_link_file()) {
            Some(passphrase) => (KeyDir::new(sealed, Some(passphrase)), true),
            None => (self.link_key_dir(), false),
        })
    }

    pub(crate) fn own_link_file(&self) -> PathBuf {
        self.link_dir().join("own.json")
    }

    /// The public file that another validator signs for this node.
    pub fn link_certificate_file(&self) -> PathBuf {
        self.link_dir().join("certificate.json")
    }

    /// The newest that its node has verified. The node need not run.
    pub fn newest_committee(&self) -> Result<Committee, HomeError> {
        let genesis = self.genesis()?;
        let file = AnchorFile::new(self.dir(), genesis.hash());
        let anchor = file.read().map_err(HomeError::at(file.path()))?;
        Ok(anchor.map_or_else(|| genesis.committee(), |it| it.committee))
    }

    /// The signers of a certificate or a pass that leaves this validator's hands: its present keys together,
    /// and the same with its newest key of any scheme in their place or beside them. So a later rotation of
    /// any one key ends it for good. What each key had signed alone would count again once the rotated key's
    /// scheme was dropped.
    pub fn lending_signers(&self, keyring: &Keyring) -> Result<Vec<Signer>, HomeError> {
        let committee = self.newest_committee()?;
        let seated = Vec::from_iter(committee.members.iter().flat_map(|it| it.keys.iter()));
        let choices = |scheme: Scheme| {
            let own = || keyring.0.iter().filter(|it| it.public().scheme == scheme);
            let (present, newest) =
                (own().find(|it| seated.contains(&it.public())), own().next_back());
            let choices = [present.cloned(), newest.cloned()].into_iter();
            choices
                .dedup_by(|a, b| {
                    a.as_ref().map(SecretKey::public) == b.as_ref().map(SecretKey::public)
                })
                .collect_vec()
        };
        let sets = Scheme::known().map(|it| choices(it.scheme)).multi_cartesian_product();
        Ok(sets.filter_map(|keys| Signer::new(keys.into_iter().flatten()).ok()).collect())
    }

    /// The link keys that `file` names, if that exists. One false warrant would spoil a link for all others.
    pub(crate) fn link_keys(
        &self,
        file: &Path,
        network: &Hash,
    ) -> Result<Option<LinkKeys>, HomeError> {
        if !file.exists() {
            return Ok(None);
        }
        let LinkCertificate { keys, proofs } = read_certificate(file)?;
        let warrant = LinkWarrant(keys.fingerprint());
        if proofs.0.iter().any(|it| it.keys.verify(network, &warrant, &it.signatures).is_err()) {
            return Err(HomeError::at(file)("it is damaged, or of another network"));
        }
        let (dir, _) = self.link_key_dir_of(file)?;
        let held = dir.paths()?.into_iter().filter_map(|path| Some(dir.read(&path).ok()?.secret));
        let signer = keyturn_crypto::Keyring(held.collect()).signer(&keys);
        Ok(Some(LinkKeys { signer: signer.map_err(HomeError::at(file))?, warrants: proofs }))
    }

    /// Has `file` name `keys`, and erases those that it named before.
    pub(crate) fn write_link_keys(&self, file: &Path, keys: &LinkKeys) -> Result<(), HomeError> {
        let (dir, old) = (self.link_key_dir(), read_certificate(file).ok());
        let (own, is_sealed) = self.link_key_dir_of(file)?;
        // They may be under an earlier passphrase, beside which no key is written.
        for path in own.paths()?.into_iter().filter(|_| is_sealed) {
            std::fs::remove_file(&path).map_err(HomeError::at(&path))?;
        }
        keys.signer.secrets().iter().try_for_each(|secret| own.add(secret.clone()).map(drop))?;
        let certificate =
            LinkCertificate { keys: keys.signer.keys(), proofs: keys.warrants.clone() };
        files::write_json(file, &certificate).map_err(HomeError::at(file))?;
        let is_old = |key| old.iter().flat_map(|it| it.keys.iter()).any(|it| *it == key);
        let held = dir.paths()?.into_iter().filter_map(|path| dir.read(&path).ok());
        held.filter(|it| is_old(it.secret.public().clone())).try_for_each(|it| dir.erase(&it))
    }

    /// Makes new link keys, whose [file](Self::link_certificate_file) has yet to be [certified](certify).
    pub fn new_link_keys(&self, scheme: Scheme) -> Result<(), HomeError> {
        let (signer, warrants) = (SecretKey::generate(scheme).into(), KeyProofs::default());
        self.write_link_keys(&self.link_certificate_file(), &LinkKeys { signer, warrants })
    }
}

fn read_certificate(file: &Path) -> Result<LinkCertificate, HomeError> {
    files::read_json(file, "a certificate of link keys")
}

/// The link keys that a certificate's `file` names.
pub fn certified_keys(file: &Path) -> Result<Keys, HomeError> {
    Ok(read_certificate(file)?.keys)
}

/// Puts the warrants of these signers in `file`, in place of any others.
pub fn certify(file: &Path, network: &Hash, signers: Vec<Signer>) -> Result<Keys, HomeError> {
    let (keys, signers) = (certified_keys(file)?, Warrantors::new(signers, &[]));
    let proofs = signers.warrant(network, &keys).map_err(HomeError::at(file))?;
    let certificate = LinkCertificate { keys, proofs };
    files::write_json(file, &certificate).map_err(HomeError::at(file))?;
    Ok(certificate.keys)
}

/// Someone's keys, in the order in which they get the room that a peer has for warrants.
pub struct Warrantors {
    /// Those that the chain names. They always sign.
    named: Vec<Signer>,
    /// The chain may name these in blocks that the node lacks, as it does a newcomer's.
    others: Vec<Signer>,
}

impl Warrantors {
    /// `named` has the fingerprints of the keys that the chain names, with the most urgent first.
    pub fn new(signers: Vec<Signer>, named: &[Hash]) -> Self {
        let rank = |signer: &Signer| {
            let own = Vec::from_iter(signer.secrets().iter().map(|it| it.public().fingerprint()));
            named.iter().position(|it| own.contains(it))
        };
        let (mut named, others): (Vec<_>, _) =
            signers.into_iter().partition(|it| rank(it).is_some());
        named.sort_by_cached_key(rank);
        Self { named, others }
    }

    /// The named ones, and the others.
    pub(crate) fn keys(&self) -> [Vec<Keys>; 2] {
        [&self.named, &self.others].map(|it| it.iter().map(Signer::keys).collect())
    }

    /// As many warrants of `link_keys` as a peer keeps. A stray key that cannot sign is left out.
    pub fn warrant(&self, network: &Hash, link_keys: &Keys) -> anyhow::Result<KeyProofs> {
        let (warrant, mut proofs) = (LinkWarrant(link_keys.fingerprint()), Vec::new());
        let all = self.named.iter().chain(&self.others);
        for (place, signer) in all.enumerate() {
            match try_signing(|| KeyProofs::sign(std::slice::from_ref(signer), network, &warrant)) {
                Ok(KeyProofs(new)) if LinkKeys::have_room_for(proofs.iter().chain(&new)) => {
                    proofs.extend(new)
                }
                Err(error) if place < self.named.len().max(1) => return Err(error.into()),
                _ => {}
            }
        }
        Ok(KeyProofs(proofs))
    }
}
