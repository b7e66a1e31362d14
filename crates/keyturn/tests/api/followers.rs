//! Nodes that cast no votes: followers and standbys. They say only what they can know.

use std::process::Stdio;
use std::time::Duration;
use std::{env, fs};

use keyturn::localnet::free_ports;
use keyturn::operator::{OperatorClient, Terms};
use keyturn_api::paths;
use keyturn_chain::ValidatorId;
use keyturn_chain::control::{Change, Membership};
use keyturn_crypto::Scheme;
use keyturn_node::{Config, Home};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

use crate::harness::{BALANCE, Net, Reply, hex_of, settings, until};
use crate::programs::BINARY;

const NO_VOTER: &str = "no link to a validator that votes";

/// A node beside those of the network. It is killed when this is dropped.
struct Extra<'a> {
    net: &'a Net,
    home: Home,
    config: Config,
    process: Child,
}

/// `keyturn` with `words`, in the network's directory.
fn keyturn(net: &Net, words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(net.localnet.home(0).dir().parent().unwrap());
    command.args(words.split(' ')).kill_on_drop(true).stderr(Stdio::null());
    command
}

fn peer(net: &Net, index: usize) -> &str {
    &net.localnet.network.validators[index].p2p
}

/// The address of a way to `far` that brings at most 50 kB a second from there.
async fn thin_link(far: &str) -> String {
    let (listener, far) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), far.to_owned());
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (mut from_near, mut to_near) = near.into_split();
            let (mut from_far, mut to_far) = TcpStream::connect(&far).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_near, &mut to_far).await });
            tokio::spawn(async move {
                let mut piece = [0; 500];
                while let Ok(length @ 1..) = from_far.read(&mut piece).await
                    && to_near.write_all(&piece[..length]).await.is_ok()
                {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            });
        }
    });
    address
}

impl<'a> Extra<'a> {
    /// A follower, or a node of `validator` with node 0's signer if that has one, and else no keys.
    async fn start(net: &'a Net, peer: &str, validator: Option<ValidatorId>) -> Self {
        let port = free_ports(2).unwrap();
        let [p2p, api] = [port, port + 1].map(|port| ([127, 0, 0, 1], port).into());
        let (peers, first) = (vec![peer.parse().unwrap()], net.localnet.home(0));
        let config = Config { p2p, api, peers, validator, ..first.config().unwrap() };
        let home = Home::new(first.dir().with_file_name(format!("extra{port}")));
        home.write_config(&config).unwrap();
        home.write_genesis(&net.genesis).unwrap();
        if validator.is_some() && first.dir().join("signer.json").exists() {
            fs::copy(first.dir().join("signer.json"), home.dir().join("signer.json")).unwrap();
        }
        let process = keyturn(net, &format!("node --home extra{port}")).spawn().unwrap();
        let extra = Self { net, home, config, process };
        until("it listens", async || net.http.get(extra.url("/")).send().await.ok()).await;
        extra
    }

    async fn ready(self) -> Self {
        until("it is ready", async || (self.get(paths::READY).await.status == 200).then_some(()))
            .await;
        self
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.config.api)
    }

    async fn get(&self, path: &str) -> Reply {
        self.net.call(self.net.http.get(self.url(path))).await
    }

    async fn pay(&self, reference: u128) -> Reply {
        let body = json!({ "transfer": hex_of(&self.net.pay(0, 1, 1, reference)) });
        self.net.call(self.net.http.post(self.url(paths::TRANSFERS)).json(&body)).await
    }

    /// A node that gets no processor for five blocks hands back what it had taken, and asks for the same bytes again.
    async fn settle(&self, reference: u128) {
        let answer = until("it has caught up", async || {
            let answer = self.pay(reference).await;
            let error = &answer.body["error"];
            let is_handed_back = error["code"] == "undecided"
                && error["message"].as_str().unwrap().starts_with("the node is catching up");
            (!is_handed_back).then_some(answer)
        });
        answer.await.ok();
    }

    async fn status_text(&self) -> String {
        let output = keyturn(self.net, &format!("status --node {}", self.url(""))).output().await;
        String::from_utf8(output.unwrap().stdout).unwrap()
    }

    async fn metrics(&self) -> String {
        self.net.http.get(self.url(paths::METRICS)).send().await.unwrap().text().await.unwrap()
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.process.id().unwrap() as i32).unwrap(), signal).unwrap();
    }

    /// Waits until it turns clients away for want of a validator, and says so to all.
    async fn await_stranded(&self, code: &str) {
        let names_it = |text: &Value| text.as_str().is_some_and(|text| text.contains(NO_VOTER));
        until("the status to name the cause", async || {
            names_it(&self.get(paths::STATUS).await.ok()["reason"]).then_some(())
        })
        .await;
        for refusal in [self.get(paths::READY).await, self.pay(77).await] {
            refusal.assert_error(503, code);
            assert!(names_it(&refusal.body["error"]["message"]), "{refusal:?}");
        }
        assert!(self.status_text().await.contains(NO_VOTER));
        assert!(self.metrics().await.contains("\nkeyturn_stranded 1\n"));
    }
}

