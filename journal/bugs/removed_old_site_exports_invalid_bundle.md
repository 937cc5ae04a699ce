# A removed site's own bundle was called invalid

**Found by.** An independent tester (a model).

**How it showed.** A site with log format 2 was removed with `--erase`, and its gate was refilled. A new auditor's `proven` audit exported a bundle that
`verify` rejected: "the payload is missing".

**Cause.** The verifier permitted absent payloads only in log format 3, but a removal erases them in any format.

**Fix.** It also permits them if the bundle has the site's removal or a statement of erasure, or is incomplete for lack of a current model log.

**Test.** `tests/unit/audit/test_bundle_omissions.py`: `test_removed_site_of_log_format_1_exports_a_valid_bundle_without_payloads`. It failed without the fix.

**Cost.** None.
