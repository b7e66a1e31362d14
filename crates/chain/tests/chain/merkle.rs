use keyturn_chain::merkle::{self, Levels};
use keyturn_crypto::Hash;
use serde_json::Value;

use crate::vectors;

/// RFC 9162's own recursive definition.
fn defined_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::raw(&[]),
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            Hash::raw(&[&[1][..], &defined_root(left).0, &defined_root(right).0].concat())
        }
    }
}

fn leaves(count: u8) -> Vec<Hash> {
    (0..count).map(|number| merkle::leaf(&number)).collect()
}

#[test]
#[ignore = "needs the public vectors in KEYTURN_VECTORS"]
fn the_public_inclusion_vectors_get_their_verdicts() {
    let cases = vectors::read("merkle-rfc6962-inclusion.jsonl", 98);
    // A hash of another length cannot even be put to the verifier.
    let hash = |value: &Value| vectors::bytes(value).try_into().ok().map(Hash);
    let verifies = |case: &Value| {
        let path: Vec<_> = case["path"].as_array()?.iter().map(hash).collect::<Option<_>>()?;
        let (index, size) = (case["index"].as_u64()?, case["size"].as_u64()?);
        merkle::verify(hash(&case["leaf_hash"])?, index, size, &path, &hash(&case["root"])?).ok()
    };
    for case in &cases {
        assert_eq!(case["valid"], verifies(case).is_some(), "{case}");
    }
}

#[test]
fn growing_and_whole_trees_have_the_root_that_the_standard_defines() {
    assert_eq!(merkle::leaf(&7u8), Hash::raw(&[0, 7]));
    for leaves in (0..70).map(leaves) {
        assert_eq!(merkle::root(leaves.clone()), defined_root(&leaves));
        assert_eq!(Levels::new(leaves.clone()).root(), defined_root(&leaves));
    }
}

#[test]
fn a_path_proves_its_own_leaf_at_its_own_place_and_nothing_else() {
    for leaves in (1..35).map(leaves) {
        let tree = Levels::new(leaves.clone());
        let proves = |leaf, at, path: &[Hash]| {
            merkle::verify(leaf, at as u64, tree.size(), path, &tree.root()).is_ok()
        };
        for (index, &leaf) in leaves.iter().enumerate() {
            let path = tree.path(index);
            for at in 0..=leaves.len() {
                assert_eq!(proves(leaf, at, &path), at == index);
            }
            assert!(!proves(merkle::leaf("other"), index, &path));
            assert!(!proves(leaf, index, &[&path[..], &[leaf]].concat()));
            for step in 0..path.len() {
                let mut changed = path.clone();
                changed[step].0[0] ^= 1;
                assert!(!proves(leaf, index, &changed) && !proves(leaf, index, &path[..step]));
            }
        }
    }
}

#[test]
fn pushing_many_leaves_at_once_gives_the_same_peaks() {
    let leaves = merkle::leaves(0..70_u32);
    for (first, end) in (0..=leaves.len()).flat_map(|end| (0..=end).map(move |first| (first, end)))
    {
        let mut frontier = merkle::Frontier::from_iter(leaves[..first].iter().copied());
        frontier.push_all(&leaves[first..end]);
        assert_eq!(frontier, leaves[..end].iter().copied().collect());
    }
}
