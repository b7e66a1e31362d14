//! TLS toward the bank's own systems, under a certificate of the bank's.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use keyturn_files::files;
use keyturn_serve::server::TlsAcceptor;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{RootCertStore, ServerConfig};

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
