# A withdrawal succeeds once two services hold it

**Problem.** `policy withdraw` exited with 0 once the shard had the command, and only noted a failed registration with the model log. Three expected failures then showed a merge
that used a withdrawn release: [after a shard restore](bugs/k04_withdrawn_release_merged.md), [after an override and a move](bugs/unaccepted_move_defers_checked_site.md), and
[after a move that the operator's files lack](bugs/former_shard_hides_withdrawal.md). In each, every node that the merge could reach held the same bytes as without the withdrawal.

**Options.** Deferring every site that might have withdrawn had been tried, and deferred healthy sites. Registration by the gate would finish without the owner, but adds a
destination to the gate's closed set of requests, and no roster names the model log.

**Decision.** The command exits with 75 until the model log confirms. With that registration, all three scenarios exclude or defer the site, with no change to the merge.
The gate logs the withdrawal first, so a missing `auditor.toml` or an outage of the model log never delays the refusal of new releases.

**Cost.** An outage of the model log now fails the command after its whole timeout. A repeat logs a second entry, except with an offline key, where the newest command is proved
again if it has the same range. The merge keeps its checks of witnesses and moves, which cover a restored model log and owners of 0.4.0.

## A position was not enough

The `admin` simulator then restored the gate, the witnesses, the shard and the owner's archive. The log passed the registered position with other entries, and a merge used the
withdrawn release. A successor without the withdrawal did the same.

The model log now also stores the range of each withdrawal that no version has read. A merge defers a site unless a withdrawal in its new entries covers each range, and names the
command that the owner must repeat. Excluding only the matching releases was rejected: `model verify` recomputes exclusions from the mirrors, and the setting is in none.
It costs one request in each merge and one Raft record in each registration; neither was measured.
