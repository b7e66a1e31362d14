//! The mesh's use of [`keyturn_tls`].

use keyturn_crypto::Hash;
use keyturn_protocol::Dialect;
use rustls::{Connection, Error};

use super::fault::Fault;
use super::identity::End;
use super::link::Opening;

pub use keyturn_tls::Tls;

/// TLS negotiates the dialect by these names (ALPN). The acceptor takes its first that the dialer offers.
const DIALECTS: [(Dialect, &[u8]); 2] =
    [(Dialect::Five, b"keyturn/5"), (Dialect::Four, b"keyturn/4")];

/// Names a link's second connection.
pub const FOR_VOTES: &[u8] = b"keyturn/5/votes";

/// The names of `newest` and all before it.
pub fn dialects(newest: Dialect) -> Vec<Vec<u8>> {
    DIALECTS.iter().filter(|(it, _)| *it <= newest).map(|(_, name)| name.to_vec()).collect()
}

pub fn begin(tls: &Tls, opening: Opening) -> Result<Connection, Error> {
    let mut connection: Connection = match opening {
        Opening::Dialled(_) => tls.dial()?.into(),
        Opening::ForVotes => tls.dial_for(vec![FOR_VOTES.to_vec()])?.into(),
        Opening::Accepted => tls.accept()?.into(),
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

pub fn is_for_votes(connection: &Connection) -> bool {
    connection.alpn_protocol() == Some(FOR_VOTES)
}

/// What one `end` of a vote connection shows to be of `link`. It is worth nothing at any other end, and
/// only the two ends of the link can derive it (RFC 8446, section 7.5).
pub fn tag(link: &Connection, end: End) -> Result<[u8; 32], Error> {
    let context = keyturn_chain::encode(&end);
    link.export_keying_material([0; 32], b"EXPORTER-keyturn-votes", Some(&context))
}
