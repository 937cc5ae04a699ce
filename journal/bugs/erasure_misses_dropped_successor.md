# An erasure left the inline payloads of a dropped successor log

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** One shard replica held a successor log, and dropped it because the majority held another roster in its place. After the site's erasure, that replica's `mirrors.log` still had the successor's payloads.

**Cause.** A compaction stripped the records of each mirrored generation. A dropped branch shares that origin with the one that replaces it, but no branch had replaced this one.

**Fix.** Each compaction also strips every payload of a dropped log that no branch has replaced. Records that arrive during the compaction belong to a new branch, and are exempt.

**Test.** `unit/shard/test_expiry.py::test_erasure_removes_the_payloads_of_a_dropped_successor_log`. It failed without the fix.

**Cost.** A replica that an earlier release has already compacted keeps such payloads until its next compaction.
