# Equal sets were two units

**Found by.** An independent tester (a model). 0.3.0 has it too.

**How it showed.** 100 `frozenset` units, each built in two orders and passed to `write_rows`, counted as 200.

**Cause.** A set was encoded in its iteration order, which depends on the order of insertion and on the process's hash seed.

**Fix.** A set's encoded members are sorted, at any depth.

**Test.** `test_equal_sets_are_one_unit` in `tests/unit/releaser/test_units.py`.

**Cost.** One sort for each set, which was not timed. Agents of 0.3.0 still write any order.
