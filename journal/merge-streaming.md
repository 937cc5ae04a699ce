# A merge whose memory does not grow with its payloads

## Problem

The merge held every payload, and several copies of the largest definition's. With 60 sites of 100,000 values it peaked at 959 MiB, and
beyond 2 GiB of input it deferred whole sites. Stored versions must still recompute bit for bit, and their sums run in slot order, while
shards answer in any order. Whether an update is absurd depends on a median over all sites, and a site's root is known only after its last leaf.

## Options

| Option | Result |
| --- | --- |
| Add each site to running sums as it arrives | Not built. A sum cannot be undone exactly after a failed root, a withdrawal or an exclusion |
| Read the shards twice | Not built. It costs twice the floor before any arithmetic, and a shard that fails in the second pass changes the first one's medians |
| **Hash each page once, and spool its payloads** | Chosen. 103 MiB and 3.7 s for those 60 sites, against 8.3 s (one run, on a busy machine) |

Memory keeps a 40-byte row for each release. Only the rows of sites whose roots matched enter a table, so a failed site's spooled bytes are
never read. The arithmetic reads chunks in slot order and carries each sum across them. Site sums go back to the spool, and the
coordinate-wise median reads them in blocks of columns, so algorithm 1 streams too.

On 250 random fleets, with both algorithms, every exclusion reason, two generations, shuffled arrival and chunks from one row up, the old and
the new code gave identical version payloads, statistics, ratios' totals and shares.

## What each change gained

These ran on a shared machine.

| Change | Gain |
| --- | --- |
| The spool, and one request to a witness for 32 sites, together | A dry run of 340 sites: 2.48 s (2.39-2.59) to 1.80 s (1.68-2.29), three alternating runs |
| Chunks of 512 KiB, not 2 MiB | 3.8 and 4.2 s to 3.6 and 2.7 s at 60 wide sites, where half of the time was the kernel's |
| Four reader processes at 1,700 sites | 15.9 s of CPU in 4.5 s |
| Usage records outside the cycle collector | Decoding a version of 34,000 sites: 0.96 s to 0.33 s |

A witness now says which of 32 logs it holds beyond the mirror, and proves only those. That trusts it no more than before, because it could
always answer with an old checkpoint. A witness of 0.1.0 answers 404, and is asked about each site.

## Wrong guesses

- Processes were expected to help at 340 sites. Four took 2.7 and 3.0 s against 2.2 and 2.3 s in one, so they start at 800 sites.
- The 60 MiB record looked like the first bound, but 34,000 sites fill 19 MiB. The model log's leader was: it decoded a version three times on
  its event loop, which adds up to about 4 s against an election timeout of 1 s. It now decodes once, in a thread. Synthetic versions of 34,000
  sites with a 31 MiB model, and of 65,536 sites, were then committed and witnessed in 8 and 7 s.
- Delivering 9.5 million releases to eight local shards was expected to take a minute. It had not ended after 190 s, so that merge was never timed.

## What remains

At 340 sites the merge is slower than in 0.1.0, and misses 3 times the floor. Under a profiler, 2.6 s divided into 0.8 s to hash and decode
entries, 0.4 s for roster chains and checkpoints, 0.35 s for the tables and 0.1 s for the arithmetic; the rest is transfer and start-up.
A model log replica builds a version's usage tree on its event loop when a site first reads it: nearly 1 s for each version at 34,000 sites.
