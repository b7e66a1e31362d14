//! The seat rule: where a process stands toward a seat that the chain has given to some id.
//!
//! The state before a height names one id, so that height has one owner. A process signs under that id
//! only if its record holds every vote that was signed under it, or if its operator says so.

use keyturn_chain::SeatId;

use crate::Warrant;
use crate::guard::Title;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// The id is that of its guard's present start. It signs.
    Holding,
    /// The id is that of an earlier start. Its record may have been rolled back, so it claims and waits.
    Inheriting,
    /// The same, after a stall. It signs, and claims.
    Resumed,
    /// The same, on the word of a superseded committee, which holds for one height (rule R8).
    ResumedForHandover,
    /// The id is a stranger's. It claims once blocks have committed without its validator.
    Watching,
    /// The same, in a stall.
    HeldBack,
    /// Its operator has let it use the stranger's id. It signs, and claims.
    Adopted,
    /// It had adopted an id, and the last block has named another stranger's. That may be the claim of
    /// the process before it, which is dead, so its operator's word holds again if this height stalls.
    Overtaken,
    /// It has seen another process vote. It does nothing until the committee changes.
    Rivalled,
    /// It has held the seat and lost it. It does nothing until its validator has new keys.
    Displaced,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Event {
    /// The chain names another id than before.
    Named(Title),
    /// A height has opened.
    Opened,
    NewCommittee(Title),
    /// A quorum stands still with this process, or its claim is overdue.
    Stalled {
        is_superseded: bool,
    },
    Moving,
    LeftBehind,
    /// Its operator resumes it.
    Resume,
    /// Its record lacks a vote or a block of the named id's heights.
    Lacking,
    /// Another process votes for its validator.
    Rival,
}

impl Stage {
    pub fn first(title: Title) -> Self {
        match title {
            Title::Current => Self::Holding,
            Title::Earlier => Self::Inheriting,
            Title::Strange => Self::Watching,
        }
    }

    pub fn after(self, event: Event) -> Self {
        use Event::*;
        use Stage::*;
        match (self, event) {
            // Rule S7.
            (Holding | Displaced, Named(Title::Strange)) | (Holding, Lacking) => Displaced,
            (Rivalled, Named(Title::Strange)) => self,
            (
                Inheriting | Resumed | ResumedForHandover | Watching | HeldBack | Adopted
                | Overtaken,
                Rival,
            ) => Rivalled,
            // Rule S2. A claim of an earlier start may apply after this one has resumed.
            (Resumed, Named(Title::Earlier)) => Resumed,
            (Inheriting, Stalled { is_superseded: false }) => Resumed,
            (Inheriting, Stalled { is_superseded: true }) => ResumedForHandover,
            (Resumed, LeftBehind) | (ResumedForHandover, LeftBehind | Opened) => Inheriting,
            // Rule S3.
            (Inheriting | Resumed | ResumedForHandover, Lacking) => Watching,
            // Rule S4.
            (Watching, Stalled { .. }) => HeldBack,
            (HeldBack, Resume) | (Overtaken, Stalled { .. }) => Adopted,
            (Adopted, Named(Title::Strange)) => Overtaken,
            (HeldBack, Moving) | (Adopted, LeftBehind) | (Overtaken, LeftBehind | Opened) => {
                Watching
            }
            // Rule S1.
            (_, Named(title)) | (Rivalled, NewCommittee(title)) => Self::first(title),
            _ => self,
        }
    }

    /// Its ground for signing while the chain names `id`, if it has one.
    pub fn warrant(self, id: SeatId) -> Option<Warrant> {
        match self {
            Self::Holding => Some(Warrant::Held(id)),
            Self::Resumed | Self::ResumedForHandover => Some(Warrant::Inherited(id)),
            Self::Adopted => Some(Warrant::Adopted(id)),
            Self::Inheriting
            | Self::Watching
            | Self::HeldBack
            | Self::Overtaken
            | Self::Rivalled
            | Self::Displaced => None,
        }
    }
}
