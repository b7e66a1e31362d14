//! Terms in plain words, with what the chain proves of their holds.

use keyturn_payments::terms::{Part, Review, Terms};

use crate::commands::account::in_asset;
use crate::failure::Result;
use crate::output::Report;
use crate::source::{Source, verified_report};

pub fn unchecked(terms: &Terms) -> Report {
    let review = Review::default();
    Report::new(&review.fields(terms), describe(terms, &review))
}

pub fn check(terms: &Terms, source: &Source) -> Result<Report> {
    if !source.has_nodes() {
        return Ok(unchecked(terms));
    }
    source.run("the holds", async |light| {
        let review = Review::ask(&light, terms, || source.note_progress()).await?;
        let ((state, words), text) = (review.state(), describe(terms, &review));
        Ok(verified_report(
            light.checkpoint_status(),
            review.fields(terms),
            format!("{text}\n{words}"),
        )
        .ok_if(["waiting", "ready", "settled"].contains(&state)))
    })
}

fn describe(terms: &Terms, review: &Review) -> String {
    let (name, settler, digest) = (terms.name(), terms.settler(), terms.digest());
    let mut text = format!("terms    {name}\nsettler  {settler}\ndigest   {digest}");
    for ((number, Part { from, to, amount }), leg) in review.of(terms) {
        text += &format!("\n{number:>3}  {from} pays {to} {}", in_asset(amount, leg.asset));
        text.extend(leg.state.map(|state| format!(": {state}")));
    }
    text
}
