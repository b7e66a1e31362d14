//! What the clients of the three clouds send and conclude, against a mock on loopback.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, iter, thread};

use keyturn_archive::{Access, Archive, Bucket, Catalog, Kind, checked, is_cold, is_loss};

use crate::support::{end_of, genesis};

/// In place of a status: the request is granted, and its answer ends early.
const BROKEN_OFF: u16 = 0;

/// Answers each request by its head, which it gives in lower case. Returns its URL.
fn serve<B: AsRef<[u8]>>(answer: impl Fn(&str) -> (u16, B) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut client in listener.incoming().flatten().map(BufReader::new) {
            let head = head_of(&mut client);
            let sent = header(&head, "content-length").map_or(0, |it| it.parse().unwrap());
            io::copy(&mut client.by_ref().take(sent), &mut io::sink()).unwrap();
            let (status, body) = answer(&head);
            let (status, lacking) = if status == BROKEN_OFF { (200, 1) } else { (status, 0) };
            let length = body.as_ref().len() + lacking;
            let fields = format!("connection: close\r\ncontent-length: {length}");
            write!(client.get_mut(), "HTTP/1.1 {status} -\r\n{fields}\r\n\r\n").unwrap();
            // A client may hang up once it has the head.
            let _ = client.get_mut().write_all(body.as_ref());
        }
    });
    url
}

fn head_of(client: &mut impl BufRead) -> String {
    let lines = client.lines().map_while(Result::ok);
    Vec::from_iter(lines.take_while(|line| !line.is_empty())).join("\n").to_lowercase()
}

fn header<'a>(head: &'a str, name: &str) -> Option<&'a str> {
    head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
}

fn refusal(status: u16, code: &str) -> (u16, String) {
    (status, format!("<Error><Code>{code}</Code></Error>"))
}

/// As a node does.
fn open(scheme: &str, variables: &[(&str, &str)]) -> io::Result<Archive> {
    open_with(Access { repeats_for: Duration::ZERO, ..Access::default() }, scheme, variables)
}

fn open_with(access: Access, scheme: &str, variables: &[(&str, &str)]) -> io::Result<Archive> {
    let variables = variables.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    let location = format!("{scheme}://history/main").parse().unwrap();
    let access = Access { variables, requests: 4, ..access };
    Ok(Archive::new(Bucket::open(&location, access)?, &genesis()))
}

fn listing(keys: &[String]) -> (u16, String) {
    let object = |key| {
        let time = "<LastModified>2020-01-01T00:00:00Z</LastModified>";
        format!("<Contents><Key>main/{key}</Key><Size>0</Size>{time}</Contents>")
    };
    (200, format!("<Listing><Blobs/>{}</Listing>", String::from_iter(keys.iter().map(object))))
}

fn is_listing(head: &str) -> bool {
    head.contains("list-type") || head.contains("comp=list")
}

/// Writes one body of epoch 0, unless the archive has it.
fn write_a_part(archive: &Archive) -> io::Result<keyturn_archive::Filled> {
    write_a_body(archive, 1)
}

fn write_a_body(archive: &Archive, bytes: usize) -> io::Result<keyturn_archive::Filled> {
    let supply = checked(|_| Ok(Some(vec![7; bytes])));
    archive.fill((Kind::Bodies, &[end_of(0)]), 1..2, supply, &mut |_, _| Ok(()))
}

/// The variables that name the server at `url`, and those of fixed credentials.
fn settings<'a>(scheme: &str, url: &'a str) -> [Vec<(&'static str, &'a str)>; 2] {
    match scheme {
        "s3" => [
            vec![("AWS_ENDPOINT_URL", url)],
            vec![("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")],
        ],
        "gs" => [vec![("GOOGLE_BASE_URL", url)], vec![("GOOGLE_BEARER_TOKEN", "secret")]],
        _ => [
            vec![("AZURE_STORAGE_ENDPOINT", url), ("AZURE_STORAGE_ACCOUNT_NAME", "account")],
            vec![("AZURE_STORAGE_ACCOUNT_KEY", "c2VjcmV0")],
        ],
    }
}

