fn main() -> std::process::ExitCode {
    keyturn::output::main(keyturn_lab::Command::run)
}
