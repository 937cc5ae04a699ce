# Checks that were loosened before 0.5.0

An audit of the history (a model) listed them. A reviewer (a model) who wrote none of them restored or judged each. `tests/simulation/test_checks.py` tests the simulators' corrected checks.

| Commit | What it loosened | Outcome |
| --- | --- | --- |
| `bc9cf6ad` | A named copy was summed | Restored with [its fix](bugs/scheduler_sends_named_copy_twice.md) |
| `669ffe1a` | Any erased payload could be `lost` after a restore of the gate | [Fixed](bugs/refill_after_erasure_hides_delivery.md), and the excuse is deleted. `delivery-retracted` fails any audit that takes back a delivery which the same auditor had reported. Healing still acknowledges a send whose payload no party has, because nothing can verify it |
| `51fb7ef1` | A merge waited for a restored shard's files | The wait is deleted, and [the bug that it hid](bugs/merge_after_shard_restore_omits_releases.md) is fixed |
| `3cdf3ed6` | A second `gate recover` preceded a retry | Deleted with [its fix](bugs/retry_is_refused_after_recovery.md) |
| `0d72805d` | Nothing required upgrade advice for an operator of 0.4.0 | Not restored, because that released program gives none: it defers a site with a payload file for `payload-digest`, and merges nothing of it. The manual says to upgrade it first. The upgrade check requires `upgrade-needed` from an operator of 0.5.0 that cannot verify a version |
| `b65defb7` | A restored gate could omit any payload that was sent after `remove-site` began | Right, because a shard declines such payloads, but too wide. It now omits those that a shard held when the removal began |
| `2a157d6f` | No spend counted that only destroyed witnesses knew | Right: it applies only if no witness's disk names the log |
| `32bebe2d` | A damaged copy stayed excused after a restore, and a truncated append counted as synced | The excuse ends with that copy. A sync credits only the bytes that it made durable |
| `b5ec9a8e` | `P4-stale-merge` skipped every deferred site | A deferral for a missing file needs a sent file that some replica lacked during the merge (`needless-deferral`), and must cover the earlier receipts. Other reasons are still judged only after healing |
| `0d72805d`, `3780d14f` | A destroyed file stayed excused after a backup returned it | It is excused only while no source has it, or if a gate appended its loss at such a time. `model verify` may report a loss only if such a file exists |

## Seeds that failed through their oracle

| Seeds | Outcome |
| --- | --- |
| `admin` 6116879, 6117823 | The shrunk sequence passes with the check unchanged, which still counts the site's own witness |
| `admin-erasure` 6103245, 6106529 | Both shrunk sequences pass without a wider excuse |
| `admin-erasure` 6107316 | Only former witnesses held a release. It is not counted if the roster of every gate replica omits each group that may have cosigned it, as the manual says |
| `admin-erasure` 6104607 | Healing follows the advice to activate format 3 before it repeats an erasure |
| `files` 6009385 | The check's own read found a damaged database. It now waits for the rebuild, under the same timeout |

## Review

An independent tester (a model) read these changes, and restored nothing.

| Commit | Verdict |
| --- | --- |
| `d28c0fa5` | Stricter, but for the last three seeds above and a closed site's step in healing (`admin` 9000174). Each of those follows the manual or corrects the check itself |
| `6a1381d0` | Looser, and right: a receipt ends at the first missing file, even a merged one. While a replica lacks such a file, `P4-stale-merge` checks nothing of that deferred site until healing |
| `722a634e` | Looser, and right if the auditor's key is gone, as the runbook says. But it passed `--skip-model-log` after any restore of the owner's directory, and so could hide [a bug](bugs/recovery_cannot_read_usage_under_unwitnessed_roster.md), which is fixed. It still does not check that the key is gone |
| `8cc7bb8f` | Stricter: it deletes a wait |
| `3d974b46`, `ac5de209`, `b1a2d56e`, `12540647`, `b798b812`, `3c7fcb40`, `43faff46`, `05398e75`, `e197ad38` | They add tests, and change no assertion |

