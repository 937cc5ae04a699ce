# A delayed request hid a correction that dropped a file

**Found by** an independent tester (a model).

**How it showed.** After an attempt had ended with `pending`, `outcomes seal --files-from` left one export out. The delayed request then released both, without an alert.

**Cause.** A reading was identified by the versions of all files, which sealing does not change, and a sent day may lose files.

**Fix.** A reading also has a digest of the files that it summed. If the gate committed another one than the last, the day counts as changed.

**Test.** `test_delayed_request_of_a_file_that_was_since_left_out_is_reported`.

**Cost.** The optional field `read_files_sha256` in the records of sent days.
