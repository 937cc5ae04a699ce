# A logged roster change exited with 2 during the model log's upgrade

**Found by.** An independent tester (a model).

**How it showed.** An upgraded command line logged a rotation at a leader of 0.5.0, and then failed with `not-found`, before it deleted the replaced key.

**Cause.** It asked for the change's entries at an endpoint that 0.5.0 lacks.

**Fix.** The change finishes, and warns that the model log needs a backup.

**Test.** `integration/test_backups.py`: `test_roster_change_succeeds_at_a_model_log_that_lacks_the_endpoint_for_its_entries`.

**Cost.** None.
