# Half a day was released although its checksum list named the missing part

**Found by** an independent tester (a model).

**How it showed.** A day below a symbolic link had `inputs.sha256`, with the absolute paths of its two parts. With one part missing, `release` sent 50 of 100 units,
and with it truncated, 51.

**Cause.** [Such a list](bug-list_of_json_inputs_holds_day.md) counts only if it has the path of an outcome file, and its paths were compared as text with the resolved directory.

**Fix.** On a local file system, a prefix that resolves to the list's directory counts too.

**Test.** `test_list_named_inputs_covers_the_outcome_files_that_it_names`.

**Cost.** Two `stat` calls for a list from another directory. Not measured.
