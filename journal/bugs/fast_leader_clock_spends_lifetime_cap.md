# One fast clock charged ten periods for a regained branch

**Found by.** A reviewer (a model), from reading. It reproduced in the simulator.

**How it showed.** Restored witnesses listed a branch after its successor, while the leader's clock was 20,000 hours fast. `gate recover` added ten periods' caps to the lifetime spend instead of one, for good.

**Cause.** `compute_max_rho` counted the periods up to the leader's own time.

**Fix.** It uses the upper median of the leader's and the witnesses' clocks, and never a time before the log's. [A later fix](fast_witness_clocks_spend_lifetime_cap.md) also requires the leader's clock to agree.

**Test.** `simulation/test_branch_charges.py`: `test_fast_clocks_charge_no_further_period`. It failed without the fix.

**Cost.** One more round to the witnesses for such a charge. Standard witnesses report no time.
