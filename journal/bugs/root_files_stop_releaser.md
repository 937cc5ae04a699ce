# A manual release as root left files that the service could not read

**Found by.** An independent tester (a model), as a lead that a script then confirmed.

**How it showed.** `release` as root left `manual-days-SITE.json` to root with mode 0600, and with umask 077 the pause record too. The script shows the ownership only. By the code, `releaser serve` then misses late files of that day, and fails every attempt on the unreadable pause record.

**Cause.** The files beside `ca_file` belonged to whoever wrote them last.

**Fix.** `write_state_file` gives them, and `replica-serials.json`, to the owner of their directory.

**Test.** `tests/unit/releaser/test_state_files.py`.

**Cost.** None.
