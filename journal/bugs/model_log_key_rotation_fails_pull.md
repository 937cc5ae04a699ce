# A rotation of the model log's key fails a running `model pull`

**Found by** an independent tester (a model), in the [load check](../load-check-0.4.0.md). Version 0.3.0 has it too.

**How it showed.** A pull that overlapped the vendor's `roster rotate-key log` exited with 75 after 10 s, because each reply had "no valid signature".
A silent witness makes the overlap likelier.

**Cause.** `audit/sources/model_reader.py` took the reply key from the head that it read earlier, and its retries never read another head.
By the code, an audit waits out the same timeout if the rotation falls between the head and the entries.

**Fix.** After the first reply with another key's signature, the auditor reads the head again, and repeats the call with the key of that owner-signed chain.
A second rotation during the repeat is not followed.

**Test.** `test_model_pull_succeeds_if_the_log_key_is_rotated_before_a_request`.

**Cost.** After such a reply, one more request, and a second download with its own timeout.

An independent tester (a model) ran 1,390 pulls on real processes during 14 rotations. None failed.
