//! TLS 1.3 with the hybrid key exchange X25519MLKEM768 and no other.
//!
//! Each process presents a raw key that it made at its start. That key only helps to tell one
//! process from another: who a peer is, it proves by signing or authenticating the session's exporter.

use std::sync::Arc;

use keyturn_crypto::Hash;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{
    CryptoProvider, SupportedKxGroup, WebPkiSupportedAlgorithms, aws_lc_rs as provider,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    ServerConnection, SignatureScheme,
};

#[derive(Clone)]
pub struct Tls {
    /// The hash of this process's key.
    pub key: Hash,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Tls {
    /// `names` are those of the application's protocols, for ALPN.
    pub fn new(names: Vec<Vec<u8>>) -> Result<Self, Error> {
        Self::with_key_exchange(names, vec![provider::kx_group::X25519MLKEM768])
    }

    pub fn with_key_exchange(
        names: Vec<Vec<u8>>,
        kx_groups: Vec<&'static dyn SupportedKxGroup>,
    ) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            kx_groups,
            cipher_suites: vec![provider::cipher_suite::TLS13_AES_256_GCM_SHA384],
            ..provider::default_provider()
        });
        let key = fresh_key(&provider)?;
        let key_hash = Hash::raw(key.end_entity_cert()?);
        let any_key = Arc::new(AnyKey(provider.signature_verification_algorithms));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(any_key.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        client.resumption = Resumption::disabled();
        client.enable_sni = false;
        client.alpn_protocols = names.clone();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(any_key)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        server.alpn_protocols = names;

        Ok(Self { key: key_hash, client: client.into(), server: server.into() })
    }

    /// Has it answer calls for one more protocol, which [`Self::dial`] does not offer.
    pub fn also_accepting(mut self, protocol: &[u8]) -> Self {
        Arc::make_mut(&mut self.server).alpn_protocols.push(protocol.to_vec());
        self
    }

    pub fn dial(&self) -> Result<ClientConnection, Error> {
        self.dial_for(self.client.alpn_protocols.clone())
    }

    pub fn dial_for(&self, protocols: Vec<Vec<u8>>) -> Result<ClientConnection, Error> {
        let name = ServerName::try_from("keyturn").expect("a valid name");
        ClientConnection::new_with_alpn(self.client.clone(), name, protocols)
    }

    pub fn accept(&self) -> Result<ServerConnection, Error> {
        ServerConnection::new(self.server.clone())
    }
}

fn fresh_key(provider: &CryptoProvider) -> Result<Arc<CertifiedKey>, Error> {
    let pair = aws_lc_rs::signature::Ed25519KeyPair::generate().and_then(|pair| pair.to_pkcs8());
    let pair = pair.map_err(|_| Error::FailedToGetRandomBytes)?;
    let der = PrivateKeyDer::Pkcs8(pair.as_ref().to_vec().into());
    let key = provider.key_provider.load_private_key(der)?;
    let public = key.public_key().expect("an Ed25519 key has a public half").to_vec();
    Ok(Arc::new(CertifiedKey::new(vec![public.into()], key)))
}

/// Accepts any raw key whose private half the peer holds.
#[derive(Debug)]
struct AnyKey(WebPkiSupportedAlgorithms);

/// The methods that rustls's two verifier traits have in common.
macro_rules! raw_key_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(message, &key, signed, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyKey {
    raw_key_signatures!();

    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for AnyKey {
    raw_key_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}
