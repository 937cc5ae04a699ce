# Leads that nobody has reproduced

Independent testers (models) read these in the code, or saw them once, and had no time to try them. The likeliest losses come first.

| Part | Lead |
| --- | --- |
| Releaser | One null makes `pandas.read_json` turn booleans into 1.0, which a `where` on `true` may omit |
| Releaser | A checksum list that is named like `inputs.sha256` may be ignored if it names outcome files by relative paths through a link, or is in an object store |
| Recovery | An owner's command of 0.3.0 may overwrite an observed closure in the archive |
| Shards | A revoked owner key may regain access to a shard that refuses the site for its quota, by signing a diverging chain |
| Audits | `replica_notes` may be stale after a downgrade |
| Recovery | `restore_receipts` may skip a backup's undelivered release if only commands follow it |
| Witnesses | With a stale archive, the check of new witnesses' keys may be skipped |
| Witnesses | A proxy that holds token exchanges without a reply may block a catch-up |
| Shards | A bit flip in one replica while another is down may stop the shard |
| Certificates | A `[tls]` file that is itself a writable mount point may stop a revocation or renewal |
| Keys | An offline owner key beside another program's `*.key` file is untried |
| Raft | The repair of a damaged entry is untried with five replicas, and after EIO |
| Shards | The message of `site close` may omit the quota if the site has reached it |
| Object stores | Writes to Google Cloud Storage, and the expiry of Google and Azure tokens, are untried. So are Azure's hierarchical namespace, and unusual characters in its names |
| Disks | The send journal's `ftruncate` past an unreadable page has run only with injected errors, not on a real file system with a bad page |
| Memory | A Parquet column with a long text in its dictionary, and later pages in a delta encoding, may make the other columns exceed the limit |
| Audits | One audit took 13.2 s under many faults |

Apart from [two units in a container](../docs/deployment.md#what-was-validated), nothing has run under real systemd. Nobody has run the Kubernetes
manifests on a cluster, or `OutcomeWriter` on real NFS. The leads on overload and timing [have been tried](overload-leads.md).
