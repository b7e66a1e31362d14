//! The mesh's use of [`keyturn_tls`].

use keyturn_crypto::Hash;
use keyturn_protocol::Dialect;
use rustls::{Connection, Error};

use super::fault::Fault;
use super::identity::Side;

pub use keyturn_tls::Tls;

/// TLS negotiates the dialect by these names (ALPN). The acceptor takes its first that the dialer offers.
const DIALECTS: [(Dialect, &[u8]); 2] =
    [(Dialect::Five, b"keyturn/5"), (Dialect::Four, b"keyturn/4")];

/// The names of `newest` and all before it.
pub fn dialects(newest: Dialect) -> Vec<Vec<u8>> {
    DIALECTS.iter().filter(|(it, _)| *it <= newest).map(|(_, name)| name.to_vec()).collect()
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

pub fn dialect(connection: &Connection) -> Result<Dialect, Fault> {
    let named = DIALECTS.iter().find(|(_, name)| connection.alpn_protocol() == Some(name));
    named.map(|(dialect, _)| *dialect).ok_or(Fault::NoDialect)
}
