# A publish of one adapter overwrote another

**Found by.** An independent tester (a model).

**How it showed.** Two adapters of one base model have the same tensor names. Publishing one replaced both.

**Cause.** The file's tensors were copied into each layout with those names.

**Fix.** A publish refuses a name that belongs to two definitions. `--plan` with a plan of that one query selects it, so no option was needed. `model
init` still gives both the file's values, because it overwrites nothing.

**Test.** `unit/lineage/test_model_file.py`: `test_published_tensor_that_two_adapters_name_is_refused`.

**Cost.** Such a publish needs a plan file for each adapter.
