# Tensors that were declared under another column passed

**Found by** an independent tester (a model).

**How it showed.** The plan read `gradient`, the agent declared `gradients`, and noise was sent.

**Cause.** Only a declared column with the query's name was compared.

**Fix.** If the column of a query with `tensors` is not declared, a declared column that no query reads holds the day back. Otherwise the table counts as [undeclared](misnamed_gradients_are_sent_as_noise.md).

**Test.** `test_holding_back.py`.

**Cost.** None.
