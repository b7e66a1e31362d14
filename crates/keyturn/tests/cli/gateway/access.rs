//! Who may call the gateway, and what it logs of them.

use std::fs::{self, File};

use keyturn::localnet::free_ports;
use keyturn_gateway::Token;
use reqwest::Method;
use serde_json::{Value, json};

use super::{Gateway, http, ok, orders, refused, send, with};
use crate::support::quick;
use crate::wallets::{balance, shell, with_bank};

#[test]
fn the_token_that_reads_opens_no_route_that_signs_and_alone_shows_the_balance() {
    let (sandbox, _net) = with_bank(&quick(1));
    let gateway = Gateway::start(&sandbox, "--from bank --read-token-file reader");
    let (reader, order) = (Token::text_in(&sandbox.path("reader")).unwrap(), orders(&sandbox));
    let bare = |method, path: &str| http().request(method, format!("{}{path}", gateway.url));
    for (path, item) in gateway.read("/openapi.json")["paths"].as_object().unwrap() {
        let request = match item["post"].is_null() {
            true => bare(Method::GET, path),
            false => bare(Method::POST, path).json(&order("A", 1)),
        };
        let answer = send(request.bearer_auth(&reader));
        if item["post"].is_null() || ["/v1/terms/draw", "/v1/terms/check"].contains(&&**path) {
            assert!(![0, 401, 403].contains(&answer.0), "{path}: {answer:?}");
        } else {
            refused(403, "not_permitted", answer);
        }
    }
    assert_eq!(balance(&sandbox), 1000);

    let scrape = |token: &str| ok(send(bare(Method::GET, "/metrics").bearer_auth(token)));
    let shows = |token| scrape(token).as_str().unwrap().contains("keyturn_gateway_balance 1000");
    assert_eq!([&*reader, "none", &gateway.token].map(shows), [true, false, false]);
    sandbox.fails("bad_input", "gateway --from bank --token-file token --read-token-file token");
}

#[test]
fn each_payment_and_each_refused_token_is_logged_with_no_text_of_the_callers() {
    let (sandbox, _net) = with_bank(&quick(1));
    let mut command = sandbox.keyturn("gateway --from bank --log-format json");
    command.env("KEYTURN_LOG", "info").stderr(File::create(sandbox.path("log")).unwrap());
    let gateway = Gateway::run(&sandbox, command, free_ports(1).unwrap());
    let order = |name, amount| with(&orders(&sandbox)(name, amount), "memo", "Ann Lee");
    let paid = ok(gateway.pay(&order("Ann Lee 1", 7)));
    let bulk = json!({"payments": [order("Ann Lee 2", 5000)]});
    ok(send(gateway.request(Method::POST, "/v1/atomic").json(&bulk)));
    let stranger = http().get(format!("{}/v1/payments/AnnLee", gateway.url)).bearer_auth("AnnLee");
    refused(401, "unauthorized", send(stranger));
    gateway.stop();

    let log = fs::read_to_string(sandbox.path("log")).unwrap();
    assert!(!log.contains("Ann"), "{log}");
    let lines = Vec::from_iter(log.lines().filter_map(|it| it.parse::<Value>().ok()));
    let of = |message: &str, fields: &[&str]| {
        let own = lines.iter().filter(|it| it["message"] == message);
        Value::from_iter(
            own.map(|it| Value::from_iter(fields.iter().map(|field| it[field].clone()))),
        )
    };
    assert_eq!(of("order", &["result", "amount"]), json!([["settled", 7], ["rejected", 5000]]));
    let named = of("order", &["reference", "id", "to"])[0].take();
    assert_eq!(named, json!([paid["reference"], paid["id"], paid["to"]]));
    let turned_away = json!([["127.0.0.1", "/v1/payments/{reference}"]]);
    assert_eq!(of("refused a token", &["from", "route"]), turned_away);
}

