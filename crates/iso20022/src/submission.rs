//! What a bank gives its gateway. Every kind of message is read here.

use quick_xml::events::BytesStart;
use quick_xml::name::NamespaceResolver;

use crate::builder::Builder;
use crate::envelope::{self, Body};
use crate::scan::Scanner;
use crate::{Answer, Enquiry, Error, Kind, Message, Result, Return, Telling};

#[derive(Debug, Clone)]
pub enum Submission {
    /// It has its own objections.
    Transfers(Message),
    /// With why no order may be sent for it. Its transactions may still have outcomes to report.
    Other(Other, Option<Error>),
}

/// The transactions of a message that needs protocol version 7.
#[derive(Debug, Clone)]
pub enum Other {
    Answers(Vec<Answer>),
    Returns(Vec<Return>),
    Enquiries(Vec<Enquiry>),
    Tellings(Vec<Telling>),
}

/// A pacs.008 that is paid at once needs no tree.
enum AnyBody {
    Transfers(Scanner),
    Other(Builder),
}

impl Submission {
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let begin = |kind| match kind {
            Kind::Transfer => Ok(AnyBody::Transfers(Scanner::default())),
            other => Ok(AnyBody::Other(Builder::new(other))),
        };
        let (document, objection) = match envelope::read(bytes, begin)? {
            (AnyBody::Transfers(scanner), envelope) => {
                return Message::new(scanner.finish(envelope)?, bytes).map(Self::Transfers);
            }
            (AnyBody::Other(builder), it) => (builder.finish(it.garbling), it.objection),
        };
        let loss = document.loss.clone();
        let (other, loss) = match document.kind {
            Kind::Report => (Other::Answers(Answer::all_of(&document)?), None),
            Kind::Enquiry => (Other::Enquiries(Enquiry::all_of(&document)?), None),
            Kind::Return => (Other::Returns(Return::all_of(document)?), loss),
            _ => (Other::Tellings(Telling::all_of(document)?), loss),
        };
        Ok(Self::Other(other, objection.or(loss)))
    }

    /// How many transactions it has.
    pub fn count(&self) -> usize {
        match self {
            Self::Transfers(message) => message.count(),
            Self::Other(Other::Answers(all), _) => all.len(),
            Self::Other(Other::Returns(all), _) => all.len(),
            Self::Other(Other::Enquiries(all), _) => all.len(),
            Self::Other(Other::Tellings(all), _) => all.len(),
        }
    }
}

impl AnyBody {
    fn reader(&mut self) -> &mut dyn Body {
        match self {
            Self::Transfers(scanner) => scanner,
            Self::Other(builder) => builder,
        }
    }
}

impl Body for AnyBody {
    fn open(&mut self, spaces: &NamespaceResolver, tag: &BytesStart) -> Result<()> {
        self.reader().open(spaces, tag)
    }

    fn text(&mut self, spaces: &NamespaceResolver, text: &str) -> Result<()> {
        self.reader().text(spaces, text)
    }

    fn close(&mut self) -> Result<()> {
        self.reader().close()
    }
}
