# A permuted tensor was summed in storage order

**Found by.** An independent tester (a model).

**Symptom.** A transposed NumPy array added its values to the wrong coordinates.

**Cause.** The extension type was unwrapped without its permutation.

**Fix.** The elements are taken in the row-major order of the logical shape.

**Test.** `test_tensor_is_summed_in_its_logical_order`.

**Cost.** One copy of such a column. Speed was not measured.
