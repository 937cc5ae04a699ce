# Three fault tests failed in their own harness on a loaded machine

**Found by** a run of `.ci/run` at a load of about 60 on 32 cores.

| Failure | Cause | Fix |
| --- | --- | --- |
| Two sweeps of a payload file's steps at the gate's leader raised `StopIteration` | Each step and each miss uses one release, and the plan allowed 102. With the send journal's syncs, a leader has 55 to 68 steps, and more misses under load | The plan has six wide histograms instead of three, so 204 releases. The sweep's end condition is unchanged |
| The search for secrets on the nodes' disks raised `FileNotFoundError` | A shard replica renamed a partial file between the listing and the read | The search lists again until no new file appears, so it reads the file under its new name |

No assertion changed. The sweeps passed on four cores that six busy loops shared. Neither fix has a test of its own, or a cost in the product.

**Review.** An independent tester (a model) read both changes, and found them as strict: the sweep still ends only after five misses, and the search skips only a file that is gone when it is read.
