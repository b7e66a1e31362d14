//! A bucket on loopback that can only be read, `s3://shelf/main`. A test chooses each answer's file.

use std::fs;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Output;

use crate::support::Sandbox;

/// It lists the files under `listed`. Returns its URL.
pub fn serve(listed: PathBuf, mut file_of: impl FnMut(&str) -> PathBuf + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let lines = BufReader::new(&client).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let Some(target) = head.first().and_then(|line| line.split(' ').nth(1)) else {
                continue;
            };
            let target = target.replace("%2F", "/");
            let body = match target.split_once("prefix=main/") {
                Some((_, rest)) => {
                    Ok(listing(&listed, rest.split('&').next().unwrap()).into_bytes())
                }
                None => fs::read(file_of(target.trim_start_matches("/shelf/main/"))),
            };
            let (status, body) = match body {
                Ok(body) => (200, body),
                Err(error) if error.kind() == ErrorKind::NotFound => (404, Vec::new()),
                Err(_) => (403, Vec::new()),
            };
            let fields = format!("connection: close\r\ncontent-length: {}", body.len());
            // A client may hang up once it has the head.
            let _ = write!(client, "HTTP/1.1 {status} -\r\n{fields}\r\n\r\n")
                .and_then(|()| client.write_all(&body));
        }
    });
    url
}

/// Runs a command for which `url` is the object store.
pub fn run(sandbox: &Sandbox, url: &str, words: &str) -> Output {
    sandbox
        .command(crate::support::BINARY)
        .args(words.split(' '))
        .envs([("AWS_ENDPOINT_URL", url), ("AWS_REGION", "us-east-1"), ("NO_PROXY", "*")])
        .envs(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(|name| (name, "unchecked")))
        .output()
        .unwrap()
}

fn listing(root: &Path, folder: &str) -> String {
    let (mut objects, mut folders) = (String::new(), String::new());
    for entry in fs::read_dir(root.join(folder)).into_iter().flatten().flatten() {
        let (name, file) = (entry.file_name().into_string().unwrap(), entry.metadata().unwrap());
        if file.is_file() {
            objects +=
                &format!("<Contents><Key>main/{folder}{name}</Key><Size>{}</Size>", file.len());
            objects += "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>";
        } else {
            folders +=
                &format!("<CommonPrefixes><Prefix>main/{folder}{name}/</Prefix></CommonPrefixes>");
        }
    }
    format!("<ListBucketResult>{objects}{folders}</ListBucketResult>")
}
