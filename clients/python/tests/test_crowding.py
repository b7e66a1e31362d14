"""The client against nodes that say "busy"."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import httpx

from keyturn.crowding import Crowd
from keyturn.deadline import Deadline

BUSY = {"error": {"code": "busy", "message": ""}}


class Full(httpx.HTTPTransport):
    """Refuses every submission for as long as `is_full` says, and counts those with transfers."""

    def __init__(self, is_full) -> None:
        super().__init__()
        self.is_full, self.asked, self.loaded = is_full, 0, 0

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        if (request.method, request.url.path) == ("POST", "/v1/transfers"):
            self.asked += 1
            self.loaded += bool(json.loads(request.read())["transfers"])
            if self.is_full(self, request):
                return httpx.Response(429, json=BUSY)
        return super().handle_request(request)


def test_a_full_node_gets_a_payment_again_only_once_it_has_room(network, bank, shop):
    nodes = Full(lambda nodes, _: nodes.asked <= 30)
    with network.client(transport=nodes) as client:
        assert client.pay(bank, shop, 10, "INV-1").settled
    assert nodes.asked > 30
    assert nodes.loaded == len(network.urls) + 1


def test_one_node_that_is_always_busy_costs_only_time(network, bank, shop):
    nodes = Full(lambda _, request: str(request.url).startswith(network.urls[0]))
    with network.client(transport=nodes) as client:
        assert all(client.pay(bank, shop, 10, f"INV-{n}").settled for n in range(3))
    assert nodes.loaded <= 4


def test_a_new_call_waits_behind_one_that_found_the_nodes_full():
    crowd, order, is_in_line = Crowd(), [], threading.Event()

    class Hesitant(Deadline):
        def sleep(self, seconds):
            is_in_line.set()
            super().sleep(5 * seconds)
            order.append("old")

    def old():
        with crowd.place(Hesitant(60)) as place:
            place._found_full = True
            place.pause(1)

    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(old)
        is_in_line.wait()
        with crowd.place(Deadline(60)):
            order.append("new")
        waiting.result()
    assert (order, crowd.line) == (["old", "new"], {})
