//! The schemes against public vectors, and what signatures and key files guarantee.

mod key_files;
mod openssl;
mod owners;
mod schemes;
mod signatures;
mod vectors;
