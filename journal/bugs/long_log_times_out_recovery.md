# A recovery downloaded the whole log, and timed out

**Found by.** An independent tester (a model). No release had it.

**How it showed.** With 10 releases of 2^20 values and 10 Mbit/s between owner and gate, `gate recover` exited with 75 after 60 s. A repeat started from entry 0 again.

**Cause.** The fixes for [a cancelled year](diverged_gate_cancels_pending_year.md) and [conflicting commands](stale_archive_overrides_delivered_commands.md) each read every delivered entry, with its payload.

**Fix.** Both are skipped if the gate's last command is delivered, and equals the archive's copy ([for a bootstrap, all its commands](equal_last_bootstrap_command_hides_conflict.md)). No branch can then differ in a command that the gate holds. The script now transfers 0.09 MB, in 0.74 s.

**Test.** `test_successor_reads_no_release_if_the_last_command_is_delivered`.

**Cost.** Two requests. If that command is undelivered, or the archive lacks its acknowledgement, the log is still read twice, and a long one needs a larger `--timeout`.
With a lifetime cap, `fetch_successor_actions` still downloads the whole log, as in 0.3.0.
