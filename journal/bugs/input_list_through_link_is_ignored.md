# Half a day was released although its checksum list named the missing part

**Found by** an independent tester (a model).

**How it showed.** A day below a symbolic link had `inputs.sha256`, with the absolute paths of its two parts. With one part missing, `release` sent 50 of 100 units,
and with it truncated, 51.

**Cause.** [Such a list](list_of_json_inputs_holds_day.md) counts only if it has the path of an outcome file, and its paths were compared as text with the resolved directory.

**Fix.** On a local file system, a prefix that resolves to the list's directory counts too. A tester's lead then reproduced, in unit tests, for relative paths
through a link and in an object store. So the prefix is also resolved from each ancestor of that directory, and in a store it may end with the bucket and key, as a URL or a mount does.
A relative path from any other directory looks like an input's, and is ignored.

**Test.** `test_list_named_inputs_covers_the_outcome_files_that_it_names` and `test_list_named_inputs_covers_the_objects_whose_bucket_and_key_it_names`.

**Cost.** Up to two `stat` calls for each ancestor, for a list from another directory. In a store, a list of inputs can hold its day back if their directory ends with the day's bucket and key. Not measured.
