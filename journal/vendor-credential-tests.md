# An independent test of the vendor's credential changes

A tester (a model) that wrote none of [these commands](vendor-credentials.md) followed `docs/keys.md` on real processes. Each node had its own directory, so only copied files took effect.

## Fixed

| Failure | Fix |
| --- | --- |
| A second `rotate-key` or `--new-authority` failed or was killed before it wrote. `--resume` then exited with 0, and printed the secret that was to be replaced as the new one | A file names the unfinished change, and is deleted at its end |
| A backup from before `rotate-key` enrolled a site that no witness admitted, and proposed a plan that a site which had accepted never saw. Both exited with 0 | Enrolments and proposals compare the directory with the model log's chain. `plan propose` skips that after 5 s without the model log |
| `--new-authority` in a backup from before an earlier one exited with 0. Copying its files cut off the site that had accepted | The same check, and one of the certificate that the model log presents, because it may already refuse the backup's |
| With an offline owner key, both commands said to run them again, which created another secret and statement each time. `--new-authority` exited with 75 | Exit code 2, and the advice names `--resume` |
| SIGKILL of `--new-authority` just before it submitted its roster made every repeat create an authority, and then exit with 75 | An unfinished announcement blocks no other change |
| With a revoked certificate, `fleet status` and `fleet proposals` took 20 s to exit with 2 | A shard majority's refusal of the inventory is not retried |
| A version with a false `roster_head` stopped that site's audits and pulls, and later merges copied it | A merge records the mirror's roster if the witnesses confirm that the mirror is current |

## False usage records

The model log checked that usage records continue the previous ones, and not that they are true. An altered program with the operator's certificate logged these before its revocation:

| Record | Lasting effect |
| --- | --- |
| A range 1,000 entries beyond a site's log | Merges defer the site, and say that its mirror is behind. Its audit is `violated` with `usage-range`, which names the version. It still releases and pulls |
| Another origin in a free slot | No site can use that slot. With slot 65,535, `vendor enrol` fails |

Other sites were still merged, and `proven`. No later version can repair a range, because auditors of 0.4.0 require it to start at the previous end.
So the model log now refuses them. It also refuses a false root, an extra empty generation, another site name, and a frontier with hashes of 31 and 33 bytes, which has the true root.

| Evidence | Result |
| --- | --- |
| The model log's slot reservations | The operator makes those too |
| Each site's roster chain and witnessed checkpoint | Kilobytes and several signatures for each site, and a pinned merge would need consistency proofs |
| The leader asks every shard | It knows only its own, and none knows a site that has delivered nothing |
| **The operator brings enrolments, and one shard signature for each 32 sites** | In one merge of 3,400 sites on one shard, which took 4.8 s, collecting took 0.75 s and the leader's check 35 ms, with no election |

An operator of 0.4.0 brings nothing, so the leader asks its own shard for the rest. While that shard runs 0.4.0, its own 404, unlike a proxy's, skips the check: no certificate can be revoked yet either.
A shard that fails between the read and the confirmation restarts the merge, which then defers its sites.

False exclusions and release counts are not checked. They affect only their own version, whose audit or `model verify` fails. A false record that is already stored stays.

## An auditor or own witness without the new authority

`end-overlap` cut them off without naming them. The acceptance now asks the own witness for its loaded authorities, as it asks the replicas.
An auditor has no address, and any number of copies, so a report from one would prove nothing about the others. The acceptance therefore logs the whole certificate, and each auditor trusts it once it has verified that link.

## No failure

- Eleven commands with the revoked files were refused. Replicas that were down, emptied or restored were tried only by the existing test, and by 30 `admin-vendor` seeds.
- SIGKILL before 34 file operations of `--new-authority` and 13 of `rotate-key`, each followed by `--resume`, while a site released and audited. Another 14 and 10 were followed by a plain repeat. Only the failures above occurred.
- Enrolling, moving and refilling sites before and after they accepted; two rotations in a row; bundles from before and after; a site's offline owner key; malformed keys and digests.
- An expired authority. Sites were cut off until they appended the new one.
- A rotation from a backup whose `operator.toml` was edited to name a lost key.
