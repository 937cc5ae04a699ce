# Fast witness clocks charged eleven periods for a branch of three

**Found by.** An independent tester (a model), before the release. [Another fix](fast_leader_clock_spends_lifetime_cap.md) had caused it.

**How it showed.** Restored witnesses listed a branch after its successor, while their clocks were two years fast. `gate recover` added eleven periods' caps to the lifetime spend, for good.

**Cause.** The median of one site clock and four witness clocks is the witnesses' time, and either side may be wrong. By reading, slow witnesses would have lowered the charge for a merged fork.

**Fix.** If the leader's clock and that median give different numbers of periods, `gate recover` charges nothing and exits with 75.

**Test.** `simulation/test_branch_charges.py`: `test_fast_clocks_charge_no_further_period`. It failed without the fix.
It replaces the other fix's test, which required success while the gate's clocks were wrong. It requires exit code 75 then, and the same charge afterwards.

**Cost.** Such a recovery waits until the clocks are corrected, as a successor's first period already does.
