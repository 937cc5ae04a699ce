# The scheduler kept the former target of a link

**Found by.** An independent tester (a model).

**How it showed.** `directory` was a link that the owner replaced during a pause. The day left with the 100 units of the former target, not
40.

**Cause.** The link was resolved once, at the start.

**Fix.** It is resolved for each listing, so a replacement while totals wait drops them like any other change.

**Test.** `test_link_to_the_outcome_directory_is_followed_anew`.

**Cost.** None known; not measured.
