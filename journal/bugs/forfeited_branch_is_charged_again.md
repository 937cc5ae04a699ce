# Witnesses that were restored to the middle of a forfeited branch had it charged again

**Found by.** A reviewer (a model), from reading. It reproduced in the simulator.

**How it showed.** After a successor, the witnesses were restored to an earlier checkpoint of the lost entries. The next `gate recover` added a whole period's cap to the lifetime spend.

**Cause.** The successor names only the branch's last tree, so an earlier one looked like [another branch](lifetime_cap_omits_regained_branch.md).

**Fix.** Before a successor, the gate stores the witnesses' lists that end in a lost tree, in the replicated setting `lost-runs/1`. Every tree of a list whose last one is counted is counted too. The signed command is unchanged.

**Test.** `simulation/test_branch_charges.py`: `test_middle_of_the_forfeited_branch_is_not_charged_again`. It failed without the fix.

**Cost.** One more record in such a recovery. The branch is still charged again if the gate has since lost that setting, if 0.5.0 started the successor, or if the tree is over 32 checkpoints before the last. Nothing then tells it from another branch.
`test_emptied_gate_charges_no_forfeited_branch_again` is expected to fail.
