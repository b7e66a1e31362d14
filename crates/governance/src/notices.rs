//! Notices: the control messages that nodes send by themselves. Each applies, or is dropped.

use keyturn_chain::control::{Control, Dropped, Notice, Word};

use crate::Governance;
use crate::candidacy::Answer;

impl Governance {
    pub(crate) fn take_notice(&mut self, control: &Control, notice: Notice) -> Result<(), Dropped> {
        if control.sequence != 0 {
            return Err(Dropped::OutOfSequence(0));
        }
        if !notice.is_live_at(self.height) {
            return Err(Dropped::StaleNotice);
        }
        match notice.word {
            Word::Seat { previous, new } => self.claim_seat(control, previous, new),

            Word::Accept { candidate, seat } => {
                self.take_answer(control, candidate, (notice.after, Answer::Accepted(seat)))
            }
            Word::Decline { candidate } => {
                self.take_answer(control, candidate, (notice.after, Answer::Declined))
            }
        }
    }
}
