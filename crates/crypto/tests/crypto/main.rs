//! The schemes against public vectors, and what signatures and key files guarantee.

mod key_files;
#[cfg(feature = "protocol-2")]
mod openssl;
mod owners;
mod schemes;
mod signatures;
mod vectors;
