# Small checkpoints occupied a witness

**Found by** an independent tester (a model).

**How it showed.** A site with 256 rosters repeated a checkpoint with invalid witness lines, and other sites got no quorum.

**Cause.** The witness verified the lines again for each roster, and charged the site's share only after the work, at a fixed price.

**Fix.** The lines are verified once, and only one for each key. That alone passes the script. The share is now charged before the work, and by measured CPU time. Reads pay for the bytes that they can return.
A stored note keeps only lines by keys of its own generation, which bounds a site's stored bytes by a multiple of its chain's size.
Reading the other endpoints showed three more ways to harm other sites, each now with a test. A site's delayed requests could take all 4,096 active requests of a server,
so only 64 wait unpaid. A site could exhaust the share of the vendor's `/v1/longer-logs` query for 32 sites. And queries for unknown origins could block the catch-up of a new site.

**Test.** `test_invalid_witness_lines_are_verified_once_for_the_whole_chain` and `test_cpu_time_of_checkpoints_and_refused_rosters_is_charged_before_further_work`.
`test_replayed_checkpoints_wait_and_new_ones_do_not` expected 200 for replays that wait. They are now evaluated after their wait, when the tree has grown, so it expects the protocol's 409 with that size.
An independent tester (a model) agreed that this is right, and that the workload and the time limit are unchanged. The new assertion compared only bodies, so the tester added the statuses: 200 for the first replay, and 409 for every refusal.

**Cost.** A new checkpoint's consistency proof is verified twice. Throughput was not measured.
