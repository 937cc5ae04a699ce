# A large version deposed the model log's leader

**Found by.** An independent tester (a model).

**Symptom.** At 25 Mbit/s between the replicas, a model of 30 MiB caused repeated elections and was never logged.

**Cause.** A large frame blocks heartbeats, and both failure detectors allowed for it at a fixed 64 Mbit/s.

**Fix.** The link reports each 32 KiB of an incomplete frame. A follower counts that as a heartbeat, and tells its leader with a reply of sequence 0.
That ended the elections, but the script still took 56 s: the client sent copies through both followers, and 340 MB of them blocked the
acknowledgements. A replica now sends heartbeats to the client of a request of over 2 MiB, and the script takes 14 s. Each is one run.

**Test.** `test_leader_outlasts_a_large_frame_only_while_that_makes_progress`, `test_progress_of_an_incomplete_frame_is_reported` and
`test_only_the_client_of_a_large_request_gets_heartbeats_while_it_waits`.

**Cost.** The client of a request of over 2 MiB leaves a replica that hangs after 3 s. A leader of 0.3.0 takes the new reply for a repeated
acknowledgement.
