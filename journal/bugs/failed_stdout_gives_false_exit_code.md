# An unwritable result gave a false exit code

**Found by.** An independent tester (a model).

**How it showed.** With stdout on a full disk or a closed pipe, a delivered release exited with 2 or 1, and a proven audit with 1.

**Cause.** An `OSError` counted as bad input, and reporting it failed again. Typer turns a broken pipe into exit code 1.

**Fix.** A result that cannot be written gives exit code 75, and a progress line that cannot be written is dropped.

**Test.** `tests/integration/test_failed_output.py`.

**Cost.** None.
