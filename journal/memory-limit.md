# The releaser's memory limit

**Problem.** Sums took 3.3 GB for each filter at 100,000 units of 4,096 values, and 2 GiB for the reference site with one row for each unit.
Un-noised sums may not go to disk, so the only other resource is time: read the files again, for a part of the units each time.

The number of passes is a step function of the data, and `releaser serve` hides reading time only while it fits the lead time. So the
step that one unit can cause must be small.

| Option | Result |
| --- | --- |
| Choose the pass count from file sizes | Not built. It must assume one unit for each row, so the reference site would take 3 passes |
| Start again with twice the partitions at the limit | Not built. One unit turns one pass into three |
| One kernel for each of many partitions, and drop whole kernels | Not built. Each kernel validates and scans every batch, and has its own huge pages |
| Evict a quarter of the hash range at the limit, and go on | Chosen. No pass is lost, and every pass but the last is at least about 75% full |

One unit adds a bounded size: its cells, and at most 4 KiB of its label, since a longer one is replaced with a digest. So it can add one pass, which
at most doubles the time. The alert at half of the lead time therefore comes before any unit can move a send time.

The partition is a range of the keyed hash of the folded label, so the spellings of an ambiguous unit meet in one pass. An eviction copies the
remaining cells and frees each old chunk as it goes. Row counts were the trap: an evicted unit's earlier rows are already counted. The first pass
therefore counts every row, by adding evicted units' rows to one discarded unit, and later passes count only units.

**The budget.** The sums get the limit less 128 MiB for the interpreter, 72 MiB for each thread and a twelfth for read-ahead. With 64 MiB for
each thread, one row for each unit peaked at 1,061 MiB. 100,000 units of 4,096 values take 5 passes and 933 MiB on one thread, and 7 passes on
four. That input had null vectors, so it shows the sums alone.

## The register of units

`pyarrow.compute.is_in` builds its hash table again for each batch, and a table of whole labels would take about 70 bytes for each. The register
is instead an open-addressing set of the 64-bit keyed hashes that the rows already have, at 16 bytes a label. An invented label passes
with a probability of n / 2^63. It is read by the outcome readers, so there is no second definition of a label. On a busy machine, 5,000,000 labels in CSV
added up to 1.6 s and 100 MiB to the reference site. It matches on the spelling, not the folded key: otherwise an agent could make any
registered unit ambiguous by adding another spelling.

## What a reader holds

Pages, footers and the listing also take memory, so `estimate_overhead` takes them from the sums. A Parquet cell of 100 million list elements peaked at 2,208 MiB, and
a label of 600 MB at 4,110 MiB. Hence the forecast of 22 bytes for an element, and of 5 for a byte of text beside its page and dictionary. The entries whose names
end in `_memory` or `_memory_limit` have each case.
