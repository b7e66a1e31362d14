# Telling damage from a crash

## The problem

A file of frames finds its end by checksums. A flipped bit in its last 2 MiB therefore looked like a torn write, and the start cleaned
up after a crash that never was. One bit in `sealed/` made an archive unlink 1,299 certificates that its peers had pruned, and made a
lone validator decide acknowledged heights again. The signing record's last frame and unusable snapshots had the same fault.

## The options

| Option | Outcome |
|---|---|
| Sync a length beside each file | Not built: it adds a sync to each commit and each vote |
| Search for the next intact head after a damaged one | Not built: checksums start from public bytes, so a payment could carry a forged frame. The search only decides whether a tail is worth a copy |
| Stop at any loss of synced data | Not built: peers can give all headers back, and a copy of a running home would not start |
| A mark that is written after each sync and never synced | Chosen. It costs one small write, may lag, and never names what a crash can take |

The mark does not decide what is deleted: nothing whole is. It decides whether to name a file, and whether a validator that is a quorum by
itself may go on. A home of release 0.2 has no mark at its first start, and the certificate files of later epochs stand in for it.

Bodies and certificates do not rest on each other, so a spoilt payload now costs one frame. Sealed epochs and handovers still end at
the first spoilt frame, because a start needs the newest of them before it can ask peers for anything.

## Older releases

Neither 0.1 nor 0.2 reads a version of the whole directory, and both accept the same preambles. A setting in `config.toml` would stop 0.1,
but that file is the operator's. Release 0.1 decodes every frame among the handovers and 0.2 only the numbers that it expects, so one
empty frame stops 0.1 alone. Its message is only "Unexpected length of input". Both open the highest sealed file first, so a bare
preamble of version 2 there stops 0.2. With the real binaries, each refusal left every file as it was.

## What is left

A key file has no checksum, so a flipped bit in its seed gives another valid key, and the node says `missing key`. The frames behind a
damaged head are kept, but are served only once a peer or a backup gives them again. No scrub looks for damage in files that nobody reads.
