# The running node answers `node check-stop`

With one of three replicas down, a routine reboot of a second stopped releases without warning. The check must work from one `node.toml`, and
during an upgrade, when the peers still run 0.4.0.

| Option | Result |
| --- | --- |
| Read each peer's `/readyz` | Rejected: that port is on loopback by default, and `node.toml` does not have it |
| Read the node's own metrics | Rejected: a follower does not know whether another follower is verified, and a shard's count of peers can be 6 s old |
| The leader collects cosignatures | Rejected: the leader may run 0.4.0, and members cosign only for their leader |
| The node sends its peers a call that 0.4.0 answers | Chosen: `missing-key/1` for gates and the model log, `ChangesRequest` for shards, `/v1/report` for witnesses |

It adds no stored state and no peer message. In one run on a local cluster with peers of 0.4.0, the command took 0.4 to 0.8 s, and about 5.5 s with a
replica down, because a call without a link waits for its timeout.

The version has its own endpoint, which needs a certificate of the site. A reply header would have reached any client of a site's witness, and a new reply field
would break clients of 0.4.0. For the latter reason, a shard reports log formats 1 and 2 only to an operator that sends `egressgate-log-formats`.
