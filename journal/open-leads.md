# Leads that nobody has reproduced

Independent testers (models) read these in the code, or saw them once, and had no time to try them. The likeliest losses come first.

| Part | Lead |
| --- | --- |
| Disks | A transient read error on a file of one page reads as zeros, because `storage/files.py` has no other page with which to check the device. That may affect a small witness state or an identity file |
| Disks | A transient error on the same page of every replica discards the log. A repair can zero neighbouring entries while the replica is unverified. An unreadable last page of the send journal may stop every start |
| Units | UUIDs that Polars stores as bytes, and zoned timestamps in INT96 or from fastparquet, split from the same units in other files. Very small decimals become ambiguous across formats |
| Gate | A clone of a replica that passed its check before its replacement may get totals until its next recheck. `key_check` may transfer leadership to an unverified follower |
| Gate | One withdrawal was dated yesterday, with the right range, 1 s after a load run advanced every clock by a day. A blocked `policy resume` seemed to delay `gate recover` by 27 s |
| Raft | A release of 512 KiB caused elections on links of 8 Mbit/s, and was not tried again after the fix for large versions. Calls stalled with 150 ms between replicas. Syncs above 64 s prevent elections |
| Audits | One audit took 13.2 s under many faults. An audit may abandon a witness whose first address drops packets. One of 133 healthy audits with standard witnesses warned of `witness-report` |
| Releaser | A real but unread `job_id=` or `attempt=` partition with equal files holds its day back. Loading the register ignores cancellation. An `OutcomeWriter` keeps a revoked Google key. A curly apostrophe misses its category without a warning |
| TLS | Without `ca_file`, outbound connections rely on OpenSSL's compiled-in paths |
| Servers | The model log builds replies for clients that have gone. Handshakes may starve requests of 32 KiB or more. More than eight distinct downloads of 30 MiB may evict one another. A shard rebuilds each record in one step |
| Merges | A dead listed shard costs `stats export` 20 s for each version |

Nobody has run the systemd units, the Kubernetes manifests or a version record of 60 MiB. Neither `OutcomeWriter` on real NFS nor the replacement of a
part in Google Cloud Storage has been tried.
