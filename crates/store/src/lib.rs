//! Keyturn's files: signing record, blocks, archives and snapshots.
