# Model versions are files, and what large Raft records still need

**Problem.** A version was one Raft record, one upload and one reply. That limited a model to 32 MiB, a hedged pull moved three copies, and 65,536 sites deposed the leader.

## Three files

A version of over 16 KiB is its usage, its model and its optimiser state. The leaf's payload lists them, so entries and manifests are unchanged, and a revert stores no weights again.
Until every replica is upgraded, a version of up to 32 MiB stays in its record.

The ledger cannot read a file, so the leader alone checks the usage records, before it proposes. Each site's audit and `model verify` still check them.
A replica loads the cursors on demand, and decodes 512 sites at a time.

## The mirror gets the files first

A site's entries precede its files, because a file alone could be a second draw of noise. A version has no noise of its own, and that order would lose the log:
if every replica lost its disk in between, the mirror would hold a permanent leaf without usage records, which no site could audit and no merge could follow.
So a shard majority syncs the files before the leaf is sent. That happens after the Raft commit, so a rejected merge leaves nothing on the shard.
The cost is that the reply to a withdrawal waits for that upload, as it did for the large record.

## Memory

Peak resident memory of the operator's commands, for 16,777,216 values from one site, on a loaded machine:

| Design | Merge or verify with Adam |
| --- | --- |
| Before | 1.5 GiB |
| The parent's state is freed once it is copied, and the new state is encoded with one copy | 978 to 1,016 MiB |
| Each tensor is also freed as it is written | 832 to 967 MiB |

Momentum then took up to 894 MiB, plain SGD 608, `--pin` 923, `model publish` 935, a pull 593, and the model log's leader 350. A merge with Adam took 34 to 46 s, and its dry run 9 s.
The safetensors library holds two copies of a file, so it now supplies only the header. A property test compares the bytes.

## Large Raft records

Logs in formats 1 and 2, and operators of 0.4.0, still write them. Each row is one run on shaped loopback ports, unless it says otherwise.

| Case | Result |
| --- | --- |
| A record of 30 MiB at 25 Mbit/s, with partial-frame heartbeats only | 14 s, no election |
| The same without them | Not logged after 60 s, 12 elections |
| The same model as a file | 26 s, no election |
| Two versions of 65,535 sites, 49 MiB of usage each, unshaped | 2 and 5 s, no election |
| Files of 2 MiB, with the leader's peer port at 1.5 Mbit/s | A pause took 0.7 s, no election |
| The same with every peer port at 1.5 Mbit/s, five runs of three releases | A pause took 1.1 to 1.8 s. Followers often suspected the leader, and 2 of the runs had an election |

So partial-frame heartbeats stay, with twice the election timeout between two TLS records. Notices and link probes served only speed, and are removed:
145 lines net, three timing settings and three pieces of state. A notice from 0.4.0 is still decoded, and ignored.
The cost is that in formats 1 and 2 a request other than a stop again [waits behind a slow leader's large release](bugs/slow_leader_uplink_stalls_group.md).

The one election that was traced began with the first transfer, when both followers' probes went unanswered. Counting the bytes of bulk connections as an answer gave 6 suspicions
in four runs instead of 14, and no election. [The complete rule](raft-failure-detection.md#a-files-transfer-displaced-the-heartbeats) came later.

Heartbeats for a request of over 2 MiB stay too, because a releaser of 0.4.0 would otherwise send copies. A leader now sends them only while it has leaves to replicate,
witness or deliver, so one that is short of CPU time before its proposal no longer holds the client.

## Independent check

A model that wrote none of this ran each case once, on real processes on a loaded machine. Two sites released 262,144 values, and each merge used Adam.
After each case it checked the version's number and release count, `model verify`, a pulled file's digest and an audit.

| Case | Result |
| --- | --- |
| SIGKILL and SIGSTOP of the command, the leader, a follower, all three, one shard replica and all three, once a new file had appeared, beside a pull | Correct. The slowest merge took 8.4 s |
| The leader or one shard replica emptied at that time | Correct |
| The whole shard emptied at that time | The merge was correct. `model verify` exited with 75 until the gates had refilled it |
| Two merges at once, with one label and with two; a revert, a pin and a publish | Correct |
| Damaged files, deleted files, an old disk and an empty disk, at the leader and at every replica | Correct. `model recover` took 7 s for 16 versions |
| A flipped bit in every file of every shard replica, and the model log emptied before any scrub | No copy of the usage files was left. It showed the first two bugs below. The run ended there |
| Deleted files, an old disk and an empty disk at every shard replica; then a merge, and the model log emptied | Correct |
| A kill, a power loss and ENOSPC at each step of the leader, a follower and a shard replica: 341 faults | Nothing was lost. The leader's full disk took 157 s, and 24 s after its fix |
| An auditor of 0.4.0 pulls a version of 0.4.0 and one in files, and audits | Correct |
| An operator of 0.4.0 merges after a version with Adam | Exit 1, "not a valid VersionList". The changelog has the upgrade step |

Each fix has a test that failed before it:

| Bug | Fix |
| --- | --- |
| After one lost file, a recovery never copied that version's other files. It also advised a restore of the shard before it had copied the later versions | It copies all that exists, and then reports the loss |
| A leader with a full disk kept leading and refused every upload. It would also have repeated a failed sync | It stops, as a gate does |
| A pull of a missing file said "no reply" | The transfer waits 0.1 s for the request's own error |
| If two queries shared a definition, `model init` left the weights under the first name at zero, or refused them. The code of 0.4.0 is the same | Either name counts |
| `model recover` had a fixed timeout; a merge report and a version of 0.4.0 were single bodies | Progress restarts the timeout, and both move in chunks |
| A shard kept the files of a version that was never mirrored | It deletes one that no leaf names once the mirror has grown by a leaf that is newer than the file. Until then, a restored backup could still need it |
| A pause waited behind a large release in format 2 | Below |

**The pause.** With uplinks of 1.5 Mbit/s between the replicas, `policy pause` started 5 s into a release of 2.5 MiB:

| Slow uplinks | Without link probes, one run | Now, two runs |
| --- | --- | --- |
| The leader's | 25.8 s, and the release left | 3.5 and 3.7 s, and it was refused |
| All | 49.2 s, and the release left | 2.8 and 3.9 s, and it was refused |

A follower that holds an owner's stop now counts no partial frame as a heartbeat. The probes took 1.2 to 1.6 s, but did nothing if all links were slow, and caused needless elections.
The election costs a transfer that the owner wants stopped anyway. The six removed tests covered only the probes' own measurement, and the weakened one is matched by
`test_only_an_owners_stop_replaces_a_leader_whose_large_frame_is_slow`. Other requests still wait.

**A starved leader** still held a large request after its proposal: in the simulator, the client got `logged` at the end of its wait, while a small request was delivered. That is [fixed](bugs/starved_leader_holds_large_release.md).

**Usage checked by the leader alone** is sound for crashes: it checks against version N's cursors, and commits under the append lock only as version N + 1.
Followers no longer stop an altered leader, which is outside the fault bound, and each site's audit checks its own ranges.

**Memory**, with three sites, 16,777,215 values and their count, and Adam: a releaser took 378 MiB for three units, the second merge 890, its dry run 918, `model verify` 893, a revert 810 and a site's pull 605.
No node exceeded 425 MiB.

**Large reports and orphans** ran once on real processes, with the real timers. A merge that deferred 2,500 sites stored a report of 1 MB, and its repeated label returned the same.
An incompressible report of 3 MB came back equal. After 20 minutes, the leader had deleted both reports' files and an abandoned upload, and each shard replica a file that was put in its directory. Version 1 still verified.
