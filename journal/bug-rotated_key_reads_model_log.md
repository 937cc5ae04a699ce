# A rotated key reads the model log until the next merge (open)

**Found by.** An independent tester (a model), by reading the manual.

**How it showed.** In the simulator, a former auditor key read the model log's entries after the shard had stored its rotation. It was not tried on real processes.

**Cause.** The model log learns a site's newest roster only from a merge.

**Fix.** None, and none was tried.

**Test.** `test_model_log_refuses_a_rotated_key_before_the_next_merge` is expected to fail.

**Cost.** None.
