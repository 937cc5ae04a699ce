# Delivery is replication of the log

**Problem.** Each release must reach the aggregator exactly once, through lost replies and restored disks on both sides.

**Options.** Send each release with its own proof and keep a deduplication table, or have the shard mirror the log.

**Choice.** The mirror. Its state is one number, so a replay changes nothing and a gap cannot be expressed. One
checkpoint covers a whole night, and the shard can replay the budget rules. The cost is head-of-line blocking: an entry
that cannot be delivered holds back all later ones.

**Wrong guesses.**
- A pause was first meant to hold back logged payloads too. In a gapless mirror that would have blocked the pause entry
  itself, so a pause only refuses new releases.
- Mutual TLS was planned across the boundary. It does not survive a customer's inspecting proxy, so requests and replies
  are signed instead.

## The receipt is committed before the reply again

For speed, the leader once replied with a verified receipt and committed it up to 2 s later (`journal/fleet-night.md`). That
receipt was unreplicated state inside the replicated state machine: after a crash with the shard down, a `delivered` release
retried as `logged`. It is one Raft commit per night, and is back on the path.

That alone left the rarer loss of `journal/separate-machines.md`: a deposed leader's delivery is stored between its successor's
read of the head and its successor's delivery, the shard skips the overlap, and only the next receipt comes back. Returning every
receipt above `start` would have added a field that released gates reject. Instead the shard stores nothing from an overlapping
delivery and replies with its head, as it does for a gap. Released gates already continue from that reply.
