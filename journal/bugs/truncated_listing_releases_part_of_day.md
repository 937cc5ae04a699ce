# A truncated listing released part of a day

**Found by.** An independent tester (a model).

**How it showed.** A store without ListObjectsV2 gave 1,000 of 1,500 parts.

**Cause.** The client ends a listing at a page without a continuation token, and hides IsTruncated. The marker was on the lost page, so its
list was not applied.

**Fix.** Both commands look the marker up by name, and refuse a listing that lacks it. That alone misses Spark's days, whose parts sort
after an empty marker. So every S3 listing is continued from its last key until no later key appears, and a store that ignores
`start-after` is refused after a full page.

**Still open.** A store that both truncates a short page and ignores `start-after` is caught only through the marker. The client gives exactly the
results of a complete, smaller day in a store without ListObjectsV2.

**Test.** `test_full_page_without_a_continuation_token_is_accepted_only_if_no_key_follows`, which now expects the later key in the listing instead of
a refusal, `test_listing_that_lacks_the_marker_is_refused` and `test_short_listing_that_is_truncated_after_an_empty_marker_is_continued`.
`test_short_listing_that_is_truncated_after_an_empty_marker_is_refused` is expected to fail.
An independent tester (a model) agreed that the changed test is as strict: it requires all 1,001 keys, and still a refusal if `start-after` is ignored.

**Cost.** One concurrent HEAD request, and one more round trip for each S3 listing that is not empty (not measured).
