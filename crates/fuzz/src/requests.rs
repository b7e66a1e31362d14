//! A gateway refuses a request, or pays just what any reader of JSON finds in it. It settles
//! terms under the digest that their holds are bound to.

use keyturn_chain::{Height, Order};
use keyturn_crypto::Hash;
use keyturn_gateway::cursor;
use keyturn_gateway::wire::PaymentRequest;
use keyturn_payments::terms::Terms;
use serde_json::{Map, Value};

pub fn check(input: &[u8]) {
    drop(PaymentRequest::parse(input));
    // No mutation keeps 64 hex digits whole for long, so `@` stands for an id.
    let text = String::from_utf8_lossy(input).replace('@', &"ab".repeat(32));
    let _ = cursor::read(&text, Default::default(), Default::default());
    if let Ok(terms) = Terms::parse(text.as_bytes(), Hash([0xab; 32])) {
        let legs = terms.bulk(1).payments;
        let steps = legs.iter().filter_map(|it| it.order(terms.settler(), Height(1)).step());
        let order = Order::atomic(terms.settler(), Height(1), &Vec::from_iter(steps));
        let signed = order.and_then(|order| order.terms()).expect("terms have a leg");
        assert_eq!(signed.digest(), terms.digest());
    }
    let Ok(request) = PaymentRequest::parse(text.as_bytes()) else { return };
    let mut fields: Map<String, Value> = serde_json::from_str(&text).expect("it is an object");
    let mut take = |name| match fields.remove(name).unwrap_or_default() {
        Value::Null => String::new(),
        Value::String(text) => text,
        other => other.to_string(),
    };
    let details = request.payment().details;
    assert_eq!(take("amount").trim_start_matches('0'), request.amount.to_string());
    assert_eq!(take("to").to_lowercase(), request.to.to_string());
    assert_eq!(take("reference"), request.reference.0.as_given());
    assert_eq!(take("memo").as_bytes(), details.memo.as_bytes());
    assert_eq!(take("created").is_empty(), details.created.is_none());
    assert_eq!(take("hold").parse().ok(), request.hold.map(|time| time.as_secs()));
    assert!(fields.is_empty(), "{fields:?} was ignored");
}

pub fn seeds() -> Vec<Vec<u8>> {
    let inputs = [
        r#"{"reference": "INV-1", "to": "@", "amount": 25, "created": 1799254800250}"#,
        r#"{"to":"@","amount":"1250","memo":"M\u00e4rz","reference":"a/b","created":"2027-01-06T18:00:00.25+01:00"}"#,
        r#"{"reference":"urn:uuid:8a562c67-ca16-48ba-b074-65581be6f011","to":"@","amount":1,"memo":null,"hold":60}"#,
        r#"{"kind":"keyturn-terms","network":"@","name":"C-1","settler":"@","legs":[{"from":"0101010101010101010101010101010101010101010101010101010101010101","to":"@","amount":"5"},{"from":"@","to":"@","amount":"7"}]}"#,
        "17-@-0011223344556677",
    ];
    inputs.map(Vec::from).into()
}
