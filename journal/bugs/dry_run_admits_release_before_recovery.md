# A dry run admits a release that a restored gate holds

**Found by.** An independent tester (a model).

**How it showed.** After a restore from `node backup`, `release --dry-run` said `admissible`, and the release then stayed `pending` until `gate recover`.

**Cause.** The dry run estimates from the ledger. That wait is no part of the ledger, and only the owner may read it.

**Still open.** No fix was tried. The release itself is held correctly, and charges nothing.

**Test.** `test_dry_run_admits_nothing_while_the_gate_waits_for_a_recovery` is expected to fail.
