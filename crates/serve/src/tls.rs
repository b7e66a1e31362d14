//! TLS toward callers, under a certificate of the operator's.

use std::future::pending;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use keyturn_files::files;
use rustls::client::verify_server_name;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;

/// An open connection's certificate is looked at this often, and more often as its end comes near.
const LONGEST_TRUST: Duration = Duration::from_secs(3600);

/// A server's side of TLS.
#[derive(Clone)]
pub struct TlsAcceptor {
    acceptor: tokio_rustls::TlsAcceptor,
    callers: Arc<dyn ClientCertVerifier>,
}

impl TlsAcceptor {
    /// The stream, and what waits for the end of its caller's certificate. With none, that waits for ever.
    pub(crate) async fn accept(
        &self,
        socket: TcpStream,
    ) -> io::Result<(TlsStream<TcpStream>, impl Future<Output = ()>)> {
        let stream = self.acceptor.accept(socket).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        let end = async move {
            let Some((own, others)) = chain.split_first() else { return pending().await };
            let mut ahead = LONGEST_TRUST;
            while ahead >= Duration::from_secs(1) {
                let then = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + ahead;
                match self.callers.verify_client_cert(own, others, UnixTime::since_unix_epoch(then))
                {
                    Ok(_) => tokio::time::sleep(ahead).await,
                    Err(_) => ahead /= 2,
                }
            }
        };
        Ok((stream, end))
    }
}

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
        .with_client_cert_verifier(callers.clone())
        .with_single_cert(chain, secret)
        .with_context(|| format!("cannot use {} with {}", certificate.display(), key.display()))?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    if client_ca.is_some() {
        // A session that is resumed shows no certificate, and would outlast the one that it began with.
        (config.session_storage, config.send_tls13_tickets) =
            (Arc::new(NoServerSessionStorage {}), 0);
    }
    Ok(TlsAcceptor { acceptor: Arc::new(config).into(), callers })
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
