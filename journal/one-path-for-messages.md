# One path for every ISO 20022 message

**The problem.** Release 0.5.0 read a pacs.008 strictly, and the five kinds that came later loosely. Three functions each had their own idea of an envelope. Returns and recalls were packed only as they were sent.
Testers found eight wrong payments or answers that a pacs.008 was already guarded against ([the bugs](bugs/only-a-pacs-008-was-read-strictly.md)).

**The design.** Every message takes these steps:

1. `envelope.rs` reads the XML and all that lies around the body. It hands the body to the scanner of a pacs.008, or to the tree of any other kind.
2. Each transaction is resolved to one payment, and duplicates are refused.
3. The gateway looks for outcomes in the log. An **objection**, such as a foreign envelope or a date ahead, counts only for a transaction that has none. So what an earlier release has paid keeps its status.
4. Every letter is packed, and passes the receiver's own `Recipient::check`.
5. Only then is the first one sent.

**What was weighed.**

| Option | Why not |
|---|---|
| Copy the scanner's checks into the tree | It would be the third copy, and the two had already drifted in four ways |
| One tree for all kinds | A pacs.008 that is paid at once needs none, and its commitment must stay what the scanner writes |
| Refuse before the look-up | A return that 0.5.0 has paid would get 400, and its bank would think it unpaid |
| Hold the receiver to the new rules too | It would blank returns that 0.5.0 has sent and that have settled |

**Its cost.** A return or a recall waits for one read of the log before it is sent, and a return for one more for each earlier rejection. The sender parses each delivered document once more, and a pacs.008 twice. For a short pacs.008 that took 43 µs in the test build on a busy machine, beside 15 µs to pack it. No release build was measured.

**What it refused by mistake.** A second tester found three messages that 0.5.0 took: a `MsgDefIdr` in capitals, an envelope with an element that begins with `Orgnl`, and the paid bank's pacs.028 that the payer passes on unchanged. All are taken again.
The fuzz target had also begun to skip each letter that the sender's check refuses, which is the check that it asserts. It skips none now.
