# A replacement returned after its day had left

**Found by.** An independent tester (a model).

**How it showed.** A slow upload of 300 units returned, although the day had been released with the 100 that it replaced.

**Cause.** The marker listed only names, so the writer found its name and took its content for listed.

**Fix.** A writer flags a part before it replaces it, and the marker has the SHA-256 digest of each flagged part. A writer whose digest is
not there restores the earlier bytes and raises ConflictError. The releaser refuses any other content. ETags in the marker were rejected,
because a copy or the restoration changes them. Digests of all parts would read every day twice more. In 20 days on MinIO and Azurite, with
three writers and two completers, the day had exactly the returned writes.

**Test.** `test_replacement_is_released_if_and_only_if_it_returns` and `test_part_that_differs_from_the_digest_in_the_marker_is_refused`.

**Cost.** Each part takes one more HEAD request. A replaced part is downloaded by its replacer, by `mark_complete`, and once more by the
releaser; not measured. If a late replacer dies before it restores, the day is held back. The marker has a new optional field, which 0.3.0
ignores.
