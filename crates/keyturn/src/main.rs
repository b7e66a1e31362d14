//! The Keyturn command line.

fn main() {}
