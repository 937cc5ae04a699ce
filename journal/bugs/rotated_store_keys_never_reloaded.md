# Rotated keys of a store were never loaded

**Found by.** An independent tester (a model).

**How it showed.** `releaser serve` kept signing with the former keys of an AWS profile, or stayed unsigned if the file was empty at its
start.

**Cause.** It built one client at its start, and botocore does not refresh static keys.

**Fix.** Each attempt builds a new client, which covers the key files of every cloud. A client that lives longer, as in `OutcomeWriter`,
reads a profile's static keys again every 5 minutes.

**Test.** `test_rotated_keys_are_loaded_at_the_next_attempt`.

**Cost.** New connections and tokens for each attempt, before reading.
