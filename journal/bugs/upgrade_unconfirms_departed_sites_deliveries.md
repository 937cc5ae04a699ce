# Evidence of 0.5.0 seemed to say that erased files were never sent

**Found by** an independent tester (a model).

**How it showed.** A site delivered files, erased them and retired its gate under 0.5.0. `verify` of 0.6.0 then printed "no record of their sending".

**Cause.** `is_send_recorded` was false also if no audit had read the journals.

**Fix.** It is null until every journal has been read after the receipt, and reports then say "possibly sent". The files stay `unconfirmed`, so the script still fails. Keeping `delivered` was rejected: a shard signs the same receipt for a file that was erased before it left, and such evidence has nothing else.

**Test.** `test_erased_file_may_have_been_sent_until_every_journal_is_read`.

**Cost.** A site that left under 0.5.0 cannot prove that an erased file arrived, unless a version merged it.
