# Publishing a pulled model reset a trained tensor

**Found by.** An independent tester (a model).

**How it showed.** A later plan trained a tensor that the first had left unrelated. Publishing the whole pulled model returned it to its initial
values.

**Cause.** The stale unrelated copy was preferred to the definition's own tensor.

**Fix.** A file has each definition under one kind of name. Beside the definition's tensor, an unchanged copy of the parent's unrelated tensor stays
unrelated, and any other is refused. Dropping the copy from the parent was rejected: sites on the first plan still need it.

**Test.** `unit/lineage/test_model_file.py`: `test_republished_model_keeps_weights_whose_name_an_unrelated_tensor_has`.

**Cost.** None.
