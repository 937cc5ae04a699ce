# A file that an incomplete audit showed as delivered became unconfirmed

**Found by.** Seeds 10002161, 10002405 and 10002813 of the `admin-erasure` simulator.

**How it showed.** An audit ended with exit code 75, and showed a payload file as `delivered`. After the file's erasure, the same auditor showed it as `unconfirmed`.

**Cause.** The auditor stored its conclusions only after it had read the send journals, which this audit did not reach. Once an erasure is logged, a receipt alone no longer shows that a file arrived.

**Fix.** Building a report stores each delivery of a file that it shows. Inline payloads still wait for the journals, which can show that the gate omitted one.

**Test.** `simulation/test_late_evidence.py::test_erasure_retracts_no_delivery_that_an_incomplete_audit_reported`. Both cases fail without the fix.

**Cost.** A report reads the releases a second time if their journals are unread, and can write to the state directory. The time was not measured.
