//! Archives in a directory, which runs the same code as a bucket.

mod golden;
mod index;
mod series;
mod support;
