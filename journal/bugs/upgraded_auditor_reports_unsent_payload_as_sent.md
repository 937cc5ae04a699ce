# An upgraded auditor reported a payload that never left as possibly sent

**Found by** an independent tester (a model).

**How it showed.** A release was erased before its delivery. With a state directory of 0.5.0, `is_send_recorded` was true, and with a new one it was false.

**Cause.** The earlier state's ranges were always adopted, although they count each entry that left, with or without its payload.

**Fix.** They are adopted only if the journal cannot be read again.

**Test.** `test_state_of_an_earlier_auditor_counts_an_entry_as_sent_only_without_its_journal` fails without the fix.

**Cost.** None.