/// Opening sends no request, so this reaches no address even if it fails.
#[test]
fn credentials_are_never_looked_for_where_no_variable_points() {
    let halves = vec![("AWS_ROLE_ARN", "role"), ("AZURE_CLIENT_ID", "client")];
    for scheme in ["s3", "gs", "az"] {
        let [server, _] = settings(scheme, "http://127.0.0.1:1");
        let refusal = open(scheme, &[server, halves.clone()].concat()).unwrap_err();
        assert!(refusal.to_string().contains("no credentials"), "{refusal}");
    }
}

#[test]
fn each_cloud_is_asked_only_to_create_and_a_missing_bucket_is_no_missing_object() {
    for (scheme, condition, no_bucket) in [
        ("s3", "if-none-match: *", "NoSuchBucket"),
        ("gs", "x-goog-if-generation-match: 0", "NoSuchBucket"),
        ("az", "if-none-match: *", "ContainerNotFound"),
    ] {
        let (writes, written) = mpsc::channel();
        let url = serve(move |head| match head.split_once(' ').unwrap() {
            ("put", _) => {
                writes.send(head.to_owned()).unwrap();
                refusal(412, "PreconditionFailed")
            }
            _ if is_listing(head) => listing(&[]),
            (_, rest) if rest.contains("genesis") => refusal(404, no_bucket),
            _ => refusal(404, "NoSuchKey"),
        });
        let archive = open(scheme, &settings(scheme, &url).concat()).unwrap();
        let error = archive.claimed_network().unwrap_err();
        assert!(!is_loss(&error) && error.to_string().contains(no_bucket), "{scheme}: {error}");

        // Another writer was quicker, which is no failure. The object is then read back.
        let error = write_a_part(&archive).unwrap_err();
        assert!(error.to_string().contains("does not read back"), "{scheme}: {error}");
        let [write] = &Vec::from_iter(written.try_iter())[..] else { panic!("{scheme}") };
        assert!(write.lines().any(|line| line == condition), "{write}");
        // A bucket with Object Lock takes no write without one.
        assert!(scheme != "s3" || header(write, "x-amz-checksum-sha256").is_some(), "{write}");
    }
}

#[test]
fn credentials_that_expire_are_renewed_and_a_failure_to_renew_them_is_no_loss() {
    /// The issuer is down while the generation is this.
    const DOWN: u32 = 3;
    let generation = Arc::new(AtomicU32::new(1));
    let current = generation.clone();
    let url = serve(move |head| {
        let current = current.load(SeqCst);
        let token = format!("token-{current}");
        match (head.starts_with("get /issuer"), current) {
            (true, DOWN) => (404, format!("no role for {head}")),
            (true, _) => {
                // Only the last outlives the test.
                let year = if current > DOWN { 9999 } else { 2000 };
                let credentials = serde_json::json!({
                    "AccessKeyId": "id", "SecretAccessKey": "secret", "Token": token,
                    "Expiration": format!("{year}-01-01T00:00:00Z"),
                });
                (200, credentials.to_string())
            }
            _ if header(head, "x-amz-security-token") == Some(&token) => refusal(404, "NoSuchKey"),
            _ => (400, format!("expired: {head}")),
        }
    });
    let (identity, issuer) = (tempfile::NamedTempFile::new().unwrap(), format!("{url}/issuer"));
    std::fs::write(&identity, "token-of-the-pod").unwrap();
    let variables = [
        ("AWS_ENDPOINT_URL", &*url),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &issuer),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", identity.path().to_str().unwrap()),
    ];
    let archive = open("s3", &variables).unwrap();
    let read_in = |now| {
        generation.store(now, SeqCst);
        archive.claimed_network()
    };
    let assert_harmless = |error: io::Error| {
        assert!(!is_loss(&error) && !error.to_string().contains("token-"), "{error}");
    };
    assert_eq!([1, 2].map(|now| read_in(now).unwrap()), [None; 2]);
    assert_harmless(read_in(DOWN).unwrap_err());
    assert_eq!(read_in(DOWN + 1).unwrap(), None);
    // The store revokes credentials that have yet to expire, and quotes them.
    assert_harmless(read_in(DOWN + 2).unwrap_err());
}

