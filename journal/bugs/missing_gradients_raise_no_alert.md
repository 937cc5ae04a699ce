# Missing gradients were zeros without an alert

**Found by** an independent tester (a model).

**How it showed.** An agent read `.grad` after `zero_grad()`, or left a declared tensor out of every row. The day was sent with no alert, which 0.5.0 raised.

**Cause.** The fix for `unused_parameter_discards_gradients` stores zeros, and left no record of them.

**Fix.** A part records the declared tensors that all its cells lack, and there is an alert if all parts agree. One None is deliberate, but a cell of only None lacks every tensor. An alert for totals of zero was rejected: the gradient of LoRA's A is zero until B has changed.

**Test.** `test_declared_tensor_that_no_row_has_raises_an_alert`.

**Cost.** An optional field in a part's layouts, which 0.5.0 ignores. The releaser reads a part's index once more, usually for one part.
