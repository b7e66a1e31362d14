//! Strangers at both ports of a signer. All have one address, as behind a proxy.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use futures_util::future::join_all;
use keyturn_signer::Credential;

use crate::signer::{Signer, operating, succeed};
use crate::support::{Sandbox, ask, quick};

/// As docs/signer.md says.
const MOST_MEMORY: u64 = 100 << 20;

/// Opens many connections, sends as much of `bytes` on each as it takes, and reads nothing.
fn crowd(address: &str, bytes: &[u8]) -> Vec<TcpStream> {
    Vec::from_iter((0..200).map(|_| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_nonblocking(true).unwrap();
        _ = socket.write_all(bytes);
        socket
    }))
}

#[test]
fn strangers_that_read_nothing_take_little_memory_and_shut_out_no_scraper_or_operator() {
    let sandbox = Sandbox::new();
    sandbox.stopped_network(&quick(1));
    let (_signer, metrics) = Signer::with_metrics(&sandbox);
    crate::signer::move_key(&sandbox);
    let signing = Credential::read(&sandbox.path("signer/node.json")).unwrap().address;
    let url = format!("http://{metrics}/metrics");
    let client = || reqwest::Client::builder().no_proxy().tls_certs_only([]);

    let padding = "x".repeat(16_000);
    let long_head = format!("GET /metrics HTTP/1.1\r\npadding: {padding}\r\n\r\n");
    // A TLS record of the greatest length, which never ends.
    let handshake = [&[22, 3, 1, 64, 0][..], &[1; 16_000]].concat();
    ask(async {
        for round in 0..3 {
            let mut unread = Vec::new();
            let _sockets = match round {
                0 => crowd(&metrics, long_head.repeat(50).as_bytes()),
                1 => crowd(&signing, &handshake),
                _ => {
                    for _ in 0..40 {
                        let client = client().http2_prior_knowledge();
                        let client = client.http2_initial_stream_window_size(1).build()?;
                        let request = client.get(&url).timeout(Duration::from_secs(5));
                        let request = request.body(vec![0; 64 << 10]);
                        let sent = (0..500).map(|_| request.try_clone().unwrap().send());
                        unread.push(join_all(sent).await);
                    }
                    Vec::new()
                }
            };
            succeed(operating(&sandbox, "key list --home net/node0"));
            let scrape = client().build()?.get(&url).send().await?.text().await?;
            let name = "keyturn_signer_peak_resident_bytes ";
            let peak = scrape.lines().find_map(|line| line.strip_prefix(name)).expect(&scrape);
            assert!(peak.parse::<u64>()? < MOST_MEMORY, "round {round} took {peak} bytes");
        }
        Ok(())
    })
    .unwrap();
}
