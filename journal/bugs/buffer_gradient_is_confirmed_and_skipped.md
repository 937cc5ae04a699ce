# A part whose declared tensors were all buffers was confirmed

**Found by.** An independent tester (a model).

**How it showed.** Each tensor was `bytes` or a `memoryview`. The write returned, and the day was sent as noise, with an alert.

**Cause.** The check of shapes accepted a buffer, which the writer then stores as text.

**Fix.** A buffer [that is not text](json_bytes_gradient_is_refused.md) has no declared shape, so a part with only such cells is refused.

**Test.** `test_writer_refuses_a_part_whose_declared_tensors_are_buffers`, which fails without the fix.

**Cost.** None.

**Open.** The release check found that a number in place of a declared tensor is still confirmed and skipped. No fix was tried. `test_writer_refuses_a_number_for_a_declared_tensor` is expected to fail.

**Closed in 0.7.0.** Every cell of a declared column is converted or refused. See [the producer's check](../producer-checks.md).
