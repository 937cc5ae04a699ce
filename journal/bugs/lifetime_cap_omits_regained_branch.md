# The lifetime cap omitted a regained branch beyond the end of the gate's copy

**Found by.** An independent tester (a model).

**How it showed.** After a successor, restored witnesses listed another branch. The lifetime cap counted half of what had left.

**Cause.** Listed trees were compared only with the gate's copy, which cannot contradict a larger tree.

**Fix.** A successor always lists the witnesses' last trees as counted. A later run beyond the copy is charged unless it leads to a counted tree, or continues a forfeited one.

**Test.** `test_regained_branch_beyond_the_gate_is_charged_as_a_lower_bound`.

**Cost.** Witnesses that are restored to the middle of the forfeited branch look the same, so the next `gate recover` charges it again. Listing all of its trees would avoid some of that, but the list depends on which witnesses answer, and so would invalidate detached signatures.
