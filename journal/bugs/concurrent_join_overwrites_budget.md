# Two concurrent `site join` commands both succeeded

**Found by.** An independent tester (a model).

**How it showed.** Both exited with 0 in 13 of 25 trials, so the one with `--epsilon 1` could report success for a gate that started with 8. In 2 trials the loser replaced the log key.

**Cause.** `join_site` checked for `owner.toml` without the directory's lock. `create_key_file` and `link_token_key` likewise checked for their file, and then renamed over it.

**Fix.** `join_site` holds the lock. The other two check and write under a lock of the key's directory. Each other command that creates keys already holds
the organisation's lock, or [claims an empty directory](concurrent_init_deletes_keys.md).

**Test.** `test_join_is_refused_if_another_join_precedes_its_lock`, `test_key_that_a_concurrent_command_created_is_not_overwritten`.

**Cost.** A site's directory has its `lock` file from the join on. A key's creation continues without its directory's lock after 2 s, or where the file system has no such lock.
