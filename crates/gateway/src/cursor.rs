//! A place among an account's incoming payments, as one word that the caller keeps. Any copy of the
//! gateway takes it.

use keyturn_chain::AccountId;
use keyturn_client::Cursor;
use keyturn_crypto::Hash;

/// It ends in a checksum, since a cursor that was cut, or is another account's, would skip payments.
pub fn write(cursor: &Cursor) -> String {
    let Cursor { network, account, next, entries_hash } = cursor;
    let place = format!("{next}-{}", entries_hash.map(|it| it.to_string()).unwrap_or_default());
    let sum = Hash::raw(format!("{network}-{account}-{place}").as_bytes());
    format!("{place}-{}", hex::encode(&sum.0[..8]))
}

/// `None` unless [`write()`] gave `text` for this network and account.
pub fn read(text: &str, network: Hash, account: AccountId) -> Option<Cursor> {
    let mut parts = text.split('-');
    let (next, entries_hash) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok());
    Some(Cursor { network, account, next, entries_hash }).filter(|cursor| write(cursor) == text)
}
