# Events for a SIEM, and acknowledged gaps

## Problem

After `set-budget --epsilon 1000000`, the watch printed only `VERIFIED`, which was true and useless. Gates logged no release or refusal. One
replaced disk left a `journal-gap` warning for ever, which teaches an operator to ignore warnings.

## The event stream

| Position of the stream | Why not, or why |
| --- | --- |
| None: emit what each poll verified | Loses events on a crash, and whenever another audit extends the shared state first |
| The output file's last line | Exactly once, but rotation and stdout lose the position |
| A cursor over the verified logs, stored after the events are synced | Chosen. At least once, with IDs that come from the log |

A test crashes between the write and the cursor, and cuts the batch at a random byte. The cut line is ended and not truncated, because log
shippers read a file again from its start when it shrinks.

## Refused credentials

A certificate of another authority fails in the TLS handshake, where the event loop closes the connection without telling the server. The
server's context therefore has its own `SSLObject` class, which logs the verification error. It has no access to the client's address.
Paths are never logged: a revoked certificate is refused before routing, so its path is arbitrary text.

## Acknowledgements

A log entry would need a new format, and released auditors would stop at it. An option of the auditor would let whoever runs it hide a gap.
So the owner signs a statement that the auditor stores. The first idea, "everything before this log size", would also have covered a later gap
on a paused site, and changes between the two runs that offline signing needs. The statement names each journal's ID and gap count, and each
range of entries, exactly.
