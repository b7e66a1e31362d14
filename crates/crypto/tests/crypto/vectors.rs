//! Public test vectors: one JSON object a line, in the folder that `KEYTURN_VECTORS` names.
//! Tests that read them are ignored unless asked for, and then fail without the folder.

use std::path::Path;
use std::{env, fs};

use serde_json::Value;

/// All `count` cases of `file`.
pub fn read(file: &str, count: usize) -> Vec<Value> {
    let folder = env::var_os("KEYTURN_VECTORS").expect("KEYTURN_VECTORS names the vectors' folder");
    let text = fs::read_to_string(Path::new(&folder).join(file)).unwrap();
    let cases: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(cases.len(), count, "{file}");
    cases
}

pub fn bytes(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}
