# Replicas with different stores, and an ingest node with wrong credentials, logged nothing

**Found by.** An independent tester (a model).

**How it showed.** A replica with a mistyped prefix kept its own copy of every file there. After the correction, erased payloads stayed in that prefix. A failing ingest node appeared only in the replicas' logs, without its name.

**Cause.** Neither had a log line.

**Fix.** Both log a warning, and the manual says to delete the other prefix.

**Test.** `test_replica_with_another_store_counts_no_object_of_its_peers_and_is_named`. The ingest node's warning was checked on real processes.

**Cost.** None known; not measured.
