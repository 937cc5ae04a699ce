# An output to `/proc/thread-self/fd/3` escaped the descriptor check

**Found by.** An independent tester (a model).

**How it showed.** `--output /proc/thread-self/fd/3` replaced the file of that descriptor, although [`/dev/fd/3` was refused](output_to_dev_stdout_erases_file.md).

**Cause.** Its directory resolves to `/proc/PID/task/TID/fd`, and the check knew only `/proc/PID/fd`.

**Fix.** The check matches both.

**Test.** `test_redirected_file_is_not_replaced`.

**Cost.** Such a command exits with 2.
