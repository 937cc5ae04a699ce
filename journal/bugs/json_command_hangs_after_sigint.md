# A command with `--json` hung after SIGINT on a full pipe

**Found by.** An independent tester (a model).

**How it showed.** `release --json` did not exit after SIGINT while its stdout pipe was full. Once the pipe drained, an error object followed the cut result on the same line.

**Cause.** `print_json` marked the result as printed only after the write, so the interruption's error object was written to the full pipe.

**Fix.** It marks the result before the write.

**Test.** `test_no_error_object_follows_an_interrupted_json_result`.

**Cost.** After an interrupted write, stdout has a cut result and no error object. The exit code is 130.
