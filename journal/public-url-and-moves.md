# One public URL, and moving nodes

## The problem

A node had one address, which served as its socket, its certificate's name and its URL in every roster. A customer therefore opened
ten ports, and the vendor could not change a machine without each owner's signature. No command changed an address.

## The public URL

A node's URL is now the public URL plus its name, and its address is known only inside the vendor.

| Option | Result |
| --- | --- |
| A host name for each node, routed by SNI without ending TLS | Client certificates would pass, but customers would have to allow a wildcard name |
| A proxy of our own | One more server to write, on the release path |
| A path for each node, behind nginx | Chosen |

We expected changes to the transport, and needed none. A signature already covers the path without the base URL's prefix. Connection
pools, suspects and `Retry-After` pauses are already kept by base URL, so one stopped or busy node does not affect the others on its
host. The balancer's 502 is unsigned, and so counts as no reply. The cost is that a site still opens one connection for each node.

Four things did need work.

- The operator presents a certificate, which ends at the balancer, and took a shard's URLs from the enrolment. It now takes them from
  `operator.toml`, by the shard's key.
- nginx ignores IP addresses in an upstream's certificate. It matches the common name if there is no DNS name, so a node at an IP
  address is verified by its node name.
- nginx's default body limit is 1 MiB, and one checkpoint cannot be split. The generated limit is the delivery endpoint's, 62 MiB.
- After an existing vendor adopts a URL, the model log's roster has direct witness URLs, which later sites' auditors cannot reach.
  Changing that roster would cut off the earlier sites' auditors instead, and a new field in the enrolment response would be refused
  by 0.2.0. So an auditor that reaches the model log under a public URL asks the vendor's witnesses there too. Replies are verified by key.

Witnesses and the model log reach their peers and shards through the balancer too. A move then needs only its reload.

## Two copies of one node

Two witnesses with one key can cosign both branches of a fork. Two copies of a replica can vote twice, and the old one still has its
marker, so it counts as verified. One rule covers both.

| Option | Result |
| --- | --- |
| Refuse while the old address accepts connections | A firewall looks like a stopped node, and a reboot starts the old copy again |
| A new signing key for each move | Every owner would have to accept it |
| A lease from the other witnesses | New state in a trust decision, and a site's own witness has no group |
| Retire the old copy first | Chosen |

`node retire` takes the data directory's lock, and renames the TLS key, without which no version of a node starts. It prints a digest
of that key's public half, which `node move` requires. The move issues a new TLS key, so a code works once. This guards against
mistakes, not against an operator, who holds every key anyway. `--disk-destroyed` is the operator's statement, and only the first
option checks it.

## Configurations

Writing the files again would drop operators' values, and loading and dumping them would drop their comments, so `tomlkit` changes
single values. Running replicas need no restart to find a moved peer: every member dials every other, and the one that moved last has
all present addresses.

## A wrong guess: the site's own witness

Its URL is in the roster, so its move ends with a roster change. That worked under load, and we thought it was complete. But a leader
admits nothing before a witness quorum has reported, and this witness is mandatory. With the leader killed between the move and the
change, the change timed out after 60 s, and only an override, which every later audit flags, was left.

A leader that has not passed that check now admits a roster that differs only in witnesses' URLs, under an override's condition: the
mirror holds nothing that the log lacks. The keys and the quorum are the same, and nothing is signed before the check passes at the
new URLs.

## The result

`tests/integration/test_public_url.py` moves the model log's leader, two shard replicas and two witnesses from four loopback addresses
to three more, behind nginx and HAProxy. Two sites release without a pause, one is audited in a loop, and a merge follows each move. Every release
is delivered and merged, every audit is proven, and no site's configuration or roster changes. The balancer's cost in a fleet's night
has not been measured.

## A trial on emulated hosts

A script followed the documented commands, and the steps that they print, on `benchmarks/emulated_hosts` with 80 ms between the sites and the
vendor. Each host had its own copies of directories and its own tmpfs. A packet filter let sites reach only port 443 of the balancer, and counted no
other attempt. Three sites, one with its own witness, ran `egressgate release` a second after each previous one, while audits ran in a loop.

The script moved the model log, a witness and a shard replica, which took four machines to seven. It replaced a lost witness, added a witness group and a shard,
moved two sites there, restarted that shard, proposed a plan, and enrolled a fourth site. It restored the vendor's directory from its archive, and moved
another node. With the load stopped, it restored the model log from a backup, and ran `fleet status` and `model pull`.

| Balancer | Further steps | Releases delivered and merged | Audits during the load |
| --- | --- | --- | --- |
| HAProxy 2.6 | None | 498 of 498 | 72, all proven |
| nginx 1.22 | One machine was cut off for good and its shard replica moved with `--disk-destroyed`; certificates were renewed | 660 of 660 | 84, all proven |

No command failed, and the final audits had no warning. The one gap was that HAProxy's configuration had to be derived from a list of routes, so it is
generated now. HAProxy 2.6 reads a separate key only from `certificate.pem.key`, which is a link. It answers 503 for a stopped node, where nginx answers 502.
