# One read error hid journal records from every later audit

**Found by.** An independent tester (a model).

**How it showed.** A page of `send-journal` was unreadable during one audit. Later audits with that state counted 77 of 83 requests. With an unjustified request in the page,
they were `proven`, with a `journal-gap`. 0.3.0 reports the violation once the error has passed. An unreadable first page at a start made audits count the journal again.

**Cause.** The replica served zeros for the page, and an auditor reads each offset once. It also kept the ID `damaged` until its next start.

**Fix.** The request fails, so the audit warns of `journal-unavailable` and resumes at the same offset. An unknown ID is read again. Only a start that
[meets an unreadable page near the end](unreadable_journal_page_blocks_start.md) still serves gaps, and it skips sequence numbers only if the last record is unreadable.

**Test.** `test_records_of_a_briefly_unreadable_page_are_not_skipped` and `test_unreadable_page_before_the_last_record_causes_no_new_gap`.

**Cost.** As in 0.3.0, a lasting error elsewhere in the file stops auditors that have not passed it, until the operator copies the file.
