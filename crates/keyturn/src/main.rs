fn main() -> std::process::ExitCode {
    keyturn::output::main(keyturn::commands::Command::run)
}
