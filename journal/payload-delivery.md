# Payload files from a gate to its shard

Gates create no file while `limits.STORES_PAYLOAD_FILES` is off, so the user docs omit this.

**Order.** A shard majority stores the entries. Its head then has `receipted_size` and `missing_indexes`. A second task of the gate uploads those files
(`/v1/deliver-chunks`), journalling each range first, and reads the head again for the receipt. With one task, a withdrawal would wait for an upload.
A refill reads `/v1/mirror-chunks`, and a merge `/v1/site-chunks`. Each names a file by generation and index. Absence is an empty reply, so that no 404 can cause a logged loss.

**Receipts.** Each replica reports the first leaf whose file it lacks, and copies from a peer that reports a later one. A receipt ends at the last delivered
checkpoint within a verified majority's prefix. A stored "complete" record was rejected, because it would stay true after a file is damaged.
The cost is one more round trip between replicas, for sites that have files. A receipt's time remains that of its entries.

**Quota.** An entry reserves its file's space, so the reservation is durable and replicated with no new record. A replica with too little space skips the copy.

**Merges** read the receipted prefix, and exclude a release as `payload-lost` only for a loss inside the ranges or before them, which `model verify` can repeat.
A withdrawal or such a loss beyond the prefix defers the site.

**Measured,** in the simulator with 4 MiB: the uplink carries under 1.05 copies, and under 1.25 after a leader's crash or a refused path at the seventh of eight ranges.
A replica that is probed first collects the partial upload from its peers. Nothing was timed on real processes.
