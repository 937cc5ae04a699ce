# An unverified leader blocked a verified majority

**Found by.** An independent tester (a model).

**Symptom.** Of five replicas, one was down and one had rebooted. After a brief partition the rebooted one led, and nothing was served again.

**Cause.** It stood for election after four deferrals. It could not be verified without the fifth member, and its heartbeats prevented another
election.

**Fix.** An unverified member stands only if all members grant its pre-vote. If it is still unverified after 2 s as leader, and a verified majority
answers it, it steps down and defers again.

**Test.** `test_unverified_member_does_not_keep_a_verified_majority_idle`, for a fifth member that stops before and after the election.

**Cost.** None: such a leader served nothing.
