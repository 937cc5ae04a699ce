# A repeated row counts once

**Problem.** An at-least-once Kafka sink released 7,512 for 6,000 tasks. Rules on files find only some copies, and none can find this one: two equal rows
are a repetition, or two tasks with one outcome. Only the producer knows, so the site declares `row_id_column`.

## Which rows are equal

| Key | Result |
| --- | --- |
| The ID, and the first row wins | Not built. One unit's rows displace another's |
| The unit and the ID, and the first row wins | Not built. Adding a unit moves part boundaries, and so changes the winners of others |
| The unit, the ID and the cells that the selected queries read | Not built. `--query` would change a total |
| The unit, the ID and the parsed cells of the whole plan | Chosen. Equal rows contribute equally, so there is no winner |

Parsed cells make a repetition equal in every format, and ignore columns such as a Kafka offset. A float32 and its shortest text are different numbers, so they
conflict. Rounding them together would let the order decide which is summed.

A row without an ID is counted each time, with an alert. Taking all nulls for one ID would merge distinct tasks, and skipping them loses rows that are mostly not repeated.

## Memory

Each distinct row has two 128-bit keys: one of its unit and ID, and one with its cells. The difference of their numbers is the number of conflicts, in any order.

Keys in the kernel's units, evicted with them, were not built: one unit with most of the rows would exceed any limit. The keys are instead divided by their own bits among 48
tables, and a pass keeps as many as fit. It leaves one bit for each row. While keys and sums fit together, one pass does both. Otherwise the sums are dropped,
and start again when the bits are complete. That pass may give the sums 72% of their share, and later ones 75%, so crossing either bound adds one pass.

| 20 million rows under 1,024 MiB | Peak, MiB |
| --- | --- |
| A third of the share for the keys, two thirds for the sums | 1,144 |
| No eviction in the shared pass, and 75% in later ones | 1,080 |
| Also returning Arrow's unused memory every 16 batches | 1,075 |
| Tables mapped directly, and no read-ahead for the next segment | 940, but 2 million wide rows took 2 s longer |
| Tables mapped directly, and queued keys counted four times | 961. Chosen |

Without `row_id_column`, the same day peaks at 1,050 to 1,150 MiB, as it did in 0.4.0: reading takes its whole share, and the shards evict at the same time.

## Time

| 2 million rows with 64-value vectors | CPU seconds, on a busy machine |
| --- | --- |
| Python's 64-bit SipHash, twice over a copied message | 1.5 |
| A streaming SipHash-1-3 with 128 bits, whose state both keys share | 0.8 |
| Inserting into tables that grow by half | 0.7 |
| Inserting into tables of one huge page each | 0.1 to 0.3 |

On four idle cores, the last change took the added time from 0.99 s to 0.38 s. [Another entry](earlier-figures.md#repeated-rows) has the final figures.