#[test]
#[ignore = "needs openssl and curl"]
fn with_a_client_ca_only_a_caller_with_its_certificate_and_the_token_pays() {
    let (sandbox, _net) = with_bank(&quick(1));
    shell(
        &sandbox,
        r#"new() { name=$1; shift; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 \
            -nodes -subj /CN=$name -keyout $name.key -out $name.pem "$@"; }
        new gateway -addext subjectAltName=IP:127.0.0.1; new ca; new other
        leaf="-addext basicConstraints=CA:FALSE -addext extendedKeyUsage=clientAuth"
        new core -CA ca.pem -CAkey ca.key $leaf; new stranger -CA other.pem -CAkey other.key $leaf"#,
    );
    let tls = "--from bank --tls-certificate gateway.pem --tls-key gateway.key --client-ca";
    sandbox.fails("bad_input", &format!("gateway --token-file token {tls} ca.key"));
    let gateway = Gateway::start(&sandbox, &format!("{tls} ca.pem"));
    let (order, url) = (orders(&sandbox), gateway.url.replace("http", "https"));
    let status = |options: &str| {
        let curl = "curl -s --noproxy '*' --cacert gateway.pem -o answer -w '%{http_code}'";
        let body = order("rent", 1);
        shell(&sandbox, &format!("{curl} {options} {url}/v1/payments -d '{body}' || true"))
    };
    let (token, own) = (r#"--oauth2-bearer "$(cat token)""#, "--cert core.pem --key core.key");
    assert_eq!(status(token), "000");
    assert_eq!(status(&format!("{token} --cert stranger.pem --key stranger.key")), "000");
    // Over HTTP/2, curl loses an answer that ends the stream before it has sent its body.
    (0..10).for_each(|_| assert_eq!(status(own), "401"));
    assert_eq!(balance(&sandbox), 1000);
    assert_eq!((status(&format!("{token} {own}")), balance(&sandbox)), ("200".into(), 999));
}

#[test]
#[ignore = "needs openssl and python3"]
fn a_callers_certificate_that_has_ended_keeps_no_connection_and_resumes_none() {
    let (sandbox, _net) = with_bank(&quick(1));
    let new = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
    shell(
        &sandbox,
        &format!(
            r#"{new} -x509 -subj /CN=ca -keyout ca.key -out ca.pem
            {new} -x509 -subj /CN=gateway -keyout gateway.key -out gateway.pem
            {new} -subj /CN=core -keyout core.key -out core.csr -addext extendedKeyUsage=clientAuth
            printf '%s\n' '[ca]' database=index new_certs_dir=. rand_serial=yes default_md=sha256 \
                copy_extensions=copy policy=any '[any]' commonName=supplied > ca.cnf; touch index"#
        ),
    );
    let tls = "--tls-certificate gateway.pem --tls-key gateway.key --client-ca ca.pem";
    let gateway = Gateway::start(&sandbox, &format!("--from bank {tls}"));
    let caller = r#"
import http.client, socket, ssl, sys, time
tls = ssl._create_unverified_context(certfile="core.pem", keyfile="core.key")
def connect(session=None):
    link = http.client.HTTPConnection("127.0.0.1")
    link.auto_open = False
    link.sock = tls.wrap_socket(socket.create_connection(("127.0.0.1", int(sys.argv[1]))), session=session)
    return link
def is_served(link):
    try:
        link.request("GET", "/healthz")
        return bool(link.getresponse().read())
    except (OSError, http.client.HTTPException):
        return False
link = connect()
first, session = is_served(link), link.sock.session
lasts = all(is_served(link) and not time.sleep(0.2) for _ in range(200))
print(first, lasts, is_served(connect(session)))
"#;
    fs::write(sandbox.path("caller.py"), caller).unwrap();
    let port = gateway.url.rsplit(':').next().unwrap();
    let issue = "openssl ca -batch -config ca.cnf -name ca -cert ca.pem -keyfile ca.key -in core.csr \
        -out core.pem -enddate $(date -u -d '+20 seconds' +%Y%m%d%H%M%SZ) 2> issued";
    let said = shell(&sandbox, &format!("{issue}; python3 caller.py {port}"));
    assert_eq!(said.trim(), "True False False");
}
