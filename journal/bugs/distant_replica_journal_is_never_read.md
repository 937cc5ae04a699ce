# A distant replica's journal was never read

**Found by** an independent tester (a model).

**How it showed.** At a round trip of 300 ms, every audit warned of `journal-unavailable`, and stated 536 bytes as the bound of 64,151.

**Cause.** The last replica got 0.5 s, handshakes included, and the other journals were summed as the whole.

**Fix.** It gets 0.9 s, and 3 s more if it has finished a slow handshake. A fixed 1 s broke the limit of 2 s for an audit with a hung witness and a hung replica. The two sums are null while a journal is unread.

**Test.** `test_audit_reads_the_journal_of_a_distant_replica`. It fails without the fix. Two tests that read a sum with a replica down now read it once all are up.

**Cost.** A hung replica delays an audit by 0.4 s more. Beyond a round trip of about 450 ms, a single audit still warns.

**Review.** An independent reviewer (a model) found `test_auditor.py` and `test_journal.py` as strict as before: both still require the exact count once all replicas answer.
