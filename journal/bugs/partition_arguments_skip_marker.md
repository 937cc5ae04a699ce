# Named partitions skipped their day's marker

**Found by.** An independent tester (a model).

**How it showed.** `release DAY/verdict=*` sent a day whose marker listed a missing part, with exit code 0.

**Cause.** Markers and checksum lists were sought only in and below a directory argument, and beside a file argument.

**Fix.** They are also sought beside each consecutive `key=value` directory from the argument upwards, and are applied as for
[named files](named_files_skip_part_list.md). Those that the credentials cannot read are skipped.

**Test.** `test_named_partitions_are_checked_like_their_day` and `test_marker_above_a_partition_applies_if_it_is_readable`.

**Cost.** In an object store, 17 metadata requests for each enclosing directory, counted from the code. A day such as `ROOT/date=2027-02-10` is
itself a partition, so `release` also applies `ROOT/_SUCCESS` to it.

**Still open.** Neither case was attempted, and each has an expected failure in `test_marker.py`. A checksum list outside the arguments reveals no
missing file, because only a full listing tells one from a converted file. A subdirectory that is not named `key=value` is not attributed
to its parent, because it may itself be a day.
