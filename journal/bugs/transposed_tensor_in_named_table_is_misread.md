# A transposed tensor in a named table was stored wrongly

**Found by** an independent tester (a model).

**How it showed.** Some elements counted twice and others never, also inside a struct.

**Cause.** The writer used pyarrow's `to_numpy`, whose strides are wrong for most permutations.

**Fix.** It orders the elements with the readers' function. A pandas column of Arrow tensors is written as Arrow, because its cells lose the permutation.

**Test.** `test_table_paths.py`, vector kinds `transposed` and `tensors`.

**Cost.** Parts that 0.5.0 wrote keep their wrong values. For speed, see [the decision](../arrow-data.md#one-meaning-on-every-path).
