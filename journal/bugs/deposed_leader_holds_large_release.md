# A deposed leader held a large release on its slow link

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** Only the leader's uplink was limited, to 1.5 Mbit/s. The followers replaced it, but a release of just over 2 MiB took 32 and 33 s. On 0.3.0 it took 4 s.

**Cause.** The former leader forwarded the request across its slow link. Its heartbeats kept the client from asking another replica for half of the call's time.

**Fix.** A replica that got a request of over 2 MiB as the leader redirects the next one that it cannot serve. It still forwards a retry. The release then took 5.4 to 5.9 s in three runs,
and one of 8 MiB took 12 to 17 s in six, against 14.5 s on 0.3.0. Redirecting only the request in progress left about 40 s in 4 of 14 runs with 8 MiB,
because the client can poll again just after the election.

**Test.** `test_deposed_leader_redirects_a_large_release_and_forwards_its_retry`.

**Cost.** One more upload of a large request after a change of the leader.

**Follow-up.** The same heartbeats kept a client at [a leader that was short of CPU time](starved_leader_holds_large_release.md).
