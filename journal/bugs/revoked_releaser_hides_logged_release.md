# A revocation hid a logged release

**Found by.** An independent tester (a model).

**How it showed.** `release` was revoked while it waited for its receipt, and exited with 2 although it was charged and delivered.

**Cause.** A 403 to a later poll discarded the statuses so far.

**Fix.** It becomes the reason of each unfinished release, with exit code 75. A certificate of another role, which the gate still accepts
for the plan, remains exit code 2.

**Test.** `unit/gate/test_access.py`: `test_releaser_that_is_revoked_while_it_waits_reports_its_logged_release`.

**Cost.** None.
