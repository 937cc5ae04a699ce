# A trailing slash accused an honest gate

**Found by.** An independent tester (a model).

**How it showed.** After `roster set-witnesses` with a URL that ended in `/`, every audit was `violated`.

**Cause.** The replica journalled `//add-checkpoint`, although it sent one slash, and the auditor expected one.

**Fix.** Replicas journal the URL that they send, and auditors accept both. Version 0.3.0 stored violations only as text, and at most 20, which could
have displaced true ones. So the first audit after the upgrade drops those that name an approved URL with two slashes, and checks the whole journal
again.

**Test.** `tests/unit/audit/test_journal.py`: `test_trailing_slash_of_an_approved_url_is_justified`, `test_true_violation_survives_the_upgrade`.

**Cost.** A journal with violations is read again once. Its stored state has new fields, which 0.3.0 ignores.
