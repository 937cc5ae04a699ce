# A waiting resume ended a later pause

**Found by.** An independent tester (a model).

**How it showed.** `policy resume` waited for the witnesses, `policy pause` exited with 0, and releases then resumed.

**Cause.** The resume read the state again after each wait, and replaced whichever stop it found.

**Fix.** The gate counts stops, and refuses a resume that states an earlier count. A resume that waits for the lock or the gate has seen no
count, so `policy pause` also renews an ID in the archive, which the resume compares before it signs.

**Test.** `unit/gate/test_policy_version.py`: `test_resume_does_not_end_a_stop_that_followed_its_first_request`.
`unit/owner/test_session.py`: `test_resume_that_waited_does_not_end_a_later_pause`.

**Cost.** A stop commits a second record, the setting `stop-count/1`, which 0.3.0 stores unread.
