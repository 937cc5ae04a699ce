# A declined file removed `delivered_at` from the last delivered one

**Found by.** An independent tester (a model).

**How it showed.** The vendor removed a site, which released another file. An auditor that first read the previous file after that showed no delivery time for it, although every journal was intact.

**Cause.** The audit took a later file without an upload for a sign of lost journal records, unless it was erased or lost. A gate does not upload a declined file either.

**Fix.** A file that its earliest receipt declines is no such sign.

**Test.** `unit/audit/test_release_states.py::test_declined_file_takes_no_delivery_time_from_the_previous_one`. It failed without the fix.

**Cost.** None.
