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
            Notice::Progress | Notice::Ended { .. } => {}
        }
    }
}

pub fn warn_of_frozen(receiver: AccountId) {
    progress(format_args!(
        "warning: the receiver {receiver} is frozen, and cannot spend this until it is granted new keys"
    ));
}
