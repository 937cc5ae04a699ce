# Request counts froze after a journal lost its tail

**Found by.** An independent tester (a model), by reading the code.

**How it showed.** After a restore or a zero-filled tail, `journalled_request_count` omitted new requests, in a unit test.

**Cause.** The replica used the lost sequence numbers again, and the auditor counted only higher ones.

**Fix.** Any unexpected sequence number is a gap, and counting continues from it. While a journal is read again, a record counts if its number or its
time is new.

**Test.** `tests/unit/audit/test_journal.py`: `test_requests_that_reuse_lost_sequence_numbers_are_counted`.

**Cost.** A journal that had shrunk under 0.3.0 can report one more gap after the upgrade.
