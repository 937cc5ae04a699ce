# A merge directly after a shard's restore omitted releases

**Found by** an audit of the history (a model). A wait in `test_backups.py` had hidden it.

**How it showed.** After the restore of a shard from one backup, a merge deferred a site and advised waiting for its gate, which a departed site lacks.

**Cause.** A replica answers once it has the entries, and copies the payload files afterwards. The merge could not tell a file that the replicas were copying from one that none had. The shard could also reply before the one holder had reported.

**Fix.** A read of the mirrors waits for every responsive replica if a majority lacks a file, and says whether one has it. The merge then waits for the copies, and names them if it still defers the site.
Refusing such reads until the copies end would have deferred every site of the shard for as long.

**Test.** `test_restored_shard_files.py`, whose two tests fail without the fix. `test_backups.py` merges without its wait again.

**Cost.** A merge waits up to a third of its timeout, at most 20 s, for each shard that is copying a file. The reply has a new field, which only an operator that sends `egressgate-file-copies` gets.
