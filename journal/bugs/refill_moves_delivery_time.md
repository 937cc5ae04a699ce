# A refill can move a delivery time by up to 10 minutes

**Found by.** Independent testers (models), in loads with faults. It is open.

| How it showed | Cause |
| --- | --- |
| A shard was refilled 8 minutes after an upload and before any audit. The file was dated by its repeat | Requests within 600 s count as one upload, which its last request dates |
| A gate was refilled, and two audited times of small payloads became 4 minutes earlier | While a file was uploading, later entries arrived, and the gate committed only the last receipt. The refill copied all of the shard's, and audits use the earliest |

**Why it is open.** No fix was built. A reply that lists no missing chunk is no receipt, so the first one may precede the storage on a majority.
Keeping an audited time would keep the less exact one, and differ from a new auditor's. Committing every receipt needs a further read of the shard after each upload.

**Test.** `unit/audit/test_known_refill_issues.py` has an expected failure for each case.
