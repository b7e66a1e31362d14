//! Submits transfers to a Keyturn network and verifies its answers.
