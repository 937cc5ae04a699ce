# One unit's labels in an Arrow dictionary add several passes

**Found by.** An independent tester (a model), as a lead.

**Symptom.** With the limit scaled down, one label of half the limit adds more than one pass, which can delay a day. It was not run at full size.

**Cause.** A dictionary is held whole, and its size comes out of the sums' share, which falls from about half of the limit to a quarter.

**Still open.** No fix was built. Not counting the dictionary exceeds `memory_limit_mib`, as in 0.3.0. Dropping oversized labels would not suffice,
because one unit can have many shorter ones, and any row may refer to any of them.

**Test.** `test_dictionary_labels_of_one_unit_add_at_most_one_pass` is expected to fail.
