# `verify` said `no-receipt` where the audit said `sent`

**Found by** an independent tester (a model).

**How it showed.** A journalled release without a receipt had another status in its audit's bundle.

**Cause.** A bundle had nothing from the send journals.

**Fix.** A bundle carries the auditor's observations if any row depends on them.

**Test.** `test_sent_release_stays_sent_in_a_bundle_and_without_its_journal`. It fails without the fix. Every test of that file compares the bundle with its audit.

**Cost.** Bundle format 4, which `verify` of 0.5.0 does not read. A site with delivered files always needs it.
