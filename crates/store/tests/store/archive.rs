use std::fs;
use std::io::ErrorKind;

use keyturn_chain::{HeaderRun, Height};
use keyturn_storage::{MemoryChain, Proofs};
use keyturn_store::{Archive, ArchiveWriter};
use tempfile::tempdir;

use crate::support::{Chain, body};

fn run_up_to(chain: &Chain, last: u64) -> HeaderRun {
    let mut memory = MemoryChain::new(&chain.genesis);
    chain.append(&mut memory, last);
    memory.header_run(0).unwrap().unwrap()
}

#[test]
fn an_open_epoch_grows_by_appending_and_only_with_its_own_history() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(9));
    let writer = ArchiveWriter::open(dir.path(), &chain.genesis).unwrap();
    let path = dir.path().join("headers/000000000000.headers");
    writer.put_run(run_up_to(&chain, 4)).unwrap();
    let first_bytes = fs::read(&path).unwrap();

    let mut other = run_up_to(&chain, 9);
    other.headers[2].time_ms += 1;
    assert!(writer.put_run(other).unwrap_err().to_string().contains("another history"));

    [9, 6].into_iter().for_each(|last| writer.put_run(run_up_to(&chain, last)).unwrap());
    assert!(fs::read(&path).unwrap().starts_with(&first_bytes));
    let archive = Archive::new(dir.path(), chain.genesis.hash());
    assert_eq!(archive.run(0).unwrap(), run_up_to(&chain, 9));
}

#[test]
fn a_file_that_is_cut_at_any_byte_is_short_and_not_bad_and_a_writer_completes_it() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(2));
    let writer = ArchiveWriter::open(dir.path(), &chain.genesis).unwrap();
    let complete = || {
        let mut bodies = writer.bodies(0).unwrap();
        while bodies.next_height() <= Height(2) {
            bodies.append(&body(bodies.next_height().0)).unwrap();
        }
        bodies.finish().unwrap();
    };
    complete();
    let path = dir.path().join("bodies/000000000000.bodies");
    let (whole, archive) =
        (fs::read(&path).unwrap(), Archive::new(dir.path(), chain.genesis.hash()));
    for cut in 0..whole.len() {
        fs::write(&path, &whole[..cut]).unwrap();
        match archive.bodies(0).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
            Ok(bodies) => assert!([body(1)].starts_with(&bodies)),
            Err(error) => assert_eq!(error.kind(), ErrorKind::UnexpectedEof),
        }
        complete();
        assert_eq!(fs::read(&path).unwrap(), whole);
    }
}