#[test]
fn an_audit_finds_each_committee_of_the_epochs_that_are_uploaded_as_it_starts() {
    // A node of release 0.3 uploads the handover to epoch 1, and that epoch, just after the handovers are listed.
    let listings = AtomicU32::new(0);
    let url = serve(move |head| {
        let (kind, epochs) = match head {
            _ if !is_listing(head) => return refusal(404, "NoSuchKey"),
            _ if head.contains("handovers") => ("handovers", 1..1 + listings.fetch_add(1, SeqCst)),
            _ if head.contains("headers%2f") => ("headers", 0..1 + listings.load(SeqCst)),
            _ => return listing(&["index".to_owned()]),
        };
        listing(&Vec::from_iter(epochs.map(|epoch| format!("{kind}/{epoch:012}.{kind}"))))
    });
    let archive = open("s3", &settings("s3", &url).concat()).unwrap();
    let inventory = Catalog::read(vec![archive], &genesis()).unwrap().inventory().unwrap();
    assert_eq!((inventory.last_epoch, inventory.handover_epochs), (Some(0), vec![]));
}

#[test]
fn a_listing_that_is_cut_short_is_asked_for_again_but_not_for_ever() {
    for (scheme, cuts) in [("s3", 2), ("gs", 2), ("az", 2), ("s3", usize::MAX)] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            for (count, client) in listener.incoming().flatten().enumerate() {
                BufReader::new(&client).lines().map_while(Result::ok).find(String::is_empty);
                let body = "<Empty><Blobs/></Empty>";
                let fields = format!("connection: close\r\ncontent-length: {}", body.len());
                let sent = if count < cuts { &body[..9] } else { body };
                write!(&client, "HTTP/1.1 200 -\r\n{fields}\r\n\r\n{sent}").unwrap();
            }
        });
        let listed = open(scheme, &settings(scheme, &url).concat()).unwrap().series(
            Kind::Bodies,
            end_of(0).height,
            &[],
        );
        assert_eq!(listed.is_ok(), cuts == 2, "{scheme}: {listed:?}");
    }
}

#[test]
fn readers_together_hold_no_more_sockets_than_their_limit() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let archive = open("s3", &settings("s3", &url).concat()).unwrap();
    thread::scope(|scope| {
        (0..8).for_each(|_| _ = scope.spawn(|| archive.claimed_network().unwrap()));
        for _ in 0..2 {
            listener.set_nonblocking(false).unwrap();
            let open = Vec::from_iter(listener.incoming().flatten().take(4));
            thread::sleep(Duration::from_millis(200));
            listener.set_nonblocking(true).unwrap();
            assert_eq!(listener.accept().unwrap_err().kind(), io::ErrorKind::WouldBlock);
            for mut client in open.into_iter().map(BufReader::new) {
                client.by_ref().lines().map_while(Result::ok).find(String::is_empty);
                let answer = "HTTP/1.1 404 -\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
                client.get_mut().write_all(answer.as_bytes()).unwrap();
            }
        }
    });
}

#[test]
fn an_object_in_cold_storage_is_held_and_is_not_written_again() {
    for (scheme, status, code) in [
        ("s3", 403, "InvalidObjectState"),
        ("az", 409, "BlobArchived"),
        ("az", 409, "BlobBeingRehydrated"),
    ] {
        let url = serve(move |head| match head {
            _ if is_listing(head) => listing(&[]),
            _ if head.starts_with("put") => refusal(400, "NotWanted"),
            _ => refusal(status, code),
        });
        let archive = open(scheme, &settings(scheme, &url).concat()).unwrap();
        let error = archive.claimed_network().unwrap_err();
        assert!(is_cold(&error) && !is_loss(&error), "{code}: {error}");
        let filled = write_a_part(&archive).unwrap();
        assert!(filled.is_cold && filled.lacking.is_empty() && filled.damage.is_none(), "{code}");
    }
}

