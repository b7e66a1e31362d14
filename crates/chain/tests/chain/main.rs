//! Certificates on every path that takes one, handovers, genesis and Merkle trees.

mod anchors;
mod certificates;
mod golden;
mod handovers;
mod merkle;
mod orders;
mod proof_files;
#[path = "../../../crypto/tests/crypto/vectors.rs"]
mod vectors;
mod version_7;
mod world;
