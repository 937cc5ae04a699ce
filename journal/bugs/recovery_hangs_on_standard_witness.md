# One mandatory standard witness blocked a recovery

**Found by.** An independent tester (a model).

**How it showed.** The witness had cosigned an entry that the gate then lost. `gate recover` always exited with 75.

**Cause.** One unsigned claim was too few for a halt, and so for a successor, but it denied every quorum.

**Fix.** A mandatory witness's claim halts the log by itself. That witness could block the log anyway.

**Test.** `test_mandatory_standard_witness_that_alone_is_ahead_permits_a_successor` in `tests/unit/gate/test_recovery.py`.

**Cost.** A mandatory standard witness that lies can now halt the gate, not only delay it.
