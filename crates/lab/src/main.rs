//! Keyturn's simulator, fault runs, history generator and benchmarks.

fn main() {}
