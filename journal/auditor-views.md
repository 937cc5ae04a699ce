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
