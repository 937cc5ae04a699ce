# An unwritable result hid a refusal or a failed verification

**Found by.** An independent tester (a model).

**How it showed.** With stdout on a full disk, a refused release and an invalid bundle exited with 75, and bad input with `--json` exited
with 1.

**Cause.** The failed write raised an error before the command returned its exit code, or while another error was being reported.

**Fix.** A failed write is recorded and reported on stderr. It changes only exit code 0, to 75.

**Test.** `test_unwritable_result_keeps_the_exit_code_of_a_failure`.

**Cost.** None.
