# An output to `/dev/stdout` erased the redirected file

**Found by.** An independent tester (a model).

**How it showed.** `audit --json --csv /dev/stdout >> history` exited with 0, erased the earlier content of `history`, and lost the JSON result. Replacing an output file
of mode 0600 also made it 0644.

**Cause.** The path resolved to the redirected file, and a new file with the default mode was renamed over it.

**Fix.** An output path that names a descriptor, or the file of stdout or stderr, is refused, as a pipe already was. A report, bundle, model or enrolment response
keeps the mode of the file that it replaces, and its owner and group where the user may assign them.

**Test.** `test_redirected_file_is_not_replaced`, `test_replaced_output_file_keeps_its_permissions`.

**Cost.** `--output /dev/stdout > FILE` exits with 2; `--output FILE` replaces it.
