//! The files, held against crashes and damage.

mod record;
