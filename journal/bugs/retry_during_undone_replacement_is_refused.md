# A retry was refused although the sealed day had its rows

**Found by.** An independent tester (a model).

**How it showed.** A write without `name` failed after its upload. Another write took its name, and that upload arrived just after `mark_complete`. Before that write had restored the part, the retry raised `ConflictError`. The day counted its 100 rows, and the agent was told to write them to a later window.

**Cause.** The retry compared its content only with the stored object, which at that moment was not the one in the manifest.

**Fix.** If the object differs from both the retry and the marker, or changes while it is compared, the outcome is unknown, and the retry raises `UnavailableError`.

**Test.** `test_retry_is_not_refused_while_a_refused_write_has_replaced_its_part` failed without the fix.

**Cost.** A refused write hashes each stored part whose name it could have reused. While `outcomes seal` is still pending, the same overlap is not detected. No script has shown that case.
