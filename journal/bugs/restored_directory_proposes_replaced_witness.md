# A restored directory proposed a replaced witness key

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** After `vendor replace-witness`, a copy of the vendor's directory from before it proposed the old key, which may have leaked, to every site.

**Cause.** Only the vendor key and the authority were compared with the model log.

**Fix.** `vendor propose` and `vendor enrol` exit with 2 if the model log's roster has replaced one of the directory's witness keys. No site accepts a key that has left its roster, [in any group](accepted_proposal_restores_lost_witnesses.md).

**Test.** `test_restored_directory_does_not_use_a_replaced_witness_key` in `integration/test_stale_proposals.py`.

**Cost.** None. `vendor enrol` detects only a replacement among the model log's own witnesses.
