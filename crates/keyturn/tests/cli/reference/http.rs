//! The routes, from the OpenAPI descriptions that a node and a gateway serve, and a node's error codes.

use std::collections::BTreeMap;

use keyturn_api::{ErrorCode, paths};
use serde_json::Value;

use super::{documented, hold_page, listed, table};
use crate::gateway::{Gateway, http, ok, send};
use crate::operators::api;
use crate::support::quick;
use crate::wallets::with_bank;

const ERRORS: &str = include_str!("../../../../api/src/error.rs");

const INTRODUCTION: &str = "\
# HTTP routes and errors

[The HTTP API](../api.md) explains how to use a node's routes, and [the gateway's guide](../gateway.md) how to use a gateway's.
Each serves `/openapi.json`, which also describes every parameter and every field of an answer.

";

fn routes(description: &Value) -> String {
    let mut rows = Vec::new();
    for (path, methods) in description["paths"].as_object().unwrap() {
        for (method, route) in methods.as_object().unwrap() {
            let parameters = route["parameters"].as_array().into_iter().flatten();
            let query = parameters.filter(|it| it["in"] == "query");
            let words = ["summary", "description"].iter().filter_map(|it| route[it].as_str());
            let forms = route["responses"]["200"]["content"].as_object().into_iter().flatten();
            let forms = forms.map(|(media_type, _)| match media_type.as_str() {
                "application/octet-stream" => "binary",
                other => other.split_once('/').unwrap().1,
            });
            rows.push([
                format!("`{} {path}`", method.to_uppercase()),
                listed(query.map(|it| it["name"].as_str().unwrap())),
                Vec::from_iter(words).join(" "),
                Vec::from_iter(forms).join(", "),
            ]);
        }
    }
    table(["Route", "Query", "What it gives or does", "Formats"], rows)
}

fn errors(description: &Value) -> String {
    let codes = description["components"]["schemas"]["ErrorCode"]["enum"].as_array().unwrap();
    let causes = BTreeMap::from_iter(documented(ERRORS, "pub enum ErrorCode {"));
    let mut rows = Vec::from_iter(codes.iter().enumerate().map(|(number, name)| {
        let code: ErrorCode = serde_json::from_value(name.clone()).unwrap();
        let cause = causes[&format!("{code:?}")].clone();
        [code.status().to_string(), listed(name.as_str()), cause, number.to_string()]
    }));
    rows.sort();
    table(["Status", "Code", "Cause, and what to do", "In binary"], rows)
}

#[test]
fn the_page_has_every_route_and_error_code() {
    let (sandbox, net) = with_bank(&quick(1));
    let node = ok(send(http().get(format!("{}{}", api(&net, 0), paths::OPENAPI))));
    let gateway = Gateway::start(&sandbox, "--from bank").read(paths::OPENAPI);
    let page = format!(
        "{INTRODUCTION}## A node's routes\n\n{}A node that has an `admin` address serves these only there: {}.\n\n\
         ## A node's error codes\n\n{}## A gateway's routes\n\n{}",
        routes(&node),
        listed(paths::FOR_OPERATORS),
        errors(&node),
        routes(&gateway),
    );
    hold_page("http.md", &page);
}
