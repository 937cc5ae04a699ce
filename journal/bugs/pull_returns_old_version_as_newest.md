# A pull returned an old version as the newest

**Found by.** An independent tester (a model).

**How it showed.** With the model log restored from a backup and the witnesses unreachable, `model pull` returned version 1 of 2.

**Cause.** The pull required the model log's quorum, but not its witnesses'.

**Fix.** Both are required, to return the newest version and to say that one does not exist. This also answers the suspicion that a balancer could
replay the unsigned `/v1/model-head`: the witnesses' signed reports expose an old head.

**Test.** `tests/unit/audit/test_verdicts.py`: `test_old_model_head_is_not_taken_for_the_newest_without_the_witnesses`.

**Cost.** Without a witness quorum, only `--version N` can be pulled.