#[test]
fn a_prefix_that_a_web_console_made_is_empty() {
    let writes = AtomicU32::new(0);
    let url = serve(move |head| match head {
        _ if is_listing(head) => listing(&[String::new()]),
        _ if head.starts_with("put") => {
            writes.fetch_add(1, SeqCst);
            refusal(412, "PreconditionFailed")
        }
        _ if writes.load(SeqCst) > 0 => (200, serde_json::to_string(&genesis()).unwrap()),
        _ => refusal(404, "NoSuchKey"),
    });
    open("s3", &settings("s3", &url).concat()).unwrap().claim(&genesis()).unwrap();
}

/// Longer than a store may be silent.
const LONG: Duration = Duration::from_secs(35);

/// A store of one object, whose link takes so long for that on the way in, and on the way out.
fn serve_slowly([inward, outward]: [Duration; 2]) -> String {
    const PIECES: u32 = 100;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        let mut object = Vec::new();
        for mut client in listener.incoming().flatten().map(BufReader::new) {
            let head = head_of(&mut client);
            let sent: u64 = header(&head, "content-length").map_or(0, |it| it.parse().unwrap());
            let (mut rest, piece) = (client.by_ref().take(sent), sent.div_ceil(PIECES.into()));
            while rest.by_ref().take(piece).read_to_end(&mut object).is_ok_and(|len| len > 0) {
                thread::sleep(inward / PIECES);
            }
            let (status, body, takes) = match &head {
                _ if sent > 0 => (200, Vec::new(), Duration::ZERO),
                _ if is_listing(&head) => (200, listing(&[]).1.into_bytes(), Duration::ZERO),
                _ if object.is_empty() => (404, Vec::new(), Duration::ZERO),
                _ => (200, object.clone(), outward),
            };
            let fields =
                "etag: 1\r\nlast-modified: Wed, 1 Jan 2020 00:00:00 GMT\r\nconnection: close";
            let (client, len) = (client.get_mut(), body.len());
            let _ =
                write!(client, "HTTP/1.1 {status} -\r\n{fields}\r\ncontent-length: {len}\r\n\r\n");
            for piece in body.chunks(len.div_ceil(PIECES as usize).max(1)) {
                let _ = client.write_all(piece);
                thread::sleep(takes / PIECES);
            }
        }
    });
    url
}

#[test]
fn a_part_is_written_and_read_back_over_a_link_that_takes_long_for_it() {
    thread::scope(|scope| {
        for scheme in ["s3", "gs", "az"] {
            for link in [[LONG, Duration::ZERO], [Duration::ZERO, LONG]] {
                scope.spawn(move || {
                    let url = serve_slowly(link);
                    let archive = open(scheme, &settings(scheme, &url).concat()).unwrap();
                    let filled = write_a_body(&archive, 2 << 20);
                    assert!(filled.as_ref().is_ok_and(|it| it.lacking.is_empty()), "{filled:?}");
                });
            }
        }
    });
}

#[test]
fn a_store_that_falls_silent_before_or_within_its_answer_fails_with_no_loss() {
    thread::scope(|scope| {
        for said in ["", "HTTP/1.1 200 -\r\ncontent-length: 9\r\n\r\n{"] {
            scope.spawn(move || {
                let listener = TcpListener::bind("127.0.0.1:0").unwrap();
                let url = format!("http://{}", listener.local_addr().unwrap());
                thread::spawn(move || {
                    for mut client in listener.incoming().flatten().map(BufReader::new) {
                        head_of(&mut client);
                        client.get_mut().write_all(said.as_bytes()).unwrap();
                        let _ = io::copy(&mut client, &mut io::sink());
                    }
                });
                let archive = open("s3", &settings("s3", &url).concat()).unwrap();
                let error = archive.claimed_network().unwrap_err();
                assert!(!is_loss(&error) && error.to_string().contains("timed out"), "{error}");
            });
        }
    });
}

