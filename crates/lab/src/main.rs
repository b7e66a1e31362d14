/// The node's own, so that what is timed in this process behaves as it does in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    keyturn::output::main(keyturn_lab::Command::run)
}
