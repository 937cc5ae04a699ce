# A recovery's reads of a roster branch could not be verified

**Found by.** An independent tester (a model).

**How it showed.** After `gate recover` had read a branch with several roster changes, audits warned of an `unverifiable-send` beside the fork.

**Cause.** The send journal had only the branch's last link. Without the earlier ones, the auditor could neither verify that link nor rebuild the request.

**Fix.** The record also has the links between the replica's own chain and that one. The auditor could have asked the shard for them, but its verdict would then
depend on a copy that the recovery may replace.

**Test.** `tests/simulation/test_admin_branches.py`: `test_audit_verifies_the_reads_under_a_superseded_branch_of_several_rosters`, which was an expected
failure. So was the one of many rosters: links beyond 32 KiB now precede the record, in copies of it with a `max_send_count` of 0.

**Cost.** A journal record has a further element, which older readers ignore. Through a relay while a replica runs 0.5.0, the owner must still acknowledge the
request. Refusing that relay was rejected: a recovery whose leader is cut off from the shard would then wait.
