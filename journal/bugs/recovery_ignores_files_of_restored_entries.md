# A recovery succeeded while only the shard had the files of restored entries

**Found by.** An independent tester (a model).

**How it showed.** The gate was restored from backups without `payloads/`, and the shard's link was slow. `gate recover` exited with 0 while no replica had a release's file.

**Cause.** The gate counted only the files of refilled entries, because any other was once on a majority.

**Fix.** It counts the files of every entry.

**Test.** `test_progress_counts_the_missing_file_of_an_entry_that_was_not_refilled`. The `admin` simulators check every file too.

**Cost.** A leader's first recovery confirms each file with its followers, 16 entries in a round trip.

**Review.** An independent reviewer (a model) found `recovery_check.py` stricter than before, because it only lost the exemption for entries that were not refilled.
