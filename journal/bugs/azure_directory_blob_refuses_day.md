# An empty Azure directory refused its day

**Found by.** An independent tester (a model), on Azurite.

**How it showed.** An empty blob with the metadata `hdi_isfolder=true`, such as `_temporary` or a partition without files, was refused as a hidden file or an unknown format.

**Cause.** An empty key that was not the direct parent of another counted as a file if a HEAD request found it. That tells `NAME` from a marker `NAME/`, but Azure's marker has no slash.

**Fix.** The same request also reads that metadata. An empty object without it is still refused, because it may be an unfinished Parquet file without a suffix.

**Test.** `test_empty_object_is_a_directory_if_its_metadata_says_so`, and `test_empty_directory_blob_is_no_outcome_file` on Azurite.

**Cost.** No more requests. Nothing has run against Azure itself.
