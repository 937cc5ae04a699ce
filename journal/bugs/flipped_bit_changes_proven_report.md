# A flipped bit in the auditor's database changed a proven report

**Found by.** An independent tester (a model).

**How it showed.** Three of 590 flipped bits in `audit.sqlite3` changed a `proven` report. In one, every delivered release was shown as `sent`.

**Cause.** SQLite has no checksums. Damage to an index or to a signer's name hid a receipt, and the journal states have no signature.

**Fix.** Each row of `records` has a CRC-32 in a new table. An auditor checks those, and SQLite's indexes, at its start and at each cross-check. Triggers clear
the checksum of a changed row, so that an owner's command of 0.5.0 can still share the directory; a new version of the format would have stopped it in the
middle of an upgrade. Of 16,000 random flips in a small database, none then changed a report.

**Test.** `tests/unit/audit/test_shared_state.py`: `test_flipped_bit_in_the_database_is_refused`, which failed without the fix, and
`test_record_from_a_writer_without_checksums_is_accepted`.

**Cost.** One pass over the receipts and journal states in each cross-check and each write.

**Review.** An independent reviewer (a model) found the replacing test stricter than the expected failure: it has the same flip, and requires the refusal.
