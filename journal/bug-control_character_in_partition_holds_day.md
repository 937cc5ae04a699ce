# A control character in a partition value holds a day in an object store back

**Found by.** An independent tester (a model).

**How it showed.** fastparquet does not percent-encode partition values. With a tab in one, each listing failed, and the log quoted part of the cell.

**Cause.** obstore rejects any key with an ASCII control character, and its error quotes the key's segment in a form that the redaction does not cover.

**Fix.** The message no longer quotes the key. After that error, an S3 day is listed again with `encoding-type=url`. obstore drops a query in its endpoint from its own
listings, but signs it, so it signs the URL and urllib3 fetches it. A client whose endpoint holds the encoded start of the key reads the object. Any other day takes the former path.
This ran against MinIO, also through TLS and a proxy, and anonymously against a mock. It has not run against AWS.

**Still open** in Google Cloud Storage and Azure, whose listings were not tried, and for a value that gives its key `//`, or a segment `.` or `..`. A URL parser resolves the
last two to another object. Skipping the key would drop rows.

**Test.** `test_partition_value_with_a_control_character_is_read`, `test_failed_page_of_an_encoded_listing_does_not_end_it`, `test_keys_with_control_characters_are_read_from_s3`
and `test_rejected_key_is_not_quoted`. `test_partition_value_with_two_slashes_is_read` is expected to fail.

**Cost.** It relies on obstore's appending a path to its endpoint as text, which is undocumented. The second listing has no hedges, and each such partition has its own client.
Listing and serially reading 200 such partitions from a local MinIO took 0.92 s, against 0.39 s without the character (one run each).
