# A service could not read root's records in a group-writable directory

**Found by.** An independent tester (a model), as a lead.

**How it showed.** In a directory of root with mode 0770 and the service's group, root left `manual-days-SITE.json` with its own group and mode 0600.

**Cause.** [`write_state_file`](root_files_stop_releaser.md) considered only the directory's owner.

**Fix.** If the directory's group may write it, the file gets that group, which may read it.

**Test.** `test_group_that_may_write_the_directory_can_read_its_records`.

**Cost.** That group, which could already replace the records, can read them.