#[tokio::test]
async fn a_follower_that_holds_later_headers_passes_nothing_off_as_current() {
    catch_up_over_a_thin_link(None).await;
}

#[tokio::test]
async fn a_validator_without_keys_that_holds_later_headers_passes_nothing_off_as_current() {
    catch_up_over_a_thin_link(Some(ValidatorId(2))).await;
}

async fn catch_up_over_a_thin_link(validator: Option<ValidatorId>) {
    let net = Net::up(&settings(4)).await;
    // Its one peer is a quarter of the weight, and bodies take much longer than headers to come.
    let follower =
        Extra::start(&net, &thin_link(peer(&net, 3)).await, validator).await.ready().await;
    follower.signal(Signal::STOP);
    for block in 0..12 {
        let transfers = Vec::from_iter((0..60).map(|at| net.pay(2, 3, 1, 100 * block + at)));
        net.settle(0, &transfers).await;
    }
    let last = net.pay(0, 1, 5, 1);
    let paid_at = net.submit(0, &last).await.ok()["height"].as_u64().unwrap();
    net.reach(3, net.height(0).await).await;
    follower.signal(Signal::CONT);

    let transfer = paths::fill(paths::TRANSFER, last.order.id());
    let account = paths::fill(paths::ACCOUNT, net.accounts.id(0));
    until("it has the transfer", async || {
        let status = follower.get(paths::STATUS).await.ok();
        let (height, headers) = (status["height"].as_u64()?, status["headers"].as_u64()?);
        assert!(status["caught_up"] == false || headers <= height + 4, "{status}");
        (headers >= paid_at).then_some(())?;
        let (found, held) = (follower.get(&transfer).await, follower.get(&account).await);
        assert_ne!(found.status, 404, "{found:?}");
        assert!(
            held.status == 503 || held.body["balance"] == json!((BALANCE - 5).to_string()),
            "{held:?}"
        );
        (found.status == 200).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_follower_with_no_validator_for_a_peer_names_that_as_the_cause() {
    let net = Net::up(&settings(5)).await;
    let follower = Extra::start(&net, peer(&net, 4), None).await.ready().await;
    follower.settle(1).await;
    let second = Extra::start(&net, &follower.config.p2p.to_string(), None).await;
    until("it follows", async || {
        (second.get(paths::STATUS).await.ok()["height"].as_u64()? > 0).then_some(())
    })
    .await;
    second.await_stranded("catching_up").await;

    let operator = |index| OperatorClient::open(net.localnet.home(index).dir(), None).unwrap();
    let leaving = Membership { add: vec![], remove: vec![ValidatorId(4)], reweigh: vec![] };
    let proposed = operator(0).propose(Change::Members(leaving), Terms::default()).await.unwrap();
    for index in 1..4 {
        operator(index).approve(proposed.proposal).await.unwrap();
    }
    follower.await_stranded("stalled").await;
}

#[tokio::test]
async fn a_follower_that_only_an_unlisted_validator_has_dialled_is_stranded_until_it_lists_that() {
    let net = Net::up(&settings(4)).await;
    let nobody = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let follower = Extra::start(&net, &nobody.local_addr().unwrap().to_string(), None).await;
    let list = |home: Home, address: &str| {
        let mut config = home.config().unwrap();
        config.peers.push(address.parse().unwrap());
        home.write_config(&config).unwrap();
    };
    list(net.localnet.home(0), &follower.config.p2p.to_string());
    until("its one validator has vouched for its height", async || {
        (follower.get(paths::STATUS).await.ok()["caught_up"] == true).then_some(())
    })
    .await;
    follower.await_stranded("stalled").await;

    list(follower.home.clone(), peer(&net, 0));
    follower.ready().await.get(paths::SUPPLY).await.ok();
}

/// A ready follower whose peers are three of seven validators. Two of those reach only the follower.
async fn beside_two_cut_off_peers(net: &Net) -> Extra<'_> {
    for index in 0..7 {
        let home = net.localnet.home(index);
        let peers = (0..5).filter(|_| index < 5).map(|it| peer(net, it).parse().unwrap()).collect();
        home.write_config(&Config { peers, discover: false, ..home.config().unwrap() }).unwrap();
    }
    net.localnet.start(&net.localnet.all()).unwrap();
    let follower = Extra::start(net, peer(net, 0), None).await.ready().await;
    let peers = [0, 5, 6].map(|index| peer(net, index).parse().unwrap()).into();
    follower.home.write_config(&Config { peers, ..follower.config.clone() }).unwrap();
    until("it has linked to the two", async || {
        let unknown = follower.get(paths::NETWORK).await.ok()["unknown"].take();
        let is_linked = unknown.as_array()?.iter().all(|id| id != 5 && id != 6);
        (is_linked && follower.get(paths::SUPPLY).await.status == 503).then_some(())
    })
    .await;
    follower
}

#[tokio::test]
#[should_panic(expected = "it is ready, and answers no read")]
async fn known_limit_a_follower_is_not_ready_while_most_of_its_peers_are_cut_off() {
    let net = Net::stopped(&settings(7));
    let follower = beside_two_cut_off_peers(&net).await;
    for _ in 0..20 {
        let is_ready = follower.get(paths::READY).await.status == 200;
        let reads = follower.get(paths::SUPPLY).await.status == 200;
        assert!(reads || !is_ready, "it is ready, and answers no read");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test]
async fn validators_that_are_taken_out_of_a_followers_peers_stop_counting_with_no_restart() {
    let net = Net::stopped(&settings(7));
    let follower = beside_two_cut_off_peers(&net).await;
    follower.home.write_config(&follower.config).unwrap();
    until("it reads", async || (follower.get(paths::SUPPLY).await.status == 200).then_some(()))
        .await;
}

#[tokio::test]
async fn a_follower_claims_nothing_of_validators_that_it_has_no_link_to() {
    let net = Net::up(&settings(4)).await;
    let follower = Extra::start(&net, peer(&net, 0), None).await.ready().await;
    let assert_only_its_peer_is_seen = async || {
        let seen = follower.get(paths::NETWORK).await.ok();
        assert_eq!(seen["missing"], json!([]));
        assert_eq!((&seen["voting_weight"], &seen["unknown"]), (&json!(1), &json!([1, 2, 3])));
        assert!(follower.status_text().await.contains("cannot see a further 3"));
    };
    net.localnet.kill(&[3]).unwrap();
    assert_only_its_peer_is_seen().await;
    let check = format!("schedule check --suite hybrid --json --node {}", follower.url(""));
    let said = String::from_utf8(keyturn(&net, &check).output().await.unwrap().stdout).unwrap();
    assert!(said.contains("ask a validator's node"), "{said}");

    net.localnet.kill(&[2]).unwrap();
    until("the halt", async || {
        (follower.get(paths::NETWORK).await.ok()["halted"] == true).then_some(())
    })
    .await;
    assert_only_its_peer_is_seen().await;

    net.localnet.pause(&[0]).unwrap();
    until("its peer to fall silent", async || {
        (follower.status_text().await.contains("Weight 0 of 4")).then_some(())
    })
    .await;
    assert!(!follower.status_text().await.contains("old build"));
}

#[tokio::test]
async fn a_standby_with_one_peer_serves_clients_and_raises_no_alert() {
    let (net, port) = (Net::stopped(&settings(4)), free_ports(1).unwrap());
    let run = async |words: &str| {
        let mut command = keyturn(&net, words);
        let output = command.env("KEYTURN_SIGNER_CREDENTIAL", "vault/operator.json").output().await;
        output.unwrap().status.success().then_some(())
    };
    run(&format!("signer init --dir vault --address 127.0.0.1:{port}")).await.unwrap();
    let _signer = keyturn(&net, "signer --dir vault").spawn().unwrap();
    let active = net.localnet.home(0).dir().to_owned();
    fs::rename(active.join("keys"), active.with_file_name("old")).unwrap();
    fs::copy(active.with_file_name("vault/node.json"), active.join("signer.json")).unwrap();
    until("the import", async || run("key import --home node0 old/ed25519.0.key").await).await;
    net.localnet.up().await.unwrap();
    run(&format!("key register --home node0 --scheme {}", Scheme::ML_DSA_65)).await.unwrap();

    // Its peer is another validator, or the node that it stands in for.
    for index in [1, 0] {
        let standby =
            Extra::start(&net, peer(&net, index), Some(ValidatorId(0))).await.ready().await;
        standby.settle(index as u128).await;
        let status = standby.get(paths::STATUS).await.ok();
        assert_eq!((&status["standby"], &status["record_lost"]), (&json!(true), &json!(false)));
        assert_eq!(standby.get(paths::NETWORK).await.ok()["missing"], json!([]));
        assert!(standby.status_text().await.contains("is a standby of validator 0"));
        let metrics = standby.metrics().await;
        for quiet in ["standing{standing=\"standby\"} 1", "follower 1", "coming_key_unusable 0"] {
            assert!(metrics.contains(&format!("\nkeyturn_{quiet}\n")), "{quiet}: {metrics}");
        }
    }
}

/// Without release 0.4.1, this build stands in.
#[tokio::test]
async fn a_follower_of_an_earlier_release_gives_no_state_once_its_peer_is_cut_off() {
    let build = env::var("KEYTURN_RELEASE_0_4").unwrap_or(BINARY.into());
    let protocol_version = Some(keyturn_crypto::ProtocolVersion::V6);
    let mut net = Net::stopped(&keyturn::localnet::Init { protocol_version, ..settings(4) });
    net.localnet.0 = net.localnet.clone().with_binary(build);
    net.localnet.up().await.unwrap();
    let follower = Extra::start(&net, peer(&net, 0), None).await.ready().await;
    net.localnet.pause(&[1, 2, 3]).unwrap();
    assert_eq!(follower.get(paths::SUPPLY).await.status, 503);
    follower.get(&format!("{}?stale=true", paths::SUPPLY)).await.ok();
}
