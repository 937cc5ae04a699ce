# A gate repeated its chunks for a minute while every replica refused them

**Found by.** An independent tester (a model).

**How it showed.** With a paused store, each replica refused a range after 1 s. The gate sent about two ranges a second for 90 s, and gave no reason meanwhile.

**Cause.** A call that fails fast ends once all candidates have failed and no attempt runs. A refusal that outlasted the backoff let a repeat start before that test.

**Fix.** Such a call starts no attempt once every target has refused it.

**Test.** `test_fast_failing_call_ends_after_refusals_that_outlast_their_backoff`.

**Cost.** None known; not measured.
