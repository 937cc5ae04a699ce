# A usage record is proven from one page

**Problem.** A site's first audit asks for its record in every version, and the model log decoded each version's usage and rebuilt its whole tree. With 260 versions of 3,400 sites,
that took 40 and 60 CPU seconds at the vendor, in 18 and 28 s. The cache of 32 trees never helps a scan of 260. The roofline, which only hashes and sends the items, is 0.5 ms.

| Option | Outcome |
| --- | --- |
| Cache every tree's upper levels | Not built. Each restart and each replica pays the whole cost again |
| Store the trees as derived state | Not built. It adds a stored state, and a rebuild after each refill |
| **The usage file starts with the root of each 64 slots** | Chosen. A proof reads the index and one page, and hashes 64 records and the roots |

Six audits, three of them after a restart, then took 0.43 to 0.75 CPU seconds at the vendor on a loaded machine (`python -m benchmarks.model_history`). The rest was not profiled.

A wrong root would give every site an invalid proof for good, so the leader encodes the file again from the tree that it has verified, and compares the digests.
The operator builds the tree once more for each version. A version that is inside its record, as each of 0.4.0 is, still needs its whole tree.

**A wrong assumption.** The index always fits one real chunk, so the first reader read only that. The simulator's small chunks broke every merge.
