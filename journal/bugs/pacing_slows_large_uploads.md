# Jitter or other traffic made a large upload two to three times as slow

**Found by.** An independent tester (a model).

**How it showed.** 40 MiB took 14 to 18 s on a link of 100 Mbit/s with up to 80 ms of jitter, and 5 to 12 s before [the pacing](../upload-pacing.md#an-independent-test).

**Cause.** Each interval with a long round trip lowered the limit by a tenth, down to 250 kB/s, whether or not that shortened the round trip. The loss exceeded the pacing's 3 s, probably because BBR had left its start-up at that rate.

**Fix.** Only a gate's upload of up to ten chunks is paced, and only until its reply. The gain had been measured for those alone.

**Test.** `test_jitter_without_a_queue_does_not_limit_an_upload`.

**Cost.** A fleet's larger files start as in 0.6.0. An adapter on such a link still loses 3 s, which is a known issue.
