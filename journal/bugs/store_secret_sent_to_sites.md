# A store's secret with a slash was sent to sites

**Found by.** An independent tester (a model).

**How it showed.** With `s3://KEY:ab/SECRET@bucket`, the replica started, and the error for a failed upload quoted the whole secret. Only its own log redacted it.

**Cause.** The first slash ended the URL's authority, so the credentials became the bucket's name and the prefix. Secrets of AWS and Azure often have a slash.

**Fix.** A `payload_uri` with an `@` after its authority is refused, with a message that says how to encode it.

**Test.** `test_secret_that_is_not_percent_encoded_is_refused_and_never_quoted`.

**Cost.** An `@` in a prefix or an option must be written as `%40`.
