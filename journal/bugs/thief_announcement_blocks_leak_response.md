# A thief's proposal of a key or an authority blocked the response to the leak

**Found by.** An independent tester (a model).

**How it showed.** A leaked copy of the vendor's directory ran `vendor rotate-key` or `vendor renew-certificates --new-authority`. The real directory then counted as outdated, and both commands exited with 2 for good.

**Cause.** The check for a restored directory took the model log's newest announcement for the vendor's own.

**Fix.** An announcement is ignored once the model log's owner key has been rotated after it, unless the nodes use it: a witness has the key in `revocations.json`, or a model log replica serves a certificate of an unknown authority.
A thief cannot install those files, and an outdated directory meets them. Only `vendor rotate-key` ignores such a key.

**Test.** `integration/test_thief_announcements.py`.

**Cost.** After a thief's key, `roster revoke-certificate operator` exits with 75 until `vendor rotate-key` has finished, so the manual puts it last. The tester's script has the other order, and reports that step.
