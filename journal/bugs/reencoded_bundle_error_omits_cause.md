# `verify` did not say why it rejected a re-encoded bundle

**Found by.** An independent tester (a model).

**How it showed.** A bundle with a byte-order mark or CRLF was rejected as not being a bundle.

**Cause.** Neither had a check of its own.

**Fix.** The violation names the byte-order mark or the line endings. The file is still rejected, because the seal covers its exact bytes.

**Test.** `test_rejection_of_a_reencoded_bundle_names_the_cause` in `tests/unit/audit/test_bundle.py`.

**Cost.** None.
