"""Keeps the machines of the step `run` together. It runs on the judge's machine.

Each machine holds one connection to it, and they take turns to say one line:

    a machine:  NAME HOST            ready            done
    conductor:             start            at SECOND        end

A machine may say `failed CAUSE` in place of its word. All then hear `end CAUSE` at once, so that none
stands idle. A line is only ever a signal: what a machine does is in its own copy of the plan.
"""

import selectors
import socket
import time
from collections.abc import Iterator
from contextlib import suppress

from .machine import PATIENCE_S, wait_until
from .plan import Plan, RunError

# For how long after the verdict a validator that is not back yet may still show that it votes.
LAST_RETURN_S = 15


class Link:
    def __init__(self, connection: socket.socket) -> None:
        self.connection, self.lines = connection, connection.makefile("r", errors="replace")

    def fileno(self) -> int:
        return self.connection.fileno()

    def say(self, line: str) -> None:
        with suppress(OSError):
            self.connection.sendall(f"{' '.join(line.split())}\n".encode())

    def hear(self) -> tuple[str, str]:
        """The next line's first word, and its rest. Both are empty if the other side is gone."""
        with suppress(OSError):
            word, _, rest = self.lines.readline().strip().partition(" ")
            return word, rest
        return "", ""


def join(plan: Plan, name: str, host: str) -> Link:
    links: list[Link] = []

    def connect() -> bool:
        with suppress(OSError):
            links.append(Link(socket.create_connection((plan.judge, plan.conductor_port), 5)))
        return bool(links)

    wait_until(f"{plan.judge} to begin the run", connect)
    links[0].connection.settimeout(2 * PATIENCE_S)
    links[0].say(f"{name} {host}")
    return links[0]


def conduct(plan: Plan, name: str) -> None:
    links: dict[str, Link] = {}

    def tell(line: str) -> None:
        for link in links.values():
            link.say(line)

    try:
        # No node starts before every machine has stopped that of the run before.
        for host, link in gather(plan, name):
            links[host] = link
        tell("start")
        await_word(plan, links, "ready")
        tell(f"at {round(time.time()) + plan.lead}")
        await_word(plan, links, "done")
        tell("end")
    except (RunError, OSError) as error:
        tell(f"end {error}")


def gather(plan: Plan, name: str) -> Iterator[tuple[str, Link]]:
    absent = plan.hosts
    with socket.create_server(("", plan.conductor_port), backlog=len(absent)) as server:
        server.settimeout(PATIENCE_S)
        while absent:
            try:
                link = Link(server.accept()[0])
            except TimeoutError:
                raise RunError(f"these did not join: {' '.join(sorted(absent))}") from None
            link.connection.settimeout(10)
            run, host = link.hear()
            if run == name and host in absent:
                absent.remove(host)
                yield host, link
            else:
                link.say(f"end {plan.judge} leads the run {name}, and does not wait for {host}")


def await_word(plan: Plan, links: dict[str, Link], wanted: str) -> None:
    """Each machine limits its own waits. Once the load is on, a validator may be lost."""
    deadline, is_playing = None, wanted == "done"
    with selectors.DefaultSelector() as waiting:
        for host, link in links.items():
            waiting.register(link, selectors.EVENT_READ, host)
        while waiting.get_map():
            events = waiting.select(deadline and deadline - time.monotonic())
            if not events:
                return
            for host in (key.data for key, _ in events):
                waiting.unregister(links[host])
                word, cause = links[host].hear()
                if word != wanted and not (is_playing and host in plan.validators):
                    raise RunError(f"{host}: {cause or 'it is gone'}")
                if is_playing and host == plan.judge:
                    deadline = time.monotonic() + LAST_RETURN_S
