# Linked directories stopped every day

**Found by.** An independent tester (a model).

**How it showed.** The listing of 12 directories that link to each other did not end.

**Cause.** It followed every path without a repeated directory.

**Fix.** A directory that more than 64 paths reach is refused. Visiting each directory once was rejected: stored markers list the second
paths, and a second path can be in another partition.

**Test.** `test_directories_that_link_to_each_other_are_refused`.

**Cost.** None known; not measured.
