//! The programs that tests run.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use keyturn::localnet::{Init, Killed, Localnet};
use keyturn_crypto::ProtocolVersion;

pub const BINARY: &str = env!("CARGO_BIN_EXE_keyturn");
/// Generous, since tests share a slow machine. No test that passes waits this long.
pub const DEADLINE: Duration = Duration::from_secs(180);

/// The `keyturn` of release 0.4.1. A test that needs it is marked as ignored.
pub fn release() -> &'static str {
    static PROGRAM: LazyLock<String> = LazyLock::new(|| {
        std::env::var("KEYTURN_RELEASE_0_4").expect("`scripts/build-release 4fdc2947` makes it")
    });
    &PROGRAM
}

/// Release 0.4.1 makes and runs one that `is_old`, or whose protocol version this build does not run.
/// One that begins before version 7 cannot be closed, and so is open.
pub fn stopped_network(dir: &Path, init: &Init, is_old: bool) -> Localnet {
    let can_close = !is_old && init.protocol_version.is_none_or(|it| it >= ProtocolVersion::V7);
    let init = &Init { closed: init.closed && can_close, ..init.clone() };
    match is_old || init.protocol_version.is_some_and(|it| !it.is_live()) {
        true => Localnet::init_by(release().as_ref(), dir, init).unwrap().with_binary(release()),
        false => Localnet::init(dir, init).unwrap().with_binary(BINARY),
    }
}

/// Starts a server, and waits until it listens on this loopback port.
#[track_caller]
pub fn serving(command: &mut Command, port: u16) -> Killed {
    Killed::serving(command, port, DEADLINE).unwrap()
}

/// Runs nginx in `dir`, with a `site` that listens on `port`.
pub fn nginx(dir: &Path, site: &str, port: u16) -> Killed {
    let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let temporary = temporary.map(|kind| format!("{kind}_temp_path {kind};")).concat();
    let main = "daemon off; master_process off; pid nginx.pid; events { worker_connections 2000; }";
    let config = format!("{main} http {{ access_log off; {temporary}\n{site}}}");
    fs::write(dir.join("nginx.conf"), config).unwrap();
    let mut nginx = Command::new("nginx");
    serving(nginx.arg("-p").arg(dir).args(["-c", "nginx.conf", "-e", "nginx.log"]), port)
}
