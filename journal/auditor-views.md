# Comparing views that were read at different moments

**Problem.** The gate, four witnesses, the shard, the model log and three journals each show a moving log. A witness that is ahead of
the gate may expose a withholding gate, or a release in flight. An auditor that raises false alarms gets switched off.

**Options.**
- Compare one snapshot of each, with a tolerance in entries. A night's 40 releases commit at once, so any useful tolerance hides a night.
- Use cosignature timestamps to age the difference. That makes the verdict depend on the auditor's clock.
- Read the outside views, then require the gate to reach that fixed position. Progress after the first read cannot move the target.

**Choice.** The last. A gate with a quorum gets 10 s. A gap that remained was at first an accusation, and is now an incomplete
[verdict](verdicts.md). Entries that the gate does not show are read from the shard, so the report
lists what was hidden and does not just count it. A property test advances releases and merges between any two of the audit's requests.

**Which findings persist.** Forks and unjustified sends do, because their cause can vanish: the second branch is shown once, and the
journal position moves on. Persisting everything would leave the auditor red for ever after one damaged page from one replica.

**Sharing the state directory.** A lock for the whole audit would block a one-shot audit behind a watcher that waits for a quorum.
Instead, leaves are staged in a temporary table and appended by compare-and-swap on the stored size. The loser verifies the winner's
entries and compares its own checkpoint with them.

**Cost.** An unchanged poll takes 0.18 to 0.35 ms of the auditor's CPU, and a full comparison 12 ms, on a machine shared with other load.

**Wrong guesses.**
- "Announced but not served" counted as withholding for both logs. The simulator found an honest model log that refused an auditor
  whose roster chain was outdated. That is lag. The witnesses are now asked first, because they know the newer chain.
- For the same reason, the auditor's own full disk would have been blamed on the gate. Its errors now have their own type.
- An auditor with no stored copy skipped the outside views when the gate's first checkpoint failed, and so got no fork evidence. The
  roster chain verifies by itself, and is now kept even when the entries after it do not.
- Any entry with a higher format number meant "upgrade needed", which let a gate disguise a violation. Only the owner's activation does.
- The gate gained a mirror query for the next generation, and every override then looked like an unjustified send. The auditor's list of
  permitted bodies must change with the gate's outbound module, and a cluster test now audits an override.

## Waits, lost requests and the watch in detail

An audit waits 10 s for each quorum, then reads from any verified replica. `--timeout S` bounds the whole audit, with exit code 75,
and limits each wait to a fifth of S. With `--watch` it only limits the waits. A download of 50 kB/s or more is not a wait, for up to
15 minutes. One absent replica or witness is only a warning.

Witnesses cosign a checkpoint before the replicas store it, so they are briefly ahead in normal operation, and a log with both quorums
gets 10 s to catch up. A gap that remains is `incomplete`, however long it lasts: a gate that cannot receive its witnesses' replies, or
that was restored from a backup, looks the same as one that hides entries. If the shard has the entries, the audit reads them from there.

The state directory keeps the largest checkpoint that a log's keys have signed, whoever showed it. Later audits are `incomplete` until
they have read that many entries, or the owner has started a successor log or revoked those keys. So no audit shows less than an earlier
one with the same directory, and losing a source never makes a verdict `proven`.

Two kinds of request follow from a restore, and are no violation:

- A checkpoint that was sent to the witnesses and is not in the log, if the journal has a replica majority's signatures on it, or the owner has ended that generation.
  The gate lost entries that were never witnessed, which counts as a `journal-gap` in the first case.
- A request under a roster that the log lacks, if the journal has the owner's signature on that roster, or it is a read and `gate recover` has yet to restore the roster.
  That replica's `journal-gap` names the destinations. A signature counts only for reads once the journal has named the logged roster that retired its key,
  or if the record is dated after that roster and follows an audit that verified it. A logged checkpoint that is offered to a standard witness is a read.

A journal may lack those signatures, because it is damaged there, its records have no such fields, or the roster's previous link is lost too. A lost request then looks like an invented one,
so it is an `unverifiable-send`: audits are `incomplete` until the owner acknowledges it. Reports list the newest 20 of each replica.

A standard C2SP witness has no endpoint for signed reports, so the auditor submits its verified checkpoint to `add-checkpoint`. The witness
counts towards the quorum if it cosigns that, or states a size that the copy covers. Only TLS authenticates such a size.

The model log passes on its witnesses' newest cosignatures. A watch accepts one that is new and within 20 s of the time of the site's own
witnesses, and otherwise asks that witness itself. A single audit and `model pull` always ask every witness.

`roster-fork` means that a witness quorum holds other owner-signed rosters than the verified log. It comes with `fork` and its evidence if keys
of the verified log signed the other branch, and that branch is not the longer one.
