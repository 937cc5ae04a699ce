# A stop check counted a witness whose clock is wrong

**Found by.** An independent tester (a model).

**How it showed.** With one witness's clock an hour behind or ahead, `node check-stop` approved the reboot of another. No release left while that one
was down. The same steps with two gate replicas did not stop releases.

**Cause.** The check counted every peer that signs a report.

**Fix.** The checkpoint of a report has a new cosignature, which states the peer's time, so the protocol is unchanged. A peer does not count if its clock is over 300 s from the one that most witnesses agree with.
The checked witness's own clock is no reference, because the operator may want to reboot the one that is wrong. A peer that has cosigned nothing of the log yet still counts.

**Test.** `test_peer_with_a_wrong_clock_does_not_count` fails without the fix. The script `stop_check_counts_wrong_clock` passed on real processes, and was removed.

**Cost.** The check verifies one roster chain for each peer.
