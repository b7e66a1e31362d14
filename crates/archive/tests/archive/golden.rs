//! The objects that release 0.3 added. Every later build must write the same bytes, or nodes that
//! share an archive would take each other's indexes for damage.

use std::fs;
use std::path::Path;

use keyturn_archive::index::{EpochKeys, Span};
use keyturn_archive::{Archive, Kind, Location};
use keyturn_chain::{Body, Genesis, Height};

use crate::support::Scratch;

#[test]
fn parts_tables_and_indexes_keep_their_bytes() {
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden");
    let genesis = fs::read(golden.join("release-0.2/genesis.json")).unwrap();
    let genesis: Genesis = serde_json::from_slice(&genesis).unwrap();
    let old = Archive::open(&Location::Directory(golden.join("release-0.2/archive")), &genesis);
    let (old, scratch) = (old.unwrap(), Scratch::new());
    assert_eq!(old.network(), scratch.archive.network());
    let bodies =
        |epoch| old.series(Kind::Bodies, epoch).items::<Body>().unwrap().map(Result::unwrap);

    // Epoch 2 has a bulk. It is written in two parts.
    let (series, own) = (scratch.archive.series(Kind::Bodies, 2), Vec::from_iter(bodies(2)));
    let fill =
        |end| series.fill(20..end, |at| Ok(own.get(at as usize - 20)), |_, _| Ok(())).unwrap();
    fill(28);
    series.put_table(&Vec::from_iter(fill(30).places.into_iter().flatten())).unwrap();
    assert!(own.iter().any(|body| !body.transfers.is_empty()));
    let index = |epoch: u64| {
        let mut keys = EpochKeys::new(&scratch.archive, epoch, scratch.dir.path());
        // The later epochs repeat those bodies, to fill a tier.
        for (height, body) in (epoch * 10..).zip(own.iter()).filter(|(height, _)| *height > 0) {
            keys.add(Height(height), body).unwrap();
        }
        keys.put_index().unwrap()
    };
    let roots = Vec::from_iter((0..16).map(index));
    scratch.archive.put_tier(Span { tier: 1, number: 0 }, &roots).unwrap();

    for name in [
        "bodies/000000000002/000000000028.bodies",
        "bodies/000000000002/table",
        "index/0/000000000002.root",
        "index/0/000000000002/000000.pages",
        "index/1/000000000000.root",
        "index/1/000000000000/000000.pages",
    ] {
        let path = golden.join("archive-0.3").join(name);
        assert!(fs::read(scratch.path(name)).unwrap() == fs::read(path).unwrap(), "{name}");
    }
}
