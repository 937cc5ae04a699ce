# An altered bundle asked for an upgrade

**Found by.** An independent tester (a model).

**How it showed.** Changing `v1` to `v2` in a statement made `verify` exit with 2.

**Cause.** The statement was parsed before the seal.

**Fix.** Before it asks for an upgrade, the verifier compares the file with its seal. A higher `format` in the first line still asks at once, since
such a file may have another kind of seal.

**Test.** `tests/unit/audit/test_bundle.py`: `test_altered_statement_version_is_an_invalid_file`.

**Cost.** None.
