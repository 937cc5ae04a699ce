# A slow clock confirmed a failed upload

**Found by** an independent tester (a model), who read the code. Its test reproduced it.

**How it showed.** A gate skipped a file whose retention had just ended, and journalled the next upload by a clock that was 100 s slow. The audit took that for proof that the first file had arrived.

**Cause.** `_precedes_waiver` compared the clock of one replica with the end of a retention, without a tolerance.

**Fix.** The next upload must be over 600 s earlier than that end.

**Test.** `test_upload_by_a_slow_clock_confirms_no_earlier_file_past_its_retention`.

**Cost.** A file that arrives in the last 10 minutes of its retention can be `unconfirmed`.
