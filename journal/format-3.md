# Chained commands and logged stops

**Problem.** Three known bugs had one cause: a statement or a stop was identified by something that a restore can recreate.

| Bug | What identified it |
| --- | --- |
| After a restore of every group, an old detached signature of a resume ended a later stop | The command's sequence number |
| A stop in a restored backup outlived the resume that the refill brought back | Nothing: two stops were equal |
| With an offline key, a stop was on the gate's disks alone until the owner had signed, and a restore lost it | It had no entry |

**Decision.** In format 3, a command has `previous_sha256` and `expires_at`. A stop has a random ID, the leader logs it without a signature, and a resume names it.

## Options

These were compared by reasoning. Only the chosen ones were built.

| Question | Rejected | Why | Chosen |
| --- | --- | --- | --- |
| What a command names | The log's head | Each night would void a detached signature | The digest of the previous command's text |
| | The previous command's entry | It holds a time, so the first commands of a log could not be signed in one batch | |
| Whether stops are in that chain | Yes | `site close` begins with a stop, so with an offline key each run would ask for another signature. A stop would also void a signed withdrawal | No; a resume names the stop |
| Who draws the stop's ID | The client | A repeated old ID must not displace a new one, so the gate would need a list, and `/v1/stop` a new version | The leader, anew for every request |
| The expiry's clock | The owner's | A slow one would make every command expire, a withdrawal too | The gate's agreed time, plus 14 days, rounded up to midnight |
| `policy pause` | The stop's entry alone | Scripts and SIEM rules expect a `pause` with a proof, and only a signature attributes it to the owner | The entry, and then the signed pause if the witnesses answer |

A dishonest gate can propose a late expiry, so `policy sign` prints the date. The first commands of a log do not expire, because its gate may start at any time.
The activation keeps the old encoding, so that 0.4.0 reports "upgrade needed" there. The chain starts at it, so snapshots of 0.4.0 need no migration.

## What failed

The first `/v1/time` fell back to the leader's own clock if it had no recent agreement. A leader that was 400 days slow or fast then gave an expiry in the
past or a year ahead. It now asks for a round of cosignatures first.

## Cost

A pause is two entries, a new log has one more, and each command takes one more request. No lines or stored states could be removed, because logs in formats 1 and 2 keep
their stops. A log in format 3 never uses `gate/held_pause.py`. The stop count and the archive's `stop-id` stay in every format: they refuse a resume that *began* before a stop and
read the stop's ID afterwards.

**Tests.** `unit/ledger/test_format_3.py`, `unit/gate/test_stop_entries.py`, `unit/owner/test_detached_commands.py`, `faults/test_stop.py`, and the simulator `format-3`.

An independent reviewer (a model) [tested these commands](successor-statement.md#review) on real processes, and compared the replaced tests. One assertion was lost and is restored:
a withdrawal whose audit fails says that its merged releases are unknown.
