# A replacement by an agent of 0.3.0 can hold its day back

**Found by.** An independent tester (a model).

**How it showed.** On MinIO, a new agent replaced a part. An agent of 0.3.0 replaced it again while a new agent ran `mark_complete`. That write returned, and
both commands refused the day for its checksum. With only 0.3.0, the day left with the replacement.

**Cause.** The marker has the digest of each flagged part. An agent of 0.3.0 uploads without a condition, and looks only for its part's name in the marker.

**Still open.** The store then holds exactly what a delayed copy of that agent's earlier, superseded upload leaves, which must be refused. No row is lost,
and the error says to remove the digest if the change was intended. It ends when every agent is upgraded.

**Test.** `test_unconditional_replacement_of_a_flagged_part_may_overlap_completion` is expected to fail.
