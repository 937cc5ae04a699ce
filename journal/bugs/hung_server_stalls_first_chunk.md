# A hung or cut-off server held the first request of a transfer for 6 s

**Found by.** The fault matrix, once it ran with payload files and the limit of 5 s.

**How it showed.** With one member paused or partitioned, releases, audits and merges took 6 to 7 s.

**Cause.** Without a running transfer, every request with chunks was overdue after 6 s, even an empty probe. After a change of leader, chunks also went to the former one first.

**Fix.** That time is now 1 s plus the request's bytes at half of 1 Mbit/s, which is 3.1 s for the one chunk that a transfer starts with. Chunks go to the member that served the last request, and not to one that forwarded it.

**Test.** `test_first_request_of_a_transfer_leaves_a_hung_server_after_its_time_on_a_slow_link`, and `test_no_call_stalls_while_one_member_has_a_fault`, which failed without the fix.

**Cost.** Behind a buffering proxy on a link below about 0.7 Mbit/s, a transfer's first two chunks are sent twice.
