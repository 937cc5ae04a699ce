# A gate could not be recovered once its first services were removed

**Found by.** An independent tester (a model).

**How it showed.** `gate recover` of an emptied gate always exited with 75, after the vendor had stopped the shard and the witnesses that the site had left.

**Cause.** Only the owner's archive named the present services, and the command did not send it.

**Fix.** As in [recover_after_two_moves](recover_after_two_moves.md).

**Test.** `test_emptied_gate_is_refilled_after_its_first_services_were_removed` in `tests/unit/gate/test_owner_recovery.py`.

**Cost.** None beyond that fix.
