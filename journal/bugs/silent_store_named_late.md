# A silent store was named only after a minute

**Found by.** The author of the payload store.

**How it showed.** With MinIO paused, a gate gave no reason for about a minute, and a merge ended with "no reply".

**Cause.** A request waited 20 s for the store, and a client asks three replicas before it reports. A shorter timeout would never let a long put finish.

**Fix.** A request that has waited 1 s starts a small one. Reads or writes fail once the store has answered none of their kind for 3 s, or for twice the last latency.
A worker returns that error to a merge, instead of asking its state process. With [the gate's repeats](slow_refusals_repeat_chunks.md) fixed too, a gate named a paused MinIO after 8 and 12 s in two runs, and a merge within its page timeout of 10 s.

**Test.** `test_silent_store_is_named_before_the_timeout_of_a_request`, `test_store_that_holds_only_writes_is_named_before_the_timeout`, `test_read_from_a_silent_store_fails_after_one_request` and `test_slow_store_takes_a_put`.

**Cost.** A gate repeats its ranges in flight after a silence of 4 s instead of 20 s.
