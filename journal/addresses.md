# Addresses, dialects and the name of a process

## The problem

Every validator listed every other's address, so a newcomer meant 149 edits and restarts, and two validators that both moved lost
their link for good. Announcing addresses needs new messages, and release 0.1 closes a link on a message that it does not know.

## Knowing what a peer understands

| Option | Verdict |
|---|---|
| Use new messages once protocol version 3 is in force | Simple, but nothing would work before the activation, which is when operators most need to see who runs an old build |
| A field at the end of the hello | Release 0.1 refuses trailing bytes |
| **An ALPN name in the TLS handshake** | Chosen. rustls ignores an offered name when it has none configured, and both ends know the result before the first frame |

Two nodes of each build linked fully, with no refused link.

## Spreading addresses

Flooding each announcement costs 150 × 150 messages of 3.4 KB at every start and every change of keys. So nothing is flooded. A validator
tells its own address on each of its links, and a node that lacks a link asks one peer a second for just those members. With all links up,
no node asks anything.

An announcement is ordered by its signer's clock, which can be set back. One that comes on its signer's own link therefore wins whatever its
time. If a stale one with a later time is relayed to a node that has no link, that node dials in vain, but the validator dials it.

A node dials no announced link-local address. It takes a loopback one only from its own machine, and dials it only if its own settings have one.

Announced addresses get round a relay that was meant to carry a link, so test harnesses that cut links at relays set `discover = false`.
A rule such as "the operator's address wins until the announcement changes" was considered. It fails for a node that starts during a
partition, which cannot know whom its dead addresses lead to.

## An address that changes hands

A node took an address for done while the process that it had once found there was linked by any route. Dialling such addresses again would
replace good links, and reset their congestion windows, for as long as any validator is down. So the check ends after the TLS handshake if the
same key answers, before either end has said hello.

## Wrong guesses

- **The TLS key "only names a process", so Ed25519 is good enough for it.** But routes, guest numbers, standing and the decision not to dial
  all hang on that name. Passing standing only between links with the same validator keys closed the reported hole, and left a forger able to
  stop two validators from dialling each other. A process now also proves an ML-DSA key of its own, for one more signature and verification a
  handshake. A secret token for each pair would be cheaper, but whoever holds every TLS key can simply ask for it.
