# Without the auditor's key, a successor omitted merged entries

**Found by.** An independent tester (a model).

**How it showed.** The gate and the shard were restored from `node backup`, and the witnesses were emptied. `gate recover` warned that it could not read the usage, started a successor, and exited with 0. Every later audit accused the vendor.

**Cause.** The wait for that key applied only to a recovery without a successor. Only a successor could name a merged tree, and no later run read the usage of an ended generation.

**Fix.** For a gate that was restored from `node backup`, the command exits with 75 before the successor, unless it has `--skip-model-log`.
A later run with the key also reads the usage of each ended generation. With `--accept-branch`, it logs the charge that the successor omitted.
No witness has signed that tree, so the gate requires the current auditor's key beside the owner's certificate.

Refusing every successor was rejected on paper. It would send each owner without that key to `--skip-model-log`, which also skips the search for a lost move.

**Open.** A successor that begins closed has no period, and log format 3 accepts no charge before the first.

**Test.** `simulation/test_merged_entries.py`: `test_restored_gate_starts_no_successor_while_the_auditor_key_is_missing`, `test_audit_is_proven_after_a_successor_that_could_not_read_the_usage` and
`test_later_recovery_charges_the_merged_fork_that_a_successor_skipped` failed without the fix. `test_audit_is_proven_after_a_closed_successor_that_skipped_the_usage` is expected to fail.

**Cost.** A recovery from `node backup` needs the auditor's key or the option. Each recovery reads the site's usage once more for each ended generation.
A thief of both the owner's certificate and the auditor's key can raise the lifetime spend of a site that has a successor.
