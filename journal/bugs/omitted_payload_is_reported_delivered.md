# A payload that never left was reported as delivered

**Found by.** An independent tester (a model).

**How it showed.** A release was logged while the shard was down, and `policy erase` committed while the witnesses were down. The gate delivered the entry without its payload.
If the shard's clock was 120 s slow, or a restore then lost the erasure, the reports said `delivered`. After the restore, a charged release was lost without any logged command.

**Cause.** The gate omitted a payload for a command that no witness had, under a checkpoint that lacked it.

**Fix.** A delivery waits while an omission depends on an unwitnessed command. Its checkpoint then normally covers that command, and a recovery finds it at the witnesses. The gate also allows for the clocks' skew when it compares a command with a receipt.

**Test.** `unit/gate/test_file_statuses.py`: `test_no_payload_is_omitted_for_an_unwitnessed_erasure`. It failed without the fix.

**Cost.** The releases in the same request wait for the witnesses too. A backlog of several requests needed [another fix](fleet_status_reports_omitted_payload.md).
