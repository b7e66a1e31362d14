//! Public test vectors: one JSON object a line, in the folder that `KEYTURN_VECTORS` names.

use std::io::Write;
use std::path::Path;
use std::{env, fs, io};

use serde_json::Value;

/// All `count` cases of `file`, or `None` if no folder is named.
pub fn read(file: &str, count: usize) -> Option<Vec<Value>> {
    let Some(folder) = env::var_os("KEYTURN_VECTORS") else {
        // Past the test harness, which hides what a passing test prints.
        writeln!(io::stderr().lock(), "skipped {file}: KEYTURN_VECTORS is not set").unwrap();
        return None;
    };
    let text = fs::read_to_string(Path::new(&folder).join(file)).unwrap();
    let cases: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(cases.len(), count, "{file}");
    Some(cases)
}

pub fn bytes(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}
