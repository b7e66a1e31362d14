//! TLS toward the bank's own systems, under a certificate of the bank's.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use keyturn_files::files;
use keyturn_serve::server::TlsAcceptor;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// Reads a chain of certificates and its private key, both in PEM.
pub fn read_tls(certificate: &Path, key: &Path) -> Result<TlsAcceptor> {
    let chain =
        CertificateDer::pem_slice_iter(&files::read(certificate)?).collect::<Result<_, _>>();
    let chain = chain.with_context(|| format!("{} holds no certificate", certificate.display()))?;
    let secret = PrivateKeyDer::from_pem_slice(&files::read(key)?);
    let secret = secret.with_context(|| format!("{} holds no private key", key.display()))?;
    let mut config = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, secret)
        .with_context(|| format!("cannot use {} with {}", certificate.display(), key.display()))?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(config).into())
}
