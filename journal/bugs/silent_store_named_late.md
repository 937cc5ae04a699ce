# A silent store was named only after a minute

**Found by.** The author of the payload store.

**How it showed.** With MinIO paused, a gate gave no reason for about a minute, and a merge ended with "no reply".

**Cause.** A request waited 20 s for the store, and a client asks three replicas before it reports. A shorter timeout would never let a long put finish.

**Fix.** A request that has waited 1 s starts a small read. Requests fail once the store has answered nothing for 3 s, or for twice its last latency.

**Test.** `test_silent_store_is_named_before_the_timeout_of_a_request` and `test_slow_store_takes_a_put`.

**Cost.** A gate repeats its ranges in flight after a silence of 4 s instead of 20 s. A store that answers reads and holds only writes is still named late.
