# A failed upload dated a file after a restore

**Found by** an independent tester (a model).

**How it showed.** A gate was restored to a time at which an upload was failing. The restore removed the record of the successful repeat, and audits dated the file at the failed attempt.

**Cause.** The send journal had only requests, so a failed upload looked like a successful one.

**Fix.** After a reply that lists no missing chunk, the replica journals a copy of the record with `is_file_complete`. A file without such a copy has no time. Inferring success from later records was rejected unbuilt: a gate that cannot reach the shard also stops uploading, and journals only reads.

**Test.** `test_failed_upload_dates_no_file_after_a_restore_that_loses_no_entry`, which was an expected failure and now writes the records of 0.6.0, and `test_uplink_carries_one_journalled_copy`.
`test_failed_upload_by_a_gate_of_0_5_0_dates_no_file_after_a_restore` keeps the expected failure for earlier records, which cannot show whether an upload completed.

**Cost.** One more record for each file, without a sync. A file has no time if its last reply is lost, or if the replica loses power before that record is durable. Records of 0.5.0 keep the old rule. An auditor of 0.5.0 takes the copy for a request with a count of 0.
