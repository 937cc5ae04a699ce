# An unreadable last page of the send journal stopped every start

**Found by.** An independent tester (a model).

**How it showed.** One bad sector kept a replica down, as in 0.3.0.

**Cause.** The start appended to that page, which the kernel must read first.

**Fix.** The journal continues on the next page, and skips more sequence numbers than the file can hold. The page is neither overwritten nor truncated.

**Test.** `test_send_journal_continues_after_an_unreadable_last_page`. It injects the error; no failing device was tried.
An independent tester (a model) agreed that it is stricter than the expected failure that it replaced.

**Cost.** Audits report a gap for the owner to acknowledge, also if the error was transient.
