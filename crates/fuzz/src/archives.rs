//! An archive whose objects have any names, and any frames under true checksums, is read without a panic.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use keyturn_archive::{Archive, Bucket, Catalog, Kind, Lineage, Location, Read, Store, Tables};
use keyturn_chain::{Body, Checkpoint, Genesis, Height, decode, encode};
use keyturn_crypto::Hash;
use keyturn_store::Preamble;

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/release-0.2");

/// An object's name and the tag of its kind, and a frame of it: its key and its payload.
type Frame = (String, [u8; 4], u64, Vec<u8>);

#[derive(Debug, Default)]
struct Objects(BTreeMap<String, Vec<u8>>);

impl Store for Objects {
    fn read(&self, reads: &[Read]) -> Vec<io::Result<(u64, Bytes)>> {
        Vec::from_iter(reads.iter().map(|(name, range)| {
            let whole = self.0.get(name).ok_or(io::ErrorKind::NotFound)?;
            let range =
                range.clone().map_or(0..whole.len(), |it| it.start as usize..it.end as usize);
            let bytes = whole.get(range).ok_or(io::ErrorKind::UnexpectedEof)?;
            Ok((bytes.len() as u64, Bytes::copy_from_slice(bytes)))
        }))
    }

    fn has(&self, name: &str) -> io::Result<bool> {
        Ok(self.0.contains_key(name))
    }

    fn list(&self, folders: &[String]) -> Vec<io::Result<Vec<String>>> {
        let within = |folder: &String| {
            let rests = self.0.keys().filter_map(|name| name.strip_prefix(folder));
            Ok(rests
                .filter_map(|rest| Some(rest.split('/').find(|it| !it.is_empty())?.into()))
                .collect())
        };
        folders.iter().map(within).collect()
    }

    fn put(&self, name: &str, _: Bytes, _: bool) -> io::Result<()> {
        panic!("a reader writes {name}");
    }
}

impl Lineage for Objects {
    fn end_of(&self, epoch: u64) -> io::Result<Checkpoint> {
        Ok(Checkpoint { height: Height(10 * epoch + 9), hash: Hash::default() })
    }
}

fn genesis() -> Genesis {
    serde_json::from_str(include_str!("../../../golden/release-0.2/genesis.json")).unwrap()
}

/// Bytes with no length before them.
struct Payload(Vec<u8>);

impl borsh::BorshSerialize for Payload {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

pub fn check(input: &[u8]) {
    let Ok(frames) = decode::<Vec<Frame>>(input) else { return };
    let (genesis, mut objects) = (genesis(), Objects::default());
    for (name, tag, key, payload) in frames {
        let preamble = Preamble::new(tag, genesis.hash());
        let bytes = objects.0.entry(name).or_insert(preamble.to_bytes());
        preamble.framing().push(bytes, key, &Payload(payload)).unwrap();
    }
    let objects = Arc::new(objects);
    let bucket = Bucket::over(objects.clone(), Location::Directory("any".into()), Arc::default());
    let archive = Archive::new(bucket, &genesis);
    Tables::new(archive.clone(), objects.clone()).bodies(&[(Height(1), None), (Height(19), None)]);
    let mut catalog = Catalog::read(vec![archive], &genesis).expect("each listing succeeds");
    drop((catalog.follow(objects.end_of(1).unwrap()), catalog.inventory()));
    for epoch in catalog.listed_epochs() {
        assert!(catalog.intact_run(epoch).map_or(true, |run| run.epoch == epoch));
        let bodies =
            catalog.series(Kind::Bodies, epoch).map(|it| it.items::<Body>(10 * epoch).count());
        drop((bodies, catalog.run(epoch), catalog.handover(epoch)));
    }
    for height in catalog.snapshot_heights() {
        drop(catalog.snapshot(height).map(Iterator::count));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (end, none) = (format!("{:012}-{}", 19, Hash::default()), Hash::default());
    let old = "headers/000000000001.headers";
    let run = std::fs::read(format!("{GOLDEN}/archive/{old}")).unwrap().split_off(70);
    let part = |kind| format!("parts/{end}/{:012}-{:012}-0.{kind}", 10, 19);
    let table = BTreeMap::from([(part("bodies"), vec![(19u64, 70u64, 4u32)])]);
    let frames: Vec<Frame> = vec![
        (old.to_owned(), *b"head", 19, run.clone()),
        (format!("manifests/{end}-{none}.headers"), *b"head", 19, run),
        (format!("manifests/{end}.snapshots"), *b"snap", 0, encode(&vec![0u8])),
        (part("bodies"), *b"body", 10, encode(&Body::default())),
        (part("table"), *b"plac", 0, encode(&table)),
    ];
    vec![encode(&frames[..1].to_vec()), encode(&frames)]
}
