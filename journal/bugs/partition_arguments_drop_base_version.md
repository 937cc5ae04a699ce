# Named partitions lost their day's base version

**Found by.** An independent tester (a model).

**How it showed.** `release DAY/verdict=*` logged a null `base_version`, although `DAY/_SUCCESS` had 3.

**Cause.** That of [partition_arguments_skip_marker](partition_arguments_skip_marker.md).

**Fix.** The marker above a named partition supplies the default.

**Test.** `test_named_partitions_have_the_base_version_of_their_day`.

**Cost.** A `--base-version` that contradicts that marker is refused.
