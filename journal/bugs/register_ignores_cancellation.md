# Loading the register ignored cancellation

**Found by.** An independent tester (a model), as a lead.

**How it showed.** A cancelled reading still verified and read the whole register.

**Cause.** `load_register` did not receive the event.

**Fix.** It stops at the next block or batch, as the reading of outcome files does.

**Test.** `test_cancelled_reading_does_not_load_the_register`.

**Cost.** None known; not measured.
