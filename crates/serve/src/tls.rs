//! TLS toward callers, under a certificate of the operator's.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use keyturn_files::files;
use rustls::client::verify_server_name;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{RootCertStore, ServerConfig};

use crate::server::TlsAcceptor;

/// A server's own certificate.
pub struct Certificate(CertificateDer<'static>);

impl Certificate {
    /// Reads the first of a chain in PEM.
    pub fn read(path: &Path) -> Result<Self> {
        Ok(Self(certificates(path)?.swap_remove(0)))
    }

    /// Whether it is issued for `host`, which is a name or an address.
    pub fn is_for(&self, host: &str) -> bool {
        let both = ParsedCertificate::try_from(&self.0).ok().zip(ServerName::try_from(host).ok());
        both.is_some_and(|(parsed, name)| verify_server_name(&parsed, &name).is_ok())
    }
}

/// Reads a chain of certificates and its private key, both in PEM. With `client_ca`, each caller must
/// show a certificate that one of the authorities in that file has issued.
pub fn read_tls(certificate: &Path, key: &Path, client_ca: Option<&Path>) -> Result<TlsAcceptor> {
    let chain = certificates(certificate)?;
    let callers =
        client_ca.map_or_else(|| Ok(WebPkiClientVerifier::no_client_auth()), issued_by)?;
    let secret = PrivateKeyDer::from_pem_slice(&files::read(key)?);
    let secret = secret.with_context(|| format!("{} holds no private key", key.display()))?;
    let mut config = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(callers)
        .with_single_cert(chain, secret)
        .with_context(|| format!("cannot use {} with {}", certificate.display(), key.display()))?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(config).into())
}

fn issued_by(authorities: &Path) -> Result<Arc<dyn ClientCertVerifier>> {
    let mut roots = RootCertStore::empty();
    for root in certificates(authorities)? {
        roots.add(root).with_context(|| format!("cannot use {}", authorities.display()))?;
    }
    Ok(WebPkiClientVerifier::builder_with_provider(roots.into(), default_provider().into())
        .build()?)
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_slice_iter(&files::read(path)?).collect::<Result<Vec<_>, _>>();
    let all = all.ok().filter(|it| !it.is_empty());
    all.with_context(|| format!("{} holds no certificate", path.display()))
}
