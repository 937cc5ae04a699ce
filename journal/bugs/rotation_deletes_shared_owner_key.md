# A rotation deleted another site's owner key

**Found by** an independent tester (a model). It was a regression of the fix for `rotation_ignores_configured_paths`; 0.3.0 passes.

**Symptom.** Two sites used one owner key in one `key_directory`. `roster rotate-key owner` at the first deleted it, so the second could
sign nothing. If the directory was read-only, or held another program's `tls.key`, roster changes exited with 2 after their commit.

**Cause.** Every finished change read all key files of the configured directory, and deleted those that its own chain had retired.

**Fix.** A command cannot know who else uses that directory, so it deletes owner keys only in `owner/keys/`, as 0.3.0 did.

**Test.** `test_owner_credentials_are_replaced_at_their_configured_paths` in `tests/integration/test_certificate_revocation.py`. It required
the deletion, and now requires that the key remains.

**Cost.** The owner deletes a retired key in another directory by hand.

An independent tester (a model) agreed that the changed test is as strict: it still compares the exact set of files.
