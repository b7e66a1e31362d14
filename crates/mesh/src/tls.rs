//! The mesh's use of [`keyturn_tls`].

use keyturn_crypto::Hash;
use rustls::{Connection, Error};

use super::fault::Fault;
use super::identity::Side;
use super::process::Dialect;

pub use keyturn_tls::Tls;

/// The names by which a process that speaks `dialect` says so in the handshake.
pub fn names(dialect: Dialect) -> Vec<Vec<u8>> {
    let spoken = Dialect::NAMES.into_iter().filter(|(it, _)| *it <= dialect);
    spoken.map(|(_, name)| name.to_vec()).collect()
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
    let agreed = Dialect::NAMES.into_iter().find(|it| Some(it.1) == connection.alpn_protocol());
    agreed.map(|(dialect, _)| dialect).ok_or(Fault::NoDialect)
}
