# A long JSON key exceeded the memory limit

**Found by.** An independent tester (a model).

**Symptom.** 1,545 MiB for a key of 5,000,000 Hangul syllables.

**Cause.** Every key was normalized, character by character, to compare it with the plan's names.

**Fix.** A key above 16 KiB is no column's name. The peak is 131 MiB.

**Test.** `test_long_json_key_is_not_normalized`.

**Cost.** None.
