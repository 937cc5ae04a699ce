# A checksum list was ignored inside a linked working directory

**Found by.** An independent tester (a model).

**How it showed.** With `srv/outcomes` linked to another volume, `cd srv/outcomes; egressgate release DAY` sent 50 of 100 units without a warning.

**Cause.** [An earlier fix](input_list_through_link_to_other_volume.md) made the location absolute from the working directory, whose links the kernel has resolved.

**Fix.** The ancestors of the location under `$PWD` count too, if that is the working directory. A process without such a `$PWD` still ignores the list.

**Test.** `test_list_named_inputs_covers_the_outcome_files_in_a_linked_working_directory`.

**Cost.** Two more `stat` calls for each location. Not measured.
