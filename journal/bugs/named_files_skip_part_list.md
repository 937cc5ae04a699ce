# Named files skipped the marker's list

**Found by.** An independent tester (a model).

**How it showed.** `release DAY/*.parquet` summed a stale file that `egressgate_parts` did not list: 200 for 100, with exit code 0.

**Cause.** Only the digests and `base_version` of the marker beside a named file were applied.

**Fix.** The same `find_late_parts` now decides for named files, before any is added. A listed file that is not named must exist, because a shell
pattern omits a missing file. A subset of a complete day is still read. A path that the credentials cannot check counts as present.
If every named part is unlisted, the command refuses, because it would otherwise release an empty table.

**Test.** `test_named_file_that_is_not_listed_is_refused` and `test_named_late_part_is_left_out`.

**Cost.** One metadata request for each listed file that is not named. Naming files no longer bypasses the list; the error says to edit it.
