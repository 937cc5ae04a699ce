# A replacement by an agent of 0.3.0 can hold its day back

**Found by.** An independent tester (a model).

**How it showed.** On MinIO, a new agent replaced a part. An agent of 0.3.0 replaced it again while a new agent ran `mark_complete`. That write returned, and
both commands refused the day for its checksum. With only 0.3.0, the day left with the replacement.

**Cause.** The marker has the digest of each flagged part. An agent of 0.3.0 uploads without a condition, and looks only for its part's name in the marker.

**Still open.** The store then holds exactly what a delayed copy of that agent's earlier, superseded upload leaves, which must be refused. No row is lost,
and the error says to remove the digest if the change was intended. It ends when every agent is upgraded.

**Failed attempt.** Only an agent of 0.3.0 replaces a part without a nonce, so the releaser accepted such a part despite the digest. That passed the test below,
and failed `test_part_that_differs_from_the_digest_in_the_marker_is_refused`: superseded rows left instead of confirmed ones. Both tests leave the
store in the same state, and need different answers, so no fix exists in the releaser or in newer agents.

**Test.** `test_unconditional_replacement_of_a_flagged_part_may_overlap_completion` is expected to fail.
