# A linked directory took its target's partition value

**Found by.** An independent tester (a model), as a lead. The test below reproduced it.

**How it showed.** A link `verdict=accepted` to `verdict=pending` was read as pending, unlike a linked file.

**Cause.** The command resolved a named directory before it parsed the partitions.

**Fix.** The partitions in the link's path override those of its target. The others remain, so a link such as `latest` keeps working.

**Test.** `test_link_to_a_directory_overrides_the_partitions_that_it_names`.

**Cost.** None known; not measured.
