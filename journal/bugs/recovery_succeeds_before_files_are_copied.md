# A recovery succeeded before it had copied the payload files

**Found by.** An independent tester (a model).

**How it showed.** A shard was restored 3 s after `gate recover` had exited with 0, and four merged payloads were lost.

**Cause.** The command returned after the entries, and did not say that files were outstanding.

**Fix.** It polls `/v1/recovery-progress` until each refilled file is on a replica majority or logged as lost. At its timeout it prints its result with `unfinished_reason`, and exits with 75. The gate serves meanwhile.

**Test.** The case `shard-is-restored-after-the-recovery` of `tests/simulation/test_recovery_sources.py`. Every `admin` seed checks the replicas' files after each successful recovery.

**Cost.** A long history needs several runs, or a longer `--timeout`. With a leader of 0.5.0 the command only warns.

**Review.** An independent reviewer (a model) found the oracle as strict as before when it counts a printed result with exit code 75, because healing still requires exit code 0.