Another reviewer (a model) judged the later changes.

| Commit | Verdict |
| --- | --- |
| `49e02780` | Right: a refill has no erased payload. Four planted defects test the comparisons that replace the old one |
| `9bc666ff` | Right: a waiting request is admitted once the recovery has finished, a recovery reads the auditor's copy of a retention, and equal times show no order. `released-after-restore` and `retention-lost` now each have a planted defect |
| `e448d166` | Right: a witness can cosign a lost checkpoint after the restore, and a recovery can report an earlier one's successor. But `log-forked` also excused checkpoints that the restored gate sent. It no longer does, and has a planted defect |
| `ca3f30fa` | Looser, and right: healing runs `model recover` or `vendor confirm-rosters` only after a restore and the matching error, as the runbook says. With restored witnesses, it would hide a needless confirmation; a fixed sequence without them covers that |
| `f495fdc4`, `803a7855` | Looser, and right: a witness's roster of the model log proves an entry, as a checkpoint does. `model recover` may fail only if the log and its mirror both lost one. The operator confirms only a witness move that restored witnesses deny |
| `e3accf6a` | Right: either side's clocks may be wrong. The test requires exit code 75, and then the same charge, for both sides |
| `f066d923` | Right: the `rosters` simulator treats one conflict, a timeout of the witness query, as unavailability. Any other conflict still fails |

## The last review before 0.6.0

A further reviewer (a model) judged the changes after `91098dca`.

| Commit | Verdict |
| --- | --- |
| `cc0820ad` | Stricter, and right: `log-forked` excuses only a checkpoint that was sent before the gate's last restore, and cosigned after the recovery began |
| `1cf5b79e` | It removed a known issue that remains for a move from before the key's rotation. The row and an expected failure are restored |
| `a5403a63` | It raised a script's timeout from 15 s to 60 s. That is undone: the whole test takes 7 s under load |
| `1f2855d0` | Unsafe for witnesses: a window was noised twice where the former code halted. `f83257d5` undid that part. The shard replica's test is as strict, and its remainder has a row |
| `68b60fdc` | Only advice. The refusal is right, because the archive has the last copy, and the README's row of its cause now names it |
| `354d39ed` | Right: the former form, a restart that loses nothing, still fails, but is no restore. The test now also restores the directories without a reboot, and passes |
| `53be294b` | Right: the test requires the refusal, and a resume after the recovery. The rule [blocked a recovery](bugs/restored_old_gate_cannot_activate_format.md), which is fixed |
| `5fb1e77c`, `06b21ae0` | Right: the former cases used a record that no release writes, or required one that a relay of 0.5.0 cannot write. The refills of 0.5.0 keep expected failures, and an audit checks the relay |
| `b059db61` | Right: false would be wrong for a concurrent client's release. Only a releaser of 0.5.0, which cannot read null, still gets true |
| `215cc91b`, `68e400a7` | Right: a refusal replaces a guess, and each test still counts the rows after the remedy |
| `7cea4a76`, `a7562510` | Right: each former assertion required the bug, or a writer that did not declare every named table, as 0.5.0's manual demands. The new declarations have upgrade steps |
| `a0551946` | Stricter: the page of endpoints must name one more |
| `4bb6935c` | Looser, and right: the operator confirms only after a shard's restore, in two named states, and after the error that prescribes it |
| Healing for seeds 13011887 and 13013279 | Looser, and right: it also confirms after a gate's restore from `node backup`, but only if the witnesses are destroyed and the error prescribes it |
| `dbe68a10` | Stricter: every query's Sunday must be refused |

The tests of `shared_shard_url_confirms_erasure`, `site_close_omits_quota`, `ede03743`, `f26ed43f` and `d61f2584` each failed with its fix reverted.
All ten checks of `tests.upgrade` passed against 0.5.0, at commits between `aafc91bb` and `b17ddb9b`.
