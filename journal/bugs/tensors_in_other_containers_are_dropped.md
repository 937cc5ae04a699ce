# Tensors in other containers were confirmed and dropped

**Found by** an independent tester (a model).

**How it showed.** Noise was sent for a struct with Hugging Face's `Array2D` beside a list, and for an Arrow map that pandas had read.

**Cause.** The writer knew neither a registered extension type, nor pairs of names and tensors, nor an `array.array` as a tensor.

**Fix.** A type that Python code registered is replaced by its storage, and an `array.array` is a tensor. A column with such pairs in every row is refused, because turning them into a dict would respell a nested unit.

**Test.** `test_registered_extension_type_is_read_as_its_storage`, `test_tensor_may_be_a_standard_array_beside_pairs_of_texts` and `test_table_without_a_known_meaning_is_refused`.

**Cost.** An unused column of such pairs, or of `Array2D` floats, must be dropped.
