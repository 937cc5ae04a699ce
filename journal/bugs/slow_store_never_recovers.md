# After one failure, a slow store got no more uploads

**Found by.** An independent tester (a model).

**How it showed.** While each request to the store took 1.5 s, every probe of a gate was refused, without end.

**Cause.** After a failure, a probe waits 2 s for a read and a write. A later success of that check was discarded, and the next probe started another.

**Fix.** A check's outcome is kept until a probe has received it.

**Test.** `test_uploads_resume_after_a_failure_of_a_store_that_stays_slow`.

**Cost.** One more refused probe after an outage.
