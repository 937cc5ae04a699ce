# A roster change during a step ended the leader

**Found by.** An independent tester (a model). No release had this bug.

**Symptom.** The owner rotated a key while a backlog was being [witnessed in steps](k21_checkpoint_exceeds_body_limit.md). The leader exited with
`IndexError`.

**Cause.** The next step came from the store, which had grown by a roster since the round began. Its epoch was looked up in the round's chain.

**Fix.** A step ends at the round's size at the latest.

**Test.** `test_roster_change_during_a_step_does_not_stop_the_leader`.

**Cost.** None.
