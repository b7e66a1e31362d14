//! Every command and option, from clap.

use std::collections::BTreeMap;

use clap::{Arg, Command, CommandFactory};

use super::{hold_page, listed, table};

const INTRODUCTION: &str = "\
# Commands

This page lists every command of `keyturn` with its options, as `keyturn COMMAND --help` does.
Every command also takes `--json`. [The command line](../cli.md) has the conventions and the exit statuses, and [JSON fields](json.md) what each prints.

";

/// An option that this many commands have in the same words is described only once.
const SHARED_FROM: usize = 12;

/// `command` and all below it that can be run, each with its full name.
fn runnable(command: &Command, name: &str) -> Vec<(String, Command)> {
    let own = (!command.is_subcommand_required_set()).then(|| (name.to_owned(), command.clone()));
    let shown = command.get_subcommands().filter(|it| !it.is_hide_set() && it.get_name() != "help");
    let below = shown.flat_map(|it| runnable(it, &format!("{name} {}", it.get_name())));
    own.into_iter().chain(below).collect()
}

fn rows(command: &Command) -> impl Iterator<Item = [String; 2]> {
    let shown = command.get_arguments().filter(|it| !it.is_hide_set() && it.get_id() != "help");
    shown.map(|argument| [spelling(argument), meaning(argument)])
}

fn spelling(argument: &Arg) -> String {
    format!("`{}`", argument.to_string().replace(['<', '>'], ""))
}

fn meaning(argument: &Arg) -> String {
    let help = argument.get_long_help().or(argument.get_help());
    let mut parts = Vec::from_iter(help.map(|it| it.to_string().trim_end_matches('.').to_owned()));
    if argument.get_action().takes_values() {
        let (choices, defaults) = (argument.get_possible_values(), argument.get_default_values());
        if !choices.is_empty() {
            parts.push(format!("One of {}", listed(choices.iter().map(|it| it.get_name()))));
        }
        if !defaults.is_empty() {
            parts.push(format!(
                "Default: {}",
                listed(defaults.iter().map(|it| it.to_string_lossy()))
            ));
        }
    }
    parts.extend(argument.get_env().map(|name| format!("Variable: `{}`", name.display())));
    parts.join(". ")
}

#[test]
fn the_page_has_every_command_and_option() {
    let mut root = keyturn::commands::Command::command();
    root.build();
    let commands = runnable(&root, "keyturn");
    let mut shared = BTreeMap::<_, usize>::new();
    for row in commands.iter().flat_map(|(_, command)| rows(command)) {
        *shared.entry(row).or_default() += 1;
    }
    shared.retain(|_, count| *count >= SHARED_FROM);

    let about = |command: &Command| command.get_about().unwrap().to_string();
    let index = commands.iter().map(|(name, command)| {
        [format!("[`{name}`](#{})", name.replace(' ', "-")), about(command)]
    });
    let mut page = INTRODUCTION.to_owned() + &table(["Command", "What it does"], index);
    page += "## Shared options\n\nEach command below says which of these it takes.\n\n";
    page += &table(["Option", "Meaning"], shared.keys().cloned());
    for (name, mut command) in commands {
        let usage =
            command.render_usage().to_string().replace("Usage: ", "").replace("\n       ", "\n");
        let about = command.get_long_about().map_or_else(|| about(&command), ToString::to_string);
        page +=
            &format!("## {name}\n\n{}.\n\n```text\n{usage}\n```\n\n", about.trim_end_matches('.'));
        let (common, own): (Vec<_>, Vec<_>) =
            rows(&command).partition(|it| shared.contains_key(it));
        if !own.is_empty() {
            page += &table(["Argument", "Meaning"], own);
        }
        if !common.is_empty() {
            let names = Vec::from_iter(common.into_iter().map(|[name, _]| name)).join(", ");
            page += &format!("[Shared options](#shared-options): {names}\n\n");
        }
    }
    hold_page("commands.md", &page);
}
