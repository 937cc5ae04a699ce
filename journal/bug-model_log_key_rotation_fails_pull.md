# A rotation of the model log's key fails a running `model pull`

**Found by** an independent tester (a model), in the [load check](load-check-0.4.0.md). It is open, and 0.3.0 has it too.

**How it showed.** A pull that overlapped the vendor's `roster rotate-key log` exited with 75 after 10 s, because each reply had "no valid signature".
A silent witness makes the overlap likelier.

**Cause.** `audit/sources/model_reader.py` takes the reply key from the head that it read earlier, and its retries never read another head.
By the code, an audit waits out the same timeout if the rotation falls between the head and the entries.

**Fix.** None was tried: it was found when only regressions were still being fixed.

**Test.** `test_model_pull_succeeds_if_the_log_key_is_rotated_before_a_request` is an expected failure for `/v1/model`.
