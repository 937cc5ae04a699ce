# `audit show` needed a retired gate

**Found by.** An independent tester (a model).

**How it showed.** After a closed site's gates were stopped, `audit show` exited with 75 for every release whose payload is a file, and wrote no proof.

**Cause.** Files were read only from the gate.

**Fix.** Once the gates are retired, files are read from the shard, also for `--check-payloads`. If the shard has none, the release and its proof are shown
without the payload. A file that `audit show` has verified now also has `is_payload_verified`.

**Test.** `tests/unit/audit/test_retired_gates.py`: `test_payload_file_is_read_from_the_shard`. It failed without the fix.

**Cost.** None.
