# Where a candidate's state lives

A logged version was at once every site's default, so the vendor could evaluate nothing on the sites' data before 340 customers ran it.
The tree cannot say "candidate": auditors of 0.6.0 reject a new entry type or manifest field. And after a restore of the model log, no site may get an undecided or rejected version by default.

## Options

| Option | Outcome |
| --- | --- |
| A replicated setting marks the candidate | A restore loses the mark, and the refill from the mirror returns the version as an ordinary one. Every site would take it |
| A setting marks each stable version | Versions of 0.6.0 have no mark either, so each refill would need a rule for which of its versions are in doubt. An ordinary merge would be undecided after every restore |
| **The version's payload has its role** | Chosen. Only the vendor reads the payload, and the mirror stores it, so it survives every restore that the version survives |

Other versions wait for the decision, so only the newest can be undecided, and the revert of a rejection has a role too. The tree therefore gives the exact state of every version but the newest.
One setting has the newest one's decision and rollout. Losing it is safe, because the version is then undecided.

## An old rollout is the remaining danger

A restore can bring back a list from which a site was since removed.

| A rollout counts | Outcome |
| --- | --- |
| Until the next restore record | A disk snapshot has no record. If it loses no entry, the log does not halt either |
| Until a revision on the mirror, or a restore record, shows a loss | Built first, because it survives a power cut. A tester restored snapshots of the model log and of its mirror, which by default share machines, and 12 pulls got the candidate |
| **Until the next election without a verified majority** | Chosen. A power cut of most replicas ends the rollout too, because it leaves the same state as those snapshots. Sites then get the stable version. It is also 25 lines shorter, and no decision needs the mirror |

## Smaller decisions

- A rejection commits its decision before it uploads the revert. The rollout then ends at once, and one conditional write orders it against a promotion. A lock would not do: it is released when a client disconnects, while its record may still commit.
- A pull asks for the newest version as 0.6.0 does, and asks for advice only after a refusal. So a stable version costs no call to the leader, and one check guards every endpoint, the workers' too.
- `--min-sites` counts the sites with an update that enters the step, and not those with any release. Statistics of a site whose updates are all stale do not make a step safer. The shipped jobs require three, the fewest for which the median that bounds a site's norm is an honest site's.
- Pending statistics run the merge's own reading and exclusions, up to the step. They skip the pass over wide updates that finds absurd ones.
- The demo's sites release the difference between two models on the same clauses. It takes a twentieth of the budget.

## What an independent tester (a model) found

It ran four weeks of the shipped job on real processes, with random kills, pauses, power cuts and restores, while three sites pulled continuously. No pull gave a rejected version.
`tests/faults/test_candidate_weeks.py` is the short form, and `python -m tests.upgrade candidates` adds 0.6.0.

| Find | Outcome |
| --- | --- |
| `model revert` to a rejected version made its weights every site's default, without a warning | It is refused |
| `roll_out_candidate` read `sites` three times, so a generator ended the rollout | Fixed |
| `--min-sites` pointed to the fleet's status, which shows a deferred site, or one with stale updates, as delivered | The error names those causes |
| The fleet's status did not show that sites had trained on a rejected version | It warns |
| Snapshots of the model log and its mirror revive a replaced rollout | Fixed by the rule above |
| A leader of 0.6.0 refuses a candidate as an "unknown field", and an operator's command line of 0.6.0 exits with 1 while any version is undecided or rejected | Left. Both are safe, and the upgrade steps replace them first |
