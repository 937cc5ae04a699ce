# Another program's key file failed a roster change after it was logged

**Found by.** An independent tester (a model).

**How it showed.** With a PEM `client.key` in `owner/keys/`, `roster replace-replica` was logged and exited with 2, on every repeat. `replica-serials.json` was not written.

**Cause.** The search for retired keys loaded every `*.key` file after the commit, and raised at the first that was no signing key.

**Fix.** It keeps such a file, names it in a warning, and continues.

**Test.** `test_key_file_of_another_program_does_not_fail_a_logged_roster_change`.

**Cost.** A retired key whose file is unreadable stays, with that warning.
