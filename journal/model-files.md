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
The cost is that in formats 1 and 2 a pause again [waits behind a slow leader's large release](bug-slow_leader_uplink_stalls_group.md).

The one election that was traced began with the first transfer, when both followers' probes went unanswered. Counting the bytes of bulk connections as an answer gave 6 suspicions
in four runs instead of 14, and no election. One suspicion still came with the first transfer, so it was left out.

Heartbeats for a request of over 2 MiB stay too, because a releaser of 0.4.0 would otherwise send copies. A leader now sends them only while it has leaves to replicate,
witness or deliver, so one that is short of CPU time before its proposal no longer holds the client. It still does if it also has an undelivered backlog.
