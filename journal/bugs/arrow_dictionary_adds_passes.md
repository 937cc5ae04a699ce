# One unit's labels in an Arrow dictionary add several passes

**Found by.** An independent tester (a model), as a lead.

**Symptom.** With the limit scaled down, one label of half the limit adds more than one pass, which can delay a day.

**Cause.** A dictionary is held whole, and its size comes out of the sums' share, which falls from about half of the limit to a quarter.

**Failed attempts.** Each ran once, on 60,000 units with vectors of 4,096 values, under a limit of 1,024 MiB.

| Rule | Passes without long labels | With 400 labels of 1 MiB from one unit |
| --- | --- | --- |
| The dictionary comes out of the sums' share | 3 | 5 passes, 1,060 MiB |
| It is not counted | 3 | 3 passes, 1,391 MiB |
| The sums always have a quarter of the limit | 8 | 8 passes, 840 MiB |

**Still open.** The second rule exceeds the limit by a third, and the third makes every day slower than the bug does. Dropping oversized labels would not suffice,
because one unit can have many shorter ones, and any row may refer to any of them.

**Test.** `test_dictionary_labels_of_one_unit_add_at_most_one_pass` is expected to fail.
