//! Keeps `docs/guarantees.md` true to the tests that exist.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// Adds the name of every test function under `path`.
fn find_tests(path: &Path, names: &mut BTreeSet<String>) {
    if path.is_dir() {
        path.read_dir().unwrap().for_each(|entry| find_tests(&entry.unwrap().path(), names));
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        let text = fs::read_to_string(path).unwrap();
        // CI runs ignored tests too, and their attribute stands between `#[test]` and the name.
        let lines: Vec<_> =
            text.lines().map(str::trim).filter(|line| !line.starts_with("#[ignore")).collect();
        let is_test = |line: &str| line == "#[test]" || line.starts_with("#[tokio::test");
        let heads = lines.windows(2).filter(|pair| is_test(pair[0])).map(|pair| pair[1]);
        let name = |head: &str| Some(head.split_once("fn ")?.1.split_once('(')?.0.to_owned());
        names.extend(heads.filter_map(name));
    }
}

#[test]
fn every_test_that_the_guarantees_name_exists() {
    let (crates, mut tests) = (Path::new(env!("CARGO_MANIFEST_DIR")).join(".."), BTreeSet::new());
    find_tests(&crates, &mut tests);
    let page = fs::read_to_string(crates.join("../docs/guarantees.md")).unwrap();
    // A test's name is a sentence, and no field or option has more than three words.
    let named: Vec<_> =
        page.split('`').skip(1).step_by(2).filter(|code| code.matches('_').count() >= 3).collect();
    let missing: Vec<_> = named.iter().filter(|name| !tests.contains(**name)).collect();
    assert!(!named.is_empty() && missing.is_empty(), "no such tests: {missing:?}");
}
