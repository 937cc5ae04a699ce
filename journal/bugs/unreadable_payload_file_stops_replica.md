# An unreadable payload file stopped its replica

**Found by.** An independent tester (a model).

**How it showed.** Every page of one payload file returned EIO. The replica's scrub raised, and the process stopped again after each start.

**Cause.** A file without a readable page was taken for a fault of the whole device.

**Fix, test and cost.** Those of [the transient read error](transient_read_error_causes_payload_loss.md): the file is repaired from peers.
