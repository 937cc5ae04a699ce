# The link probe replaced a leader within its announced transfer time

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** The model log's three replicas shared one core with four busy processes. A model of 30 MiB caused an election in one of two runs, and none in one run of 0.3.0.

**Cause.** [The followers' probe](slow_leader_uplink_stalls_group.md) started 1 s into a frame. The other detectors first wait for the time that the leader announces, here 3.9 s.

**Fix.** The probe waits for that time too. Six runs then had no election, on a less busy machine. Adding the 1 s to that time was tried first. With round trips of 80 ms and a slow leader,
it made a `policy pause` take over 4 s in 13 of 16 runs.

**Test.** `test_link_probe_waits_for_the_announced_transfer_time`.

**Cost.** A leader with a slow link is replaced 0.13 s later for each MiB by which the entry exceeds 8 MB.

**What remains.** A shaper's burst can still hide equally slow links from the probe. That is no regression: at 8 Mbit/s with bursts of 1 MiB, three releases caused 15 elections on 0.3.0.
