# A truncated listing released part of a day

**Found by.** An independent tester (a model).

**How it showed.** A store without ListObjectsV2 gave 1,000 of 1,500 parts.

**Cause.** The client ends a listing at a page without a continuation token, and hides IsTruncated. The marker was on the lost page, so its
list was not applied.

**Fix.** Both commands look the marker up by name, and refuse a listing that lacks it. That alone misses Spark's days, whose parts sort
after an empty marker. So an S3 listing that ends with a full page is confirmed by a request for later keys. A store that truncates smaller
pages is caught only through the marker.

**Test.** `test_full_page_without_a_continuation_token_is_accepted_only_if_no_key_follows` and
`test_listing_that_lacks_the_marker_is_refused`.
`test_short_listing_that_is_truncated_after_an_empty_marker_is_refused` is expected to fail.

**Cost.** One concurrent HEAD request, and one more round trip if the key count is a multiple of 1,000.
