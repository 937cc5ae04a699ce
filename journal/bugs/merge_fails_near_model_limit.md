# A merge failed near the model's size limit

**Found by.** An independent tester (a model).

**How it showed.** With 3,000 small tensors and 1,256 spare bytes, a merge exited with 2 instead of excluding a vector as `model-full`.

**Cause.** A new tensor moves the others, whose offsets in the safetensors header then have more digits.

**Fix.** Algorithm 4 reserves 16 bytes for each existing tensor. Encoding the model for each new definition would be exact, and quadratic.

**Test.** `test_new_tensor_fits_only_with_the_longer_offsets_of_the_others` in `tests/unit/lineage/test_merge.py`.

**Cost.** A tensor that would fit by less than that reserve is excluded.
