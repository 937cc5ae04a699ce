# A node checks whose disk it has, and whose peer it is

**Problem.** One gate replica was started on another site's `data/`. Its log was longer, so it won the election. Both healthy replicas
exited on the conflict with their committed entries, and their message advised emptying them, which copied the foreign log to all three.
The restart rule does not help: it lets an unverified replica lead once all members answer, and they did.

## Storage

| Option | Result |
| --- | --- |
| An identity in the vote file or the first Raft entry | 0.1.0 refuses both, so a downgrade and a rolling upgrade break. It serves Raft only. |
| An identity file alone | Adopts any directory of 0.1.0. `cp -r other/data/* data/` of such a directory also leaves the right file beside the wrong log. |
| Content alone | An empty store has none, and each new store needs its own reader. |
| **Both, in the process runner** | Chosen. It runs before the service exists, so a refused directory is unchanged byte for byte. |

A signed log's content is its genesis entry, or a checkpoint if that entry is damaged. A shard's is the enrolment of its mirrors; one
enrolment on this shard suffices, so only a foreign log is read to its end. A damaged identity file counts as absent, because a
flipped bit must not stop a node.

Two cases were not obvious:

- "Every stored note has this witness's cosignature" accepts the disk of the witness outside the quorum, whose notes carry the
  quorum's lines too. "The last line is its own" refuses a witness that adopted a note after losing its disk. The rule uses the last line
  only if the note is exactly the stored quorum note plus that line, and refuses only if most logs disagree.
- A 0.1.0 shard that never had a delivery holds a log with a term and no evidence. It holds no data either, so it is emptied.

## Links

0.1.0 closes a link unless the first frame is exactly its hello, and passes the second frame to Raft.

| Option | Result |
| --- | --- |
| A second hello frame | 0.1.0 logs a rejected frame, and a new node cannot tell a slow peer from an old one without inspecting frames. |
| The identity in certificates | Needs new certificates everywhere, and the origin is unknown when they are issued. |
| **ALPN** | Chosen. Both ends offer the group's digest, then a fixed name. The handshake yields the digest, the fixed name (another group) or nothing (0.1.0). |

A replica whose peers are all in another group does not exit: with two misconfigured members, the healthy one would. It has no quorum,
logs the cause, and reports `peers_in_other_group`.

**Check.** On a cluster written by 0.1.0, eight foreign directories (gate, model log, shard, five witness pairs) were refused, and each
node then opened its own. The gate, a shard and the model log were upgraded one replica at a time; all links formed, and a release
was delivered after each step.

**Remaining.** A replica that still runs 0.1.0 checks nothing. If it leads with a foreign disk, upgraded followers exit as before, but
their message now says to keep their data and upgrade the leader.
