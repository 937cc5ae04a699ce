# A shard replica denied its files while it rebuilt its index

**Found by.** An independent tester (a model).

**How it showed.** One shard replica had the last copy of a delivered payload, and was replaying its log. The gate logged the payload as lost.

**Cause.** A peer's request found the site's directory through the derived state, which lacked the site until the replay reached its first file. The replica answered "absent" without looking.

**Fix.** The request opens the directory by its name, so the replica always looks, and serves the file during the replay. Refusing until the replay ends would have left the same gap after a damaged record.

An emptied replica had the same mistake: a pass in which its peers timed out or refused started no copy, so it became ready without its files.
After an unverified start, it now needs every peer's answer and every file that they have. After a verified one it needs a majority's answers, and ignores files for which it has no space. Otherwise a restart beside a stopped peer, or with a full disk, would never end.

**Test.** `test_no_loss_is_logged_while_the_last_copy_is_unknown` and `test_emptied_shard_replica_is_not_ready_before_its_peers_report_their_files`.

**Cost.** A rebooted or emptied shard replica that lacks a file becomes ready only once every peer has reported its files.
