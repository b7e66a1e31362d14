/// A node frees on one thread much of what it allocates on another, which the C library's allocator
/// is slow at. Huge pages are off, since they raise a small node's memory by half.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    keyturn::output::main(keyturn::commands::Command::run)
}
