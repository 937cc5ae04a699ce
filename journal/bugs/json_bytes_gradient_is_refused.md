# A declared gradient that was JSON in `bytes` was refused

**Found by.** An independent tester (a model).

**How it showed.** `write_rows` refused the output of `msgspec.json.encode`, which 0.5.0 summed correctly.

**Cause.** [The check of shapes refused every buffer](buffer_gradient_is_confirmed_and_skipped.md).

**Fix.** It refuses only a buffer with invalid UTF-8 or a control character other than white space. Any other is text, and is treated as `str` is.

**Test.** `test_declared_tensors_that_are_json_in_bytes_are_summed`, which fails without the fix.

**Cost.** A part of raw tensors is confirmed if the bytes of one cell happen to be such text, which is likely only for tensors of very few values. The releaser skips its rows, and alerts.
