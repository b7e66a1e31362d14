//! Exports and audits the history of a Keyturn network.
