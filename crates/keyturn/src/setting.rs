//! A value that an option or an environment variable gave, and which of the two it was.

use std::ffi::OsStr;
use std::path::PathBuf;

use clap::builder::{PathBufValueParser, StringValueParser, TypedValueParser, ValueParserFactory};
use clap::parser::ValueSource;
use clap::{Arg, Command, Error};

#[derive(Debug, Clone)]
pub struct Setting<T> {
    pub value: T,
    pub origin: Origin,
}

/// The later one wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Variable,
    Option,
}

#[derive(Clone)]
pub struct SettingParser<P>(P);

impl ValueParserFactory for Setting<String> {
    type Parser = SettingParser<StringValueParser>;

    fn value_parser() -> Self::Parser {
        SettingParser(StringValueParser::new())
    }
}

impl ValueParserFactory for Setting<PathBuf> {
    type Parser = SettingParser<PathBufValueParser>;

    fn value_parser() -> Self::Parser {
        SettingParser(PathBufValueParser::new())
    }
}

impl<P: TypedValueParser> TypedValueParser for SettingParser<P> {
    type Value = Setting<P::Value>;

    fn parse_ref(
        &self,
        command: &Command,
        arg: Option<&Arg>,
        text: &OsStr,
    ) -> Result<Self::Value, Error> {
        self.parse_ref_(command, arg, text, ValueSource::CommandLine)
    }

    fn parse_ref_(
        &self,
        command: &Command,
        arg: Option<&Arg>,
        text: &OsStr,
        source: ValueSource,
    ) -> Result<Self::Value, Error> {
        let origin = match source {
            ValueSource::CommandLine => Origin::Option,
            _ => Origin::Variable,
        };
        Ok(Setting { value: self.0.parse_ref(command, arg, text)?, origin })
    }
}