/// A store with the genesis, of which `spoil` may answer each request by its number.
fn serve_genesis(spoil: impl Fn(usize, &mut TcpStream, &[u8]) -> bool + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        let body = serde_json::to_string(&genesis()).unwrap();
        let head = format!("HTTP/1.1 200 -\r\nconnection: close\r\ncontent-length: {}", body.len());
        let answer = format!("{head}\r\n\r\n{body}").into_bytes();
        for (number, mut client) in listener.incoming().flatten().enumerate() {
            head_of(&mut BufReader::new(&client));
            if !spoil(number, &mut client, &answer) {
                client.write_all(&answer).unwrap();
            }
        }
    });
    url
}

#[test]
fn a_command_outlasts_a_store_that_throttles_fails_breaks_off_or_trickles() {
    let refusing = |status: u16| {
        // The library gives up after six.
        serve_genesis(move |number, client, _| {
            number < 14
                && write!(client, "HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n").is_ok()
        })
    };
    let slow = |seconds: usize| {
        serve_genesis(move |number, client, answer| {
            let (start, rest) = answer.split_at(100);
            let mut pieces = iter::once(start).chain(rest.chunks(1).take(seconds));
            while number == 0 && pieces.next().is_some_and(|it| client.write_all(it).is_ok()) {
                thread::sleep(Duration::from_secs(1));
            }
            assert!(number > 0 || pieces.count() > 0 || seconds < 30, "the trickle was read on");
            number == 0
        })
    };
    thread::scope(|scope| {
        for url in [refusing(503), refusing(429), refusing(500), slow(11), slow(90)] {
            scope.spawn(move || {
                let archive = open_with(Access::default(), "s3", &settings("s3", &url).concat());
                assert_eq!(archive.unwrap().claimed_network().unwrap(), Some(genesis().hash()));
            });
        }
    });
}

#[test]
fn an_object_that_a_store_throttles_is_not_written_over() {
    let (writes, written) = mpsc::channel();
    let url = serve(move |head| match head {
        _ if is_listing(head) => listing(&[]),
        _ if head.starts_with("put") => (200, format!("{:?}", writes.send(()))),
        _ if head.contains("parts") => refusal(503, "SlowDown"),
        _ => refusal(404, "NoSuchKey"),
    });
    let error = write_a_part(&open("s3", &settings("s3", &url).concat()).unwrap()).unwrap_err();
    assert!(!is_loss(&error) && error.to_string().contains("SlowDown"), "{error}");
    assert_eq!(written.try_iter().count(), 0);
}

#[test]
fn an_object_whose_every_download_breaks_off_counts_as_rotten() {
    let (writes, written) = mpsc::channel();
    let url = serve(move |head| match head {
        _ if is_listing(head) => listing(&[]),
        _ if head.starts_with("put") => (200, format!("{:?}", writes.send(()))),
        _ if head.contains("parts") => (BROKEN_OFF, "its start".to_owned()),
        _ => refusal(404, "NoSuchKey"),
    });
    write_a_part(&open("s3", &settings("s3", &url).concat()).unwrap()).unwrap_err();
    assert_eq!(written.try_iter().count(), 1);
}

#[test]
#[should_panic(expected = "the write still waits")]
fn known_limit_a_write_that_gets_no_answer_fails_as_soon_as_a_read_would() {
    let (events, event) = mpsc::channel();
    let taken = events.clone();
    let url = serve(move |head| match head {
        _ if is_listing(head) => listing(&[]),
        _ if head.starts_with("put") => {
            taken.send("it is taken").unwrap();
            loop {
                thread::park();
            }
        }
        _ => refusal(404, "NoSuchKey"),
    });
    let archive = open("s3", &settings("s3", &url).concat()).unwrap();
    thread::spawn(move || {
        write_a_body(&archive, 8 << 20).map_err(|_| events.send("it has failed"))
    });
    assert_eq!(event.recv(), Ok("it is taken"));
    assert_eq!(event.recv_timeout(LONG), Ok("it has failed"), "the write still waits");
}
