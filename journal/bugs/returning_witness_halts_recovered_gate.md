# A returning witness halted a recovered gate

**Found by** the `admin` simulator, seeds 9003108 and 20100019.

**How it showed.** A roster change or a checkpoint reached one witness, and the gate was restored to before it. That witness did not answer `gate recover`, which succeeded. Once it returned, the gate halted.
In the second seed, it had only just restarted.

**Cause.** A witness's larger tree is [stale](../abandoned-branches.md) if a quorum cosigned the log's checkpoint later. The gate keeps only a checkpoint's first cosignatures, which preceded the restore.
So the rule applied only once the log had grown.

**Attempt.** A recovery stored the note of a later round, and the rule used its timestamps. That [let a window be noised twice](absent_witness_allows_second_noising.md), so it was undone.

**Open.** The gate cannot tell a checkpoint that reached one witness from a final one whose other holders were restored. A halt is the safe choice, and another `gate recover` ends it, as it would have with that witness present.

**Test.** `simulation/test_absent_witness.py`, whose first two tests are expected failures.
