"""A real network retires ML-DSA-65, and freezes its accounts."""

from keyturn.controls import Parameters, Proposal, Retire, RetiredAccounts
from local_network import Why, on_open_network
from test_real_blocks import bodies


@on_open_network(Why.ANYONE_READS)
def test_a_client_follows_a_retirement_and_believes_the_freeze_after_it(network, client, tmp_path):
    suites = ("lattice", "hybrid", "ml-dsa-87")
    accounts = [network.fund(tmp_path / suite, suite).account for suite in suites]
    network.enact("--retire=ml-dsa-65")
    assert not any(client.account(it).frozen for it in accounts)

    network.enact("--scheme-accounts=ml-dsa-65=frozen")
    assert [client.account(it).frozen for it in accounts] == [True, False, False]
    blocks = bodies(network, 1, client.account(accounts[0]).height)
    requests = [control.request for _, body in blocks for control in body.controls]
    changes = [it.change for it in requests if isinstance(it, Proposal)]
    assert changes == [Retire((2,)), Parameters((RetiredAccounts(2, 2),))]
