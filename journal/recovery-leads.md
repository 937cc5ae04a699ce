# Recoveries behind a lost roster

An independent tester (a model) tried these on real processes. In each, the gate committed a roster, and every replica was then restored from a backup that lacks it. None showed a bug, and no audit reported a violation.

| Lost roster | Who had it | Commands | Result |
| --- | --- | --- | --- |
| A revocation, with all witnesses lost | Only the owner's archive | `gate recover --skip-lost-witnesses` (75), an override, `gate recover` | No successor, also with entries to refill. The next release was delivered |
| A revocation, with two witnesses lost | The other two witnesses too | The same | A successor, because a witness held an entry that the mirror lacked |
| A move to another shard | Only the owner's archive, or every service | `gate recover`, `roster accept-proposal` | No successor. The next release was delivered, and a merge used all six releases |
| A move to another shard | Two witnesses too | The same | A successor, for the same reason. A merge used the four earlier releases |
