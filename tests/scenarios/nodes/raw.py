"""Orders written by hand from the specification, and a node's binary answers. It is fast, and can say anything."""

import hashlib
import http.client
import json
import os
import struct
import time
from collections import Counter

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair
from net import BASE

MAX = 2**64 - 1
CODES = [
    "malformed",
    "forged",
    "expired",
    "beyond_window",
    "unknown_sender",
    "refused",
    "not_found",
    "method_not_allowed",
    "timeout",
    "conflict",
    "stale",
    "pruned",
    "too_large",
    "busy",
    "internal",
    "catching_up",
    "stalled",
    "undecided",
    "frozen",
    "not_granted",
    "needs_version3",
    "needs_version4",
    "out_of_turn",
    "needs_version5",
    "after_retired",
    "not_dated",
    "too_old",
    "created_ahead",
    "lasting_limit",
    "suspended",
    "broken_bulk",
    "needs_version7",
    "stale_message_key",
    "no_room_for_hold",
    "not_permitted",
]
REASONS = [
    "InsufficientFunds",
    "UnknownReceiver",
    "ZeroAmount",
    "AccountExists",
    "BadKeys",
    "BadProof",
    "WeakerKeys",
    "NotAnOpener",
    "ClassicalClosed",
    "TooManyAccounts",
    "NoQuota",
    "Cancelled",
    "WrongAsset",
    "NotTheIssuer",
    "SupplyOverflow",
    "ReceiverSuspended",
    "BadDuration",
    "HoldExists",
    "TooManyHolds",
    "NoSuchHold",
    "NotTheReceiver",
    "PayerSuspended",
    "WrongTerms",
    "BulkFailed",
    "BulkUnfunded",
    "Late",
    "AgentMoved",
    "UnknownAgent",
    "RegisterFull",
    "OtherSecret",
    "Locked",
]
OUTCOMES = ["Settled", None, "Held", "Declined", "Expired", "Delivered"]
NONE = b"\0\0"
END = bytes.fromhex("ff616e737772")


def u32(n):
    return struct.pack("<I", n)


def u64(n):
    return struct.pack("<Q", n)


def blob(data):
    return u32(len(data)) + data


def listed(items):
    return u32(len(items)) + b"".join(items)


def option(data):
    return b"\0" if data is None else b"\1" + data


def tag(name):
    text = b"keyturn/1/" + name.encode()
    return bytes([len(text)]) + text


def H(name, data):
    return hashlib.sha256(tag(name) + data).digest()


def ref():
    return b"\1" + os.urandom(15)


def now_ms():
    return int(time.time() * 1000)


def details(created=None, memo=b""):
    return option(None if created is None else u64(created)) + bytes([len(memo)]) + memo


def short(data):
    return bytes([len(data)]) + data


def pay(to, amount):
    return b"\0" + to + u64(amount)


def hold(to, amount, blocks, terms=None):
    return b"\x0a" + to + u64(amount) + u32(blocks) + option(terms)


def pledge(sender, reference, to, amount, extra=NONE):
    return sender + reference + to + u64(amount) + extra


def end(pledged, code=None):
    return b"\x10" + pledged + (b"\0" if code is None else b"\1" + code)


def message(to, purpose, commitment=None):
    return b"\x0f" + to + (commitment or os.urandom(32)) + purpose


def part(action, deadline=None, ciphertext=None):
    return (
        action
        + option(None if deadline is None else u64(deadline))
        + (blob(ciphertext) if ciphertext else b"")
    )


def add_agent(agent, account, may_move=False):
    return b"\x12\0" + short(agent) + account + bytes([may_move])


def publish(key, secret=bytes(32), scheme=1):
    return b"\x13" + secret + bytes([scheme]) + blob(key) + b"\0"


def key_print(key, scheme=1):
    return H("message-key", bytes([scheme]) + blob(key))


