//! The objects that release 0.3 added. A node keeps the roots of the indexes that it worked out, so
//! every later build must get the same bytes for an index.

use std::fs;
use std::path::Path;

use keyturn_archive::index::{EpochKeys, Span};
use keyturn_archive::{Archive, Kind, Location, Tables};
use keyturn_chain::{Body, Height, encode};

use crate::support::{Scratch, end_of, framed, genesis, lineage};

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden");

fn golden(name: &str) -> Vec<u8> {
    fs::read(Path::new(GOLDEN).join("archive-0.3").join(name)).unwrap()
}

/// Those of epoch 2, which has a bulk.
fn bodies() -> Vec<Body> {
    let old = Location::Directory(Path::new(GOLDEN).join("release-0.2/archive"));
    let series = Archive::open(&old, &genesis()).unwrap().series(Kind::Bodies, Height(20), &[]);
    let bodies = Vec::from_iter(series.unwrap().items::<Body>(20).map(Result::unwrap));
    assert!(bodies.iter().any(|body| !body.transfers.is_empty()));
    bodies
}

#[test]
fn an_old_table_leads_to_each_body_in_two_old_parts() {
    let (scratch, bodies) = (Scratch::new(), bodies());
    scratch.write("bodies/000000000002.bodies", &framed(*b"body", (20..28).zip(&bodies)));
    for name in ["bodies/000000000002/000000000028.bodies", "bodies/000000000002/table"] {
        scratch.write(name, &golden(name));
    }
    let wanted = Vec::from_iter((20..30).map(|height| (Height(height), None)));
    let found = Tables::new(scratch.archive.clone(), lineage()).bodies(&wanted);
    assert!(found.into_iter().map(Result::unwrap).eq(bodies.iter().map(encode)));
}

#[test]
fn indexes_keep_their_bytes() {
    let (scratch, bodies) = (Scratch::new(), bodies());
    let index = |epoch: u64| {
        let mut keys = EpochKeys::new(&scratch.archive, end_of(epoch), scratch.dir.path());
        // The other epochs repeat those bodies, to fill a tier.
        for (height, body) in (epoch * 10..).zip(&bodies).filter(|(height, _)| *height > 0) {
            keys.add(Height(height), body).unwrap();
        }
        keys.put_index().unwrap()
    };
    let roots = Vec::from_iter((0..16).map(index));
    scratch.archive.put_tier(Span { tier: 1, number: 0 }, &*lineage(), &roots).unwrap();
    for (epoch, name, old) in [
        (2, "index-0.root", "index/0/000000000002.root"),
        (2, "index-0-000000.pages", "index/0/000000000002/000000.pages"),
        (15, "index-1.root", "index/1/000000000000.root"),
        (15, "index-1-000000.pages", "index/1/000000000000/000000.pages"),
    ] {
        assert!(fs::read(&scratch.parts(epoch, name)[0]).unwrap() == golden(old), "{name}");
    }
}
