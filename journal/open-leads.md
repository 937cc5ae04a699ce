# Leads that nobody has reproduced

Independent testers (models) read these in the code, or saw them once, and had no time to try them. The likeliest losses come first.

| Part | Lead |
| --- | --- |
| Gate | A `replica-serials.json` of 0.3.0 can be claimed by another site that shares its directory and has equal serials |
| Moves | The fencing of `node move --disk-destroyed` misses a TLS key that the administrator's directory never held |
| Audits | A delivery under a lost roster, read while the auditor's copy lags, may give a false violation |
| Audits | The recheck of a violation that 0.3.0 stored may clear a true one, if a later roster approved its URL |
| Moves | A repeat of `node move --disk-destroyed` may be refused wrongly if a peer's directory is missing, or after a restore and a replacement |
| Shards | A record that stays damaged may hide a recovered one in the same scrub batch until a restart |
| Raft | Elections with syncs of 70 s pass in simulation. Two real runs, of 1,150 and 705 s, ended without a leader, probably before the longest timeout applied |
| Recovery | An override behind a lost roster, and a lost roster that moves the shard, are untried |
| Disks | The send journal's `ftruncate` past an unreadable page has run only with injected errors, not on a real file system with a bad page |
| Releaser | `write_state_file` gives a file to its directory's owner. In a root-owned, group-writable directory, the service may be unable to read what root wrote |
| Memory | A Parquet column with a long text in its dictionary, and later pages in a delta encoding, may make the other columns exceed the limit |
| Object stores | They ignore system roots that are stored as `TRUSTED CERTIFICATE`. Azure's hierarchical namespace, and unusual characters in its names, are untried |
| TLS | After `renew-certificates --new-authority`, the first call of a client that is already open may fail |
| Gate | A blocked `policy resume` seemed to delay `gate recover` by 27 s |
| Audits | One audit took 13.2 s under many faults |
| Releaser | Run-end-encoded Arrow labels get a misleading error |

Apart from [two units in a container](../docs/deployment.md#what-was-validated), nothing has run under real systemd. Nobody has run the Kubernetes
manifests on a cluster, or `OutcomeWriter` on real NFS. The leads on overload and timing [have been tried](overload-leads.md).
