# The path of a wide payload

**Problem.** With the noise drawn in advance, `benchmarks/wide_release.py` took 1.1 times its roofline at 7,680 values, 1.5 to 2.1 times at
100,000 and about 3 times at 1,048,576, on a loaded machine. The figures below are from that machine; `docs/performance.md` has the current ones.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Decode the reply's values in C | 132 ms to 22 ms for 1,048,576 values; numpy takes 21 ms, but its import costs the command 50 ms | Yes |
| Keep the totals as bytes, and add the threads' totals in C | 101 ms (one thread) and 234 ms (four) to under 10 ms | Yes |
| Check and add the noise with numpy, in place | Part of separating the draw from the sum; not timed alone | Yes |
| Write large messages to TLS in slices of 128 KiB, without joining head and body | 74 and 65 ms to 66 and 54 ms at 100,000 values; 490 and 579 ms to 490 and 446 ms at 1,048,576. Responses were not sliced yet | Yes |
| Stop glibc from returning large blocks (`MALLOC_MMAP_THRESHOLD_`, `MALLOC_TRIM_THRESHOLD_`) | None above the machine's noise | No: it would also keep each replica's peak memory |

I expected page faults to be the cause, because the kernel had 35% of the samples, and so expected the allocator settings to help.

**What remains is flat.** No step works value by value in Python any more. A payload is copied about eight times in each process, at 2 to 12% of
that process's samples each: MessagePack encodes it into a record, the record into an entry, the entry into a frame for each peer, and the
receiver undoes each step. Removing them needs memoryviews through every stored and signed type, for a gain only at the largest plans.
