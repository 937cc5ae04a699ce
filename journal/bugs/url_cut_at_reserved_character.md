# A # cut a URL short

**Found by.** An independent tester (a model), as a lead. The test below reproduced it.

**How it showed.** The rest of the path was dropped, so another directory was read. A store's URL lost its query in the same way.

**Cause.** The parser discarded the fragment, and the query of a file URL.

**Fix.** Both are refused, with the encoding to use.

**Test.** `test_url_is_not_cut_at_a_reserved_character`.

**Cost.** None known; not measured.
