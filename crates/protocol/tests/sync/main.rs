//! The executor and sync, on stores in memory and links with an 80 ms round trip.

mod backfill;
mod bad_peers;
mod behind;
mod catch_up;
mod executor;
mod forgers;
mod increments;
mod joining;
mod key_files;
mod network;
mod node;
mod passing;
mod pipeline;
mod references;
mod restarts;
mod serving;
mod signatures;
mod skipping;
mod thin_links;
mod under_load;
mod waste;
