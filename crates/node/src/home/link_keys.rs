//! `link/`: the keys by which a closed network's peers know that this node may read it.
//!
//! `own.json` names the keys that the node's validator or reader warrants, and the node keeps it current.
//! `certificate.json` names those that another validator does. The private keys are under no passphrase,
//! since they open nothing that is not on the same disk.

use std::path::{Path, PathBuf};

use keyturn_chain::pass::{KeyProofs, LinkCertificate};
use keyturn_crypto::{Hash, Scheme, SecretKey, Signer, try_signing};
use keyturn_mesh::LinkKeys;

use super::{Home, HomeError, KeyDir, files};

impl Home {
    fn link_dir(&self) -> PathBuf {
        self.dir().join("link")
    }

    fn link_key_dir(&self) -> KeyDir {
        KeyDir::new(self.link_dir(), None)
    }

    pub(crate) fn own_link_file(&self) -> PathBuf {
        self.link_dir().join("own.json")
    }

    /// The public file that another validator signs for this node.
    pub fn link_certificate_file(&self) -> PathBuf {
        self.link_dir().join("certificate.json")
    }

    /// The link keys that `file` names, if that exists.
    pub(crate) fn link_keys(&self, file: &Path) -> Result<Option<LinkKeys>, HomeError> {
        if !file.exists() {
            return Ok(None);
        }
        let LinkCertificate { keys, proofs } = read_certificate(file)?;
        let dir = self.link_key_dir();
        let held = dir.paths()?.into_iter().filter_map(|path| Some(dir.read(&path).ok()?.secret));
        let signer = keyturn_crypto::Keyring(held.collect()).signer(&keys);
        Ok(Some(LinkKeys { signer: signer.map_err(HomeError::at(file))?, warrants: proofs }))
    }

    /// Has `file` name `keys`, and erases those that it named before.
    pub(crate) fn write_link_keys(&self, file: &Path, keys: &LinkKeys) -> Result<(), HomeError> {
        let (dir, old) = (self.link_key_dir(), read_certificate(file).ok());
        keys.signer.secrets().iter().try_for_each(|secret| dir.add(secret.clone()).map(drop))?;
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

/// Puts the warrants of `signers` in `file`, in place of any others.
pub fn certify(
    file: &Path,
    network: &Hash,
    signers: &[Signer],
) -> Result<LinkCertificate, HomeError> {
    let mut certificate = read_certificate(file)?;
    let signed = try_signing(|| KeyProofs::sign(signers, network, &certificate.warrant()));
    certificate.proofs = signed.map_err(HomeError::at(file))?;
    files::write_json(file, &certificate).map_err(HomeError::at(file))?;
    Ok(certificate)
}
