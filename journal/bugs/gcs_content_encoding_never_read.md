# A gzip-encoded object was reported as changed

**Found by.** An independent tester (a model).

**How it showed.** A `.jsonl.gz` object with `Content-Encoding: gzip` was never read from Google Cloud Storage.

**Cause.** The store decompresses it unless the request accepts gzip, so its size differed from the listed one.

**Fix.** Requests for objects send `Accept-Encoding: gzip`. This has run only against mocks.

**Test.** `test_google_object_with_a_content_encoding_is_read_as_stored`.

**Cost.** None known; not measured.
