# A leader whose replication port refused new connections committed no file

**Found by.** An independent tester (a model).

**How it showed.** Raft's established links worked, but the first release with a file, and every later one, stayed `pending`.

**Cause.** A follower fetched chunks only over a new connection.

**Fix.** After three consecutive failures, a follower also asks its leader over the consensus link, where every release already answers that request. A transfer of leadership would not help if every port is closed, or while another replica is down.

**Test.** `test_files_cross_the_established_links_if_every_new_connection_is_refused`. It failed without the fix.

**Cost.** While the fault lasts, up to two ranges of 512 KiB can precede a consensus message.
