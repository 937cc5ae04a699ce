# Concurrent pulls exhausted a model log replica's memory

**Found by** an independent tester (a model).

**How it showed.** 16 pulls of a model of 30 MiB added 1.2 GiB to one replica.

**Cause.** The server encrypted each whole reply into its connection's buffer, and counted only request bodies toward its limit.

**Fix.** The server writes a reply as fast as the client reads it. Equal bodies share one copy, and distinct ones are limited to 256 MiB, beyond which the longest stalled is dropped.
Refusing new replies instead would let clients that never read block all others. A replica builds one model reply at a time. The script now adds at most 61 MiB.

**Test.** `test_equal_replies_share_memory_and_a_stalled_one_is_dropped`.

**Cost.** A large reply needs more loop iterations; not measured. A deferred response has the same fields, with the body last.
