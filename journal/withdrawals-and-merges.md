# Keeping a withdrawn release out of every merge

A merge reads only the mirror, so it must either see each withdrawal there or know that the mirror is behind. Both halves had a gap.

## A successor log

Recovery repeated the archived commands that the gate had *lost*. A backup that held a withdrawal without its checkpoint had not lost it, and an
ended generation delivers nothing new. With the gate restored, and with gate and shard restored, the next merge used the withdrawn release.

| Option | Result |
| --- | --- |
| Repeat the archived withdrawals after the last receipt | Misses one that the archive lacks, and one whose receipt came from a mirror that has since diverged. Kept only for gates of 0.2.0 |
| Repeat every withdrawal as it was signed | A withdrawal without `--to` would also remove the releases that followed it |
| Repeat every withdrawal that the gate holds, bounded by its own date | Chosen. The gate already refuses those windows, so the repeat changes nothing if the mirror has the original |

The gate also refuses a successor that omits an undelivered withdrawal, which covers an owner's command line of 0.2.0.

## The order of generations

A withdrawal applies only within the version that reads it. A leader that remembered the ended generation's size refilled an emptied shard with the
successor alone, and sent the predecessor at its next recheck. A merge in between consumed the successor's withdrawal, and the following merge used the
withdrawn releases. A new leader did the same when its rollback check ended between the two generations.

A predecessor's range is now final once a version has read its successor, which is safe with any gate. That alone would leave releases unused that nobody
withdrew, so a gate also starts a generation's mirror only after it has seen the earlier ones complete.

## The witness check

The check took the second longest reply, which is right only for 3 of 4. With 4 of 6, two of them the site's own, a quorum has just two of the
vendor's witnesses, and one of them down hid the withdrawal.

Deferring a site for any one longer reply is the simplest safe rule, but a site that stopped for good after one cosignature would never be merged.
So the roster's own `has_witness_quorum` decides, over the witnesses that proved the position, those without a reply, and any one other, which may
have lost its disk. That is stricter than before for 3 of 4 too: with one witness down, one longer reply now defers the site.
