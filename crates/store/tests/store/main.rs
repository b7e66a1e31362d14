//! The files, held against crashes and damage.

mod batches;
mod chain;
mod crashes;
mod damage;
mod gap;
mod guard;
mod guides;
mod index;
mod record;
mod references;
mod retention;
mod scrub;
mod signatures;
mod staging;
mod support;
mod versions;
