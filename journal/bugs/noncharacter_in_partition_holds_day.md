# A partition value with U+FFFE holds its day back in MinIO

**Found by.** An independent tester (a model).

**How it showed.** One row was under `kind=b` and U+FFFE. Both commands reported that its file was removed after the listing. Version 0.3.0 refuses the day too.

**Cause.** XML cannot hold that character, so MinIO lists the key with U+FFFD, and no object has that key.

**Fix.** The client does not send `encoding-type=url`, and trying every key takes exponential time. But the store compares `start-after` with the exact keys,
so the pages after consecutive code points show which prefixes exist. `replaced_keys.py` follows them one character at a time, if the listed key is not
that of the listed object. Keys that are listed alike are all kept. A file that is not found still refuses the day.

**Test.** `test_partition_value_that_xml_cannot_hold_is_read` and `test_removed_object_with_a_replacement_character_is_not_skipped`.

**Cost.** Each listing takes one HEAD request for each key with U+FFFD. An inexact key takes four pages for each such character but the last, and three more HEAD requests.
With a value of 81 such characters, `mark_complete` took 4.2 s on a loopback MinIO, against 0.3 s with one, so many such values can exceed the lead time.

**Second fix.** Two HEAD requests first try the keys that repeat U+FFFE or U+FFFF. If they have the listed versions, no page is needed. Any other inexact key pays those two requests too.

**Still open.** A value that mixes those characters, or one of them and U+FFFD, takes the search. A page only shows on which side of its offset the key lies, so even a binary search needs requests in proportion to the characters.
The mixed case of `test_listing_request_count_does_not_grow_with_each_noncharacter` is expected to fail, and the uniform one fails without the second fix.
