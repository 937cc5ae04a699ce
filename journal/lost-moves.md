# Finding a move that a restore has lost

## The problem

A recovery read only the shards that a roster of the gate, the witnesses, a known shard or the archive names. If all of them lost a move, the new shard's releases
were never counted. The `admin` seed 5205272 found that.

## Options

| Option | Result |
| --- | --- |
| Extend the archive with the model log's chain | Rejected on paper. If the site has logged another roster since the restore, the archive's branch is discarded unread. The model log also stored a move only with a later revocation |
| The gate asks the model log | Rejected on paper. It has no route there |
| The owner's command finds the shard, and passes its chain to the gate | Chosen. The refill then treats it like any shard's branch, so there is no new stored state |

`roster accept-proposal` now stores its roster at the model log. `gate recover` takes shards from that chain, the vendor's current proposal, the auditor's copy and the archive's
other branches. It asks each unlisted one for the site's chain, so the gate contacts no shard that was only proposed. The gate uses such a chain last, once
no other source has named the shard, and with its usual check against a stolen former owner key.

A shard that a roster names must answer, or be skipped. So must the model log. It has its own option, `--skip-model-log`, so that skipping it skips no shard.
At first only a successor waited for it, and a refill or a machine without the auditor's settings only warned. That omitted a lost move's spend, because a gate that has lost a move looks complete.
Any failure to read the model log now ends the command before the refill, which would end the halt. With the option, it still asks the shards of the archive's branches.
[One case remains](undecidable-lost-move.md).

## An auditor on the lost branch

A change of a successor's lifetime cap audits the earlier spend. An auditor's copy never leaves its branch, because it is the evidence of the fork, so the command exited with 75 forever.
It now audits again with a temporary state directory, and adds the releases that only the stored copy has. That can count one twice, if the successor has charged its branch.
