# A destroyed witness returns, and reaches no peer

Two histories give the process the same files and the same messages, and demand different behaviour. The security page's "Limits" states the assumption.

| History | Its files | Its peers | It should |
| --- | --- | --- | --- |
| It was never moved | Its own | Do not answer | Run. The first witness of a new group starts like this |
| It was declared destroyed, and its machine returned | The same | Do not answer | Stop |

No fact can be recorded on its disk, because `--disk-destroyed` is for a disk that cannot be reached; otherwise `node retire` records one. It stops at its first exchange with a peer that has the new copy's token.
Until then the two copies are the one faulty witness that every roster must tolerate.

**Review.** An independent reviewer (a model) agreed. A marker could identify a first start, but a restart of the whole group gives the same pair. A lease would only turn the first history into an outage.
A peer that has lost the token, which it holds in memory, is the same as no peer. The deleted expected failure had no replacement, so the reviewer added
`test_old_copy_of_a_witness_runs_only_until_it_reaches_a_peer`.
