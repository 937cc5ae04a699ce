# Noise as the totals arrive

**Problem.** At 41,943,040 values, the leader held 336 MB of totals and as much [noise drawn in advance](noise-in-advance.md), and peaked at 781 MiB.
The releaser hashed the totals, sent them, and the leader hashed them again, all before the first value was noised. Any other release then waited until a majority had the file.

**Decision.** The leader noises and encodes each block of 65,536 values when its last chunk arrives, and keeps only the payload.

1. The first release request has no totals. If the ledger would admit it, the leader opens an upload with those charges and a fresh seed for each query, and answers 404. That exchange already existed, so releasers of 0.6.0 need no change.
2. A block's noise is removed from the upload before it meets its totals. A repeated chunk is ignored, and a chunk's reply waits for its noise, which bounds the totals in memory.
3. The repeated request finds the payloads. If a charge or the window differs, they are discarded, and the client uploads again for other seeds.
4. The files are hashed, written and copied in a task beside the sequencer, outside the append lock. The request is then admitted again. Only a request for the same key waits for it.

| Rejected | Why | Chosen |
| --- | --- | --- |
| Write each block to the file at once | The file's name covers its digests, so the store would need unnamed files, and a refused release would have touched the disk | The payload is an eighth of the totals, and at most 160 MiB |
| Hash each block at once | Both digests of 42 MB take 27 ms on two threads, which is 2% of the release | Hash the whole payload |
| Check the totals' SHA-256 | It needs the chunks in order, and took 0.2 s at each end. TLS protects each chunk, and the random `reading_id` keeps two readings apart | A releaser computes it only for a gate of 0.6.0 |
| Send totals as int32 where they fit | The release's time, which the vendor sees, would depend on their magnitude | Always int64 |
| Keep chunks that reach a new leader before the request | It is a second buffer, for a rare event | They are discarded. The window is an eighth of the totals, not a quarter, so a failover costs what it did |
