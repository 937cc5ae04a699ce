# A delivery that only a stopped shard replica holds

A gate no longer copies late entries: see [final-generations](final-generations.md).

A gate has lost every disk. The witnesses hold a checkpoint of 8 entries, two shard replicas hold 6, and the third is down.

| Case | The third replica | Right answer |
| --- | --- | --- |
| A | Holds 6 entries, or never returns | Start a successor: one stopped node must not block a recovery |
| B | Stored 8 entries while the others were down, and will return | Wait, and copy them |

No receipt was signed in either case, and the only record of the attempt was the gate's send journal. So every reachable node has the same state in both.

The gate starts the successor. It then asks each shard replica that it has not read yet every 3 s, and copies what a returning one holds
(`gate/late_entries.py`); before, it found those entries at its next recheck, within an hour. They are still lost if the shard loses every disk before
a running gate has reached that replica. No copy can be made in that case.

An independent reviewer (a model) agrees. The gate could record each attempt at the witnesses, but that shows neither whether the replica stored it nor whether it will return.
