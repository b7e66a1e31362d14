//! Shows what [`keyturn_payments`] says while it works.

use keyturn_chain::AccountId;
use keyturn_payments::Notice;

use crate::output::progress;
use crate::source::Source;

const PROGRESS_ROWS: usize = 10_000;

pub fn notices(source: &Source) -> impl Fn(Notice) + Sync {
    move |notice| {
        source.note_progress();
        match notice {
            Notice::Ended { done, rows } if done.is_multiple_of(PROGRESS_ROWS) => {
                progress(format_args!("{done} of {rows} done"));
            }
            Notice::FrozenReceiver(receiver) => warn_of_frozen(receiver),
            Notice::NoCopy(cause) => progress(format_args!(
                "warning: no copy of this file is kept to find duplicates by: {cause}"
            )),
            Notice::PartlyCompared => progress(
                "warning: the statement is pruned or too long, so this file is not compared with \
                 all that were paid elsewhere or by an earlier release",
            ),
            Notice::Progress | Notice::Ended { .. } => {}
        }
    }
}

pub fn warn_of_frozen(receiver: AccountId) {
    progress(format_args!(
        "warning: the receiver {receiver} is frozen, and cannot spend this until it is granted new keys"
    ));
}
