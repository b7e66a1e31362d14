//! Archives in a directory, which runs the same code as a bucket.

mod index;
mod series;
mod support;
