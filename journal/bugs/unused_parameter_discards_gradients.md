# One unused parameter discarded whole gradients

**Found by** an independent tester (a model).

**How it showed.** With peft's `all-linear` on BERT, the pooler's `.grad` is None. Every row was confirmed and stored without values, and noise was sent.

**Cause.** A None member made its cell invalid, and the writer compared only the names with `tables`.

**Fix.** A declared tensor that is None or absent is zero. Arrow cannot tell those two apart, and a conditional module lacks it in only some rows, so a refusal would depend on cells. A write in which every cell has another shape than the declared one is refused.

**Test.** `test_declared_tensor_without_a_gradient_is_zero`. A case of `test_table_schemas.py` now gives its wrong shape as a list, which the writer does not measure.

**Cost.** An agent that omits a declared tensor by mistake sends zeros for it, with an [alert](missing_gradients_raise_no_alert.md).

**Review.** An independent reviewer (a model) found that case as strict as before: the list is stored with the same wrong shape, and another test requires the writer's refusal.
