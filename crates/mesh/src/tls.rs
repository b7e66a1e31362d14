//! The mesh's use of [`keyturn_tls`].

use keyturn_crypto::Hash;
use rustls::{Connection, Error};

use super::fault::Fault;
use super::identity::Side;

pub use keyturn_tls::Tls;

/// Names the set of messages that both ends of a link understand. TLS negotiates it, by ALPN.
const DIALECT: &[u8] = b"keyturn/4";

pub fn dialects() -> Vec<Vec<u8>> {
    vec![DIALECT.to_vec()]
}

pub fn begin(tls: &Tls, side: Side) -> Result<Connection, Error> {
    let mut connection: Connection = match side {
        Side::Dialer => tls.dial()?.into(),
        Side::Acceptor => tls.accept()?.into(),
    };
    // The outbox hands over a bounded amount, and only when the last has been written.
    connection.set_buffer_limit(None);
    Ok(connection)
}

/// The hash of the peer's key, and the secret that only the two ends of this finished handshake share.
pub fn session(connection: &Connection) -> Result<(Hash, [u8; 32]), Error> {
    let key = connection.peer_certificates().and_then(<[_]>::first);
    let key = Hash::raw(key.ok_or(Error::NoCertificatesPresented)?);
    Ok((key, connection.export_keying_material([0; 32], b"EXPORTER-keyturn-link", None)?))
}

pub fn require_dialect(connection: &Connection) -> Result<(), Fault> {
    (connection.alpn_protocol() == Some(DIALECT)).then_some(()).ok_or(Fault::NoDialect)
}
