# A returning witness halted a recovered gate

**Found by** the `admin` simulator, seeds 9003108 and 20100019.

**How it showed.** A roster change or a checkpoint reached one witness, and the gate was restored to before it. That witness did not answer `gate recover`, which succeeded. Once it returned, the gate halted.
In the second seed, it had only just restarted.

**Cause.** A witness's larger tree is [stale](../abandoned-branches.md) if a quorum cosigned the log's checkpoint later. The gate keeps only a checkpoint's first cosignatures, which preceded the restore.
So the rule applied only once the log had grown.

**Fix.** If a witness has not answered, a recovery stores the note of a later round as `recovered-note/1`, and the rule uses its timestamps. Each recovery first removes that note, so it counts every witness that answers.

**Test.** `simulation/test_absent_witness.py`, whose first two tests failed without the fix.

**Cost.** Such a recovery takes one more second, which is the resolution of a timestamp. If the shard and the other witnesses were restored too, the returning witness's checkpoint may have been final.
It then halts nothing, as was already so after the log's next entry. Only another `gate recover` counts it.
