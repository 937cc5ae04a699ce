# `OutcomeWriter` confirmed tensors that the releaser skipped

**Found by.** An independent tester (a model), as a lead that a test then reproduced.

**How it showed.** A tensor that was a list of PyTorch rows, in bfloat16 or with a gradient, lost its row if another declared tensor was absent. A table of flattened tensors, as pandas makes of an Arrow struct, was confirmed if one cell was null, and every row was then skipped.

**Cause.** NumPy cannot view such rows, so the cell was stored as JSON, without zeros for absent tensors. The check of declared shapes took a null for a readable cell.

**Fix.** A list of PyTorch tensors is stacked. A null in a declared column no longer excuses the other cells, as in an Arrow table.

**Test.** `test_list_of_torch_tensors_is_a_tensor` and `test_null_cell_does_not_excuse_flattened_tensors`. `test_day_without_the_tensors_of_the_plan_is_an_error_if_attended` used the gap to write its part, and now uses a writer without `tables`, with the same assertions.

**Cost.** None.

**Review.** An independent tester (a model) agrees: the change to `test_day_without_the_tensors_of_the_plan_is_an_error_if_attended` is justified and as strict: it keeps its rows, the marker's declaration and every assertion.
