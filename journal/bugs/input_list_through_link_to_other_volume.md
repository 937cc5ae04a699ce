# A checksum list was ignored below a link to another volume

**Found by.** An independent tester (a model).

**How it showed.** `srv/outcomes` linked to `mnt/volume`, and `inputs.sha256` was made in `srv`. With one of its two parts missing, `release` sent 50 of 100 units without a warning.

**Cause.** [An earlier fix](input_list_through_link_is_ignored.md) resolved the list's paths from each ancestor of the resolved directory. `srv` is not one of those.

**Fix.** `release` and `releaser serve` also try the ancestors of the location as it was given. A relative path from any other directory still looks like an input's, and is ignored.

**Test.** `test_list_named_inputs_covers_the_outcome_files_below_a_link_to_another_volume`.

**Cost.** Up to two more `stat` calls for each of those ancestors, for a list from another directory. Not measured.
