# A member that had just replaced a hung leader kept leading with a stalled disk

**Found by.** The fault matrix, once it ran with payload files and the limit of 5 s.

**How it showed.** Releases and audits waited 8 to 9 s if the disk stalled within 3 s of that election. It needs no file.

**Cause.** One task ran both detectors, so it slept through the other's hold-down. It then took the time since the write for the followers' sync time, and waited three times as long.

**Fix.** Each detector has its own task and hold-down.

**Test.** `test_member_that_has_just_replaced_a_hung_leader_hands_over_if_its_own_disk_stalls`. It failed without the fix.

**Cost.** None known.
