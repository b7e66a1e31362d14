//! Raw DEFLATE that starts from a dictionary of the messages' tags. Those are most of a short document.

use zlib_rs::{Deflate, DeflateFlush, Inflate, InflateFlush, Status};

/// Every letter on a chain needs these bytes, so they never change.
const DICTIONARY: &[u8] = include_bytes!("dictionary.txt");
const LEVEL: i32 = 6;
const WINDOW_BITS: u8 = 15;

pub(crate) fn pack(bytes: &[u8]) -> Vec<u8> {
    let mut deflate = Deflate::new(LEVEL, false, WINDOW_BITS);
    deflate.set_dictionary(DICTIONARY).expect("a new stream takes one");
    let mut packed = vec![0; zlib_rs::compress_bound(bytes.len())];
    let status = deflate.compress(bytes, &mut packed, DeflateFlush::Finish);
    assert_eq!(status, Ok(Status::StreamEnd), "it has room for the longest output");
    packed.truncate(deflate.total_out() as usize);
    packed
}

/// `None` unless `packed` is one whole stream of at most `limit` bytes.
pub(crate) fn unpack(packed: &[u8], limit: usize) -> Option<Vec<u8>> {
    let mut inflate = Inflate::new(false, WINDOW_BITS);
    inflate.set_dictionary(DICTIONARY).expect("a new stream takes one");
    let mut bytes = Vec::new();
    while inflate.total_out() as usize == bytes.len() && bytes.len() <= limit {
        let (read, written) = (inflate.total_in() as usize, bytes.len());
        bytes.resize((4 * written).max(4 << 10).min(limit + 1), 0);
        let status =
            inflate.decompress(&packed[read..], &mut bytes[written..], InflateFlush::NoFlush);
        if status.ok()? == Status::StreamEnd {
            bytes.truncate(inflate.total_out() as usize);
            return Some(bytes).filter(|it| it.len() <= limit);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn bytes_of_any_length_and_kind_unpack_only_whole_and_within_the_limit() {
        let mut random = StdRng::seed_from_u64(1);
        for length in [0, 1, 700, 4095, 4096, 4097, 16_384, 70_000] {
            for letters in [1, 4, 255] {
                let bytes = Vec::from_iter((0..length).map(|_| random.random_range(0..=letters)));
                let packed = pack(&bytes);
                assert_eq!(unpack(&packed, length), Some(bytes));
                assert!(length == 0 || unpack(&packed, length - 1).is_none());
                assert_eq!(unpack(&packed[..packed.len() - 1], length), None);
            }
        }
    }
}
