# An independent check of part hashing, and of replaced tests

A reviewer (a model) that wrote none of this code checked [the hashing in the clipping loop](wide-vectors.md), and found no wrong answer.

| Check | Result |
| --- | --- |
| 30,000 digests of random splits and alignments, with every size below 5,000 bytes, and one over 4 GiB | Equal to `hashlib` |
| 3,671 kernel calls with four dtypes, gaps, short files, and reordered, repeated or non-finite rows | Digests equal `hashlib`, and totals those of the parent of `d2bb73c2` |
| 42 days of 9 parts, with skipped and repeated rows and scattered units | Payloads and row counts equal that parent's. So do 14 on each of QEMU's Nehalem and Haswell, which lack SHA |
| 1,260 flipped bits from header to trailer, and 64 truncations just before a kernel call | All refused |
| `release` of 1,000,100 values in 10 parts, on a local cluster | A flipped bit is refused, and logs no release. The intact day differs from NumPy's sum by the noise's sigma |

No build with Clang or for ARM was tried.

## Replaced tests

| Change | Verdict |
| --- | --- |
| `receipt-for-one-copy` also disables forwarding | Looser. With forwarding, 21 seeds miss that defect. `test_file_on_one_replica_gets_no_receipt_until_a_peer_copies_it` now catches it. Disabling forwarding alone passes 23 seeds |
| `mixed-faults` lets an upgraded gate refuse its journal to an auditor of 0.4.0 after a recovery | Looser, but justified: a fault must not cause an accusation, and auditors upgrade first. The new auditor is checked as before |
| The `admin` oracle excuses [a move that no source names](undecidable-lost-move.md) | Looser only there, which is justified. It is stricter for releases that a named shard's disks hold |
| The `admin` oracle excuses a payload after an erasure and a restore | Looser, but justified by the erasure command |
| `test_disk_shares.py` | Looser: it needs 2% of the disk free, not 5%. [Later sites](undecidable-later-sites.md) are undecidable |
| `test_lost_branches.py`, the deleted only copy, the overlap's end, `payload-files` and the revoked key's serials | As strict, or stricter |
