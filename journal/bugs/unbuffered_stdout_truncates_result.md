# An unbuffered stdout truncates a result

**Found by.** An independent tester (a model).

**How it showed.** With `PYTHONUNBUFFERED=1`, a `release --json` that was suspended while its pipe was full printed 65,537 of 399,372 bytes, and exited with 0. So does 0.3.0.

**Cause.** Python's unbuffered stdout ignores a short write.

**Fix.** The command line, and the merge's reader processes, write through a buffered file, which writes the rest.

**Test.** `test_unbuffered_stdout_keeps_the_rest_of_an_interrupted_write` and `test_unbuffered_reader_process_keeps_the_rest_of_an_interrupted_write`.

**Cost.** None known. Each line is still flushed.
