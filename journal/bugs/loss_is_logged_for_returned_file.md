# The gate could log the loss of a file that it had

**Found by.** A reviewer (a model), from reading. The test reproduced it.

**How it showed.** The test calls the last step of the search for a file that is present, as after a peer has returned it. The loss was logged.

**Cause.** The step waits for the witnesses before it appends, and did not look again.

**Fix.** It looks for the file after that wait.

**Test.** `unit/gate/test_file_statuses.py`: `test_no_loss_is_logged_for_a_file_that_arrived_after_the_search`. It failed without the fix.

**Cost.** None.
