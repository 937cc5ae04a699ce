# Two benchmarks could not write their gradients

**Found by** an independent tester (a model).

**How it showed.** `wide_vectors` failed with `no_readable_value`. `adapter_night --dtype bfloat16` writes its cells in the same way.

**Cause.** Both pass the writer's own `TensorValues`, since NumPy has no bfloat16. The branch that accepted it had no test, and was removed.

**Fix.** The branch is restored.

**Test.** `test_converted_tensor_of_the_benchmarks_is_stored`.

**Cost.** None.
