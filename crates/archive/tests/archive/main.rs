//! Archives in a directory, which runs the same code as a bucket.

mod branches;
mod claim;
mod clouds;
mod excerpts;
mod golden;
mod index;
mod references;
mod series;
mod sim;
mod support;
