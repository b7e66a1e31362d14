//! A node that has to read its whole archive again.

use super::*;

#[test]
fn a_node_that_has_lost_its_roots_reads_small_epochs_side_by_side() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    wait_blocks(&net, 0, 40);
    load_until_a_snapshot(&sandbox, &net);
    await_pruning(&net.node(0).unwrap(), Height(39));
    net.down().unwrap();

    // A root that is damaged is lost, and these three were the first.
    let roots = net.home(0).data_dir().join("archive.roots");
    let mut bytes = fs::read(&roots).unwrap();
    bytes[50..][..3 * 73].fill(0);
    fs::write(roots, bytes).unwrap();
    // Epoch 2 shows that they are small. A named pipe then holds up the reading of epoch 1 for good.
    let pages = sandbox.path("history/index/0/000000000001/000000.pages");
    let table = sandbox.path("history/bodies/000000000000/table");
    fs::remove_file(&pages).and(fs::remove_file(&table)).unwrap();
    assert!(sandbox.command("mkfifo").arg(pages).status().unwrap().success());
    net.start(&[0]).unwrap();
    until("it has read epoch 0 meanwhile", || table.exists());
}
