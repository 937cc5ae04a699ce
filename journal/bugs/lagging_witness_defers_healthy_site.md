# A lagging witness beside a stopped one deferred healthy sites

**Found by.** An independent tester (a model), in the fix of `merge_ignores_witnessed_fork`. No release had it.

**How it showed.** One witness missed a release and a merge, and returned. With another witness down, the next merge deferred the site, and advised `gate recover`.

**Cause.** The merge hashed the mirror only from the previous version's cursor, and took every smaller tree for another branch. An idle gate sends a returned witness nothing.

**Fix.** It starts from those subtrees of the cursor that end within the witness's tree, and reads the remaining entries.

**Test.** `test_merge_compares_a_witnessed_tree_that_precedes_its_cursor`.

**Cost.** While too few witnesses are current, a merge reads some entries before its cursor again.
