# A store that rejects `start-after` could not be listed

**Found by.** An independent tester (a model).

**How it showed.** A mock answered that parameter with 400 or 501. `mark_complete` failed, after 30 s for 501. Version 0.3.0 completed and released the day.

**Cause.** [The fix for truncated listings](truncated_listing_releases_part_of_day.md) continues every S3 listing from its last key.

**Fix.** Such a store is treated as one that ignores the parameter. The client retries 501, so the hedge of that request uses a client without retries.

**Still open.** In such a store, a complete day with a multiple of 1,000 keys looks truncated, and is refused until it has one more, such as `.keep`.
Its listing equals that of a larger day whose first page lacks a continuation token, so accepting it would release part of that day.

**Test.** `test_store_that_rejects_start_after_is_refused_only_after_a_full_page`.
`test_complete_day_of_1000_keys_is_read_from_a_store_that_rejects_start_after` is expected to fail.

**Cost.** One more client if that request is overdue. With 501, each listing waits for one hedge. Not measured.
