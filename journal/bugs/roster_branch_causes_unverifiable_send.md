# A recovery's reads of a roster branch could not be verified

**Found by.** An independent tester (a model).

**How it showed.** After `gate recover` had read a branch with several roster changes, audits warned of an `unverifiable-send` beside the fork.

**Cause.** The send journal had only the branch's last link. Without the earlier ones, the auditor could neither verify that link nor rebuild the request.

**Fix.** The record also has the links between the replica's own chain and that one. The auditor could have asked the shard for them, but its verdict would then
depend on a copy that the recovery may replace.

**Test.** `tests/simulation/test_admin_branches.py`: `test_audit_verifies_the_reads_under_a_superseded_branch_of_several_rosters`, which was an expected
failure. So was the one of many rosters: links beyond 32 KiB now precede the record, in copies of it with a `max_send_count` of 0.

A relay of 0.5.0 rejects the earlier links. While a replica runs that version, the leader therefore journals such a request too, and the auditor accepts a relay's record that lacks its links
if another journal justifies the same bytes to the same URL. `test_audit_verifies_the_reads_of_a_branch_through_a_relay_of_0_5_0` failed without that. It replaces an expected failure
that required the links in the relay's own journal, which no relay of 0.5.0 can write. Refusing that relay was rejected: a recovery whose leader is cut off from the shard would then wait.

**Cost.** A journal record has a further element, which older readers ignore. Such a relayed request counts twice in `journalled_request_count`, which is an upper bound.
It stays unverifiable if the leader's journal is lost, or unreadable at the audit that decides it.
