# A rejected withdrawal was logged after midnight

**Found by.** An independent tester (a model).

**How it showed.** `policy withdraw --to` with tomorrow's date exited with 2 and said that nothing was withdrawn. A delayed copy arrived after
midnight and was logged, which cannot be undone.

**Cause.** The date decides what a withdrawal covers, but only a release was outdated by a new date.

**Fix.** A withdrawal is outdated if its entry's date is after that of its [policy version](refused_release_leaves_later.md). That check
alone blocked withdrawals while the clocks disagreed, because the version kept the log's date. It now has the date that both quorums reached.

**Test.** `unit/gate/test_policy_version.py`: `test_copy_of_a_rejected_withdrawal_is_not_logged_on_its_date`,
`test_withdrawal_is_not_outdated_while_the_clocks_disagree`.

**Cost.** A leader without an agreed time verifies its last round's cosignatures for each reply. Not measured.