class Account:
    """An Ed25519 account."""

    def __init__(self, network, seed=None, dated=False, asset=None):
        public, self.secret = crypto_sign_seed_keypair(seed or os.urandom(32))
        self.keys, self.dated, self.asset, self.network = (
            u32(1) + b"\1" + blob(public),
            dated,
            asset,
            network,
        )
        self.prefix = tag("transfer") + network + u32(1) + b"\1"
        if asset:
            self.id = H("asset-account", short(asset) + bytes([dated]) + self.keys)
        else:
            self.id = H("dated-account" if dated else "account", self.keys)

    def signed(self, order):
        return order + blob(crypto_sign(self.prefix + order, self.secret)[:64])

    def order(self, last_valid, action, reference=None, extra=NONE, long=False, full=False):
        full = full or long or extra != NONE or action[0] > 4
        head = self.id + (reference or ref()) + u64(last_valid)
        return self.signed(head + (b"\xfe" + bytes([long]) + extra if full else b"") + action)

    def opening(self, last_valid, new, amount):
        if new.asset:
            return self.order(
                last_valid, b"\6" + new.keys + u64(amount) + bytes([new.dated]) + short(new.asset)
            )
        return self.order(
            last_valid, b"\1" + new.keys + u64(amount) + b"\1" * new.dated, full=new.dated
        )

    def bulk(self, last_valid, rows, long=False):
        """Rows are (reference, receiver, amount, details)."""
        (reference, to, amount, extra), full = rows[0], long or any(it[3] != NONE for it in rows)
        rest = [r + t + u64(a) + (d if full else b"") for r, t, a, d in rows[1:]]
        return self.order(
            last_valid, b"\3" + to + u64(amount) + listed(rest), reference, extra, long, full
        )

    def dispatch(self, last_valid, rows, capsules=(), long=False):
        """Rows are (reference, details, part)."""
        reference, extra, first = rows[0]
        action = (
            b"\x11" + first + listed([b"".join(it) for it in rows[1:]]) + listed(list(capsules))
        )
        return self.order(last_valid, action, reference, extra, long)

    def atomic(self, last_valid, rows):
        """Rows are (reference, details, leg)."""
        reference, extra, first = rows[0]
        return self.order(
            last_valid,
            b"\x0e" + first + listed([b"".join(it) for it in rows[1:]]),
            reference,
            extra,
        )


def test_accounts(net, count):
    network = bytes.fromhex(net.status(0)["network"])
    seed = bytes.fromhex(json.loads((net.dir / "net/test-accounts.json").read_text())["seed"])
    return [Account(network, H("test-key", seed + u64(i) + u32(1) + b"\1\1")) for i in range(count)]


def request(i, method, path, body=None, binary=False, source="127.0.0.1", timeout=45):
    """The status and the bytes of an answer. Status 0 means that the connection failed."""
    link = http.client.HTTPConnection(
        "127.0.0.1", BASE + 2 * i + 1, timeout=timeout, source_address=(source, 0)
    )
    headers = (
        dict.fromkeys(("Accept", "Content-Type"), "application/octet-stream") if binary else {}
    )
    try:
        link.request(method, path, body, headers)
        reply = link.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        link.close()


def submit(i, transfers, **options):
    """{index: (word, height, position)}. A failure of the whole request has the index None."""
    status, data = request(
        i, "POST", "/v1/transfers?joint_proofs=true", listed(transfers), True, **options
    )
    if status != 200:
        return {None: (json.loads(data)["error"]["code"] if status else "no answer", 0, 0)}
    results, at = {}, 0
    while at < len(data):
        (length,) = struct.unpack_from("<I", data, at)
        frame, at = data[at + 4 : at + 4 + length], at + 4 + length
        if frame[0] == 1:
            p = 5
            for _ in range(struct.unpack_from("<I", frame, 1)[0]):
                index, code, size = struct.unpack_from("<IBI", frame, p)
                results[index], p = (CODES[code], 0, frame[p + 9 : p + 9 + size]), p + 9 + size
        elif frame[0] == 2:
            height, p = struct.unpack_from("<Q", frame, 1)[0], 1 + 244 + 8 + 32 + 4 + 36
            p += (76 if frame[p : p + 4] == b"\xfe\xff\xff\xff" else 0) + 108
            count, p = struct.unpack_from("<I", frame, p)[0], p + 4
            for _ in range(count):
                index, other, outcome = struct.unpack_from("<IBB", frame, p)
                if other:
                    results[index] = ("other", height, 0)
                    break
                word, p = (
                    (REASONS[frame[p + 6]], p + 7) if outcome == 1 else (OUTCOMES[outcome], p + 6)
                )
                results[index], p = (word, height, struct.unpack_from("<I", frame, p)[0]), p + 4
        else:
            results[-1] = ("logged", 0, 0)
    return results


def words(results):
    return Counter(it[0] for it in results.values())


def insist(i, transfers, seconds=120):
    """Sends the same bytes until no result says "later"."""
    until = time.time() + seconds
    while True:
        results = submit(i, transfers)
        if time.time() > until or not {
            "busy",
            "undecided",
            "stalled",
            "catching_up",
            "no answer",
        } & set(words(results)):
            return results
        time.sleep(0.1)


def enact(net, *change):
    """Has the validators pass a proposal, and waits until it is in force."""
    proposal = net.must("schedule", "propose", "--home", net.home(0), *change)["proposal"]
    for i in range(1, net.n - (net.n - 1) // 3):
        net.must("schedule", "approve", "--home", net.home(i), "--proposal", proposal)
    net.must("schedule", "wait", "--node", net.url(0), "--proposal", proposal)


def megabytes(net, name, field="VmRSS"):
    with open(f"/proc/{net.procs[name].pid}/status") as lines:
        return next((int(line.split()[1]) // 1024 for line in lines if line.startswith(field)), 0)


def timed(call, *args, **options):
    began = time.time()
    return call(*args, **options), round(time.time() - began, 2)


def tail(net, name, count=8):
    return "\n".join(it[:400] for it in (net.dir / f"log{name}").read_text().splitlines()[-count:])
