# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. Entries describe the code as it was
when they were written; `docs/` describes it as it is.

Each bug that was found in or after 0.3.0 has its own `bugs/NAME.md`: how it showed, its cause, the fix or the attempts, its test and its cost.

## Privacy and the releaser

- [accountant](accountant.md): zCDP with the Canonne-Kamath-Steinke conversion
- [integer-grid](integer-grid.md): The integer grid is 2^30
- [clip-in-the-releaser](clip-in-the-releaser.md): Rows are clipped in the releaser, not in the gate
- [retry-safety](retry-safety.md): One record holds the charge and the noised bytes
- [native-sampler](native-sampler.md): A native sampler for wide queries
- [site-cost](site-cost.md): A site's CPU time and memory, from its totals to the commit
- [block-encodings](block-encodings.md): int8 and int16 payloads
- [weekly-queries](weekly-queries.md): The charges and withdrawals of weekly queries
- [noise-in-advance](noise-in-advance.md): Noise in advance, for an announced release only
- [seeded-sampler](seeded-sampler.md): Noise as a function of a seed
- [site-cpu](site-cpu.md): A site's CPU time for an LLM's adapter
- [send-time](send-time.md): From the send time to the receipt, and the default timeout
- [release-pipeline](release-pipeline.md): Noise as the totals arrive
- [early-upload](early-upload.md): Totals before the send time
- [lifetime-cap](lifetime-cap.md): A lifetime cap, and the activation of its format
- [producer-checks](producer-checks.md): The producer's call fails, not the night
- [backlog](backlog.md): A backlog ends with its period
- [ambiguous-rows](ambiguous-rows.md): Rows that are ambiguous, and what a unit is
- [repeated-rows](repeated-rows.md): A repeated row counts once
- [declared-units](declared-units.md): A unit has one text, which the site can declare
- [undecidable-rows](undecidable-rows.md): What rows alone cannot show
- [field-quoting](field-quoting.md): Quoting in files with tabs or vertical bars
- [file-discovery](file-discovery.md): Every file is read once, listed or refused
- [outcome-files](outcome-files.md): Reading outcome files
- [reader-rules](reader-rules.md): The reader's corner cases and memory costs
- [scheduled-releaser](scheduled-releaser.md): The scheduled releaser takes its state from the ledger
- [framing](framing.md): Never guess where a row starts
- [cell-cost](cell-cost.md): A cell costs only its own bytes
- [changed-days](changed-days.md): Totals describe the files as they are when the day is sent
- [manifests](manifests.md): A day is a manifest
- [wide-vectors](wide-vectors.md): Summing wide vectors one unit at a time
- [day-tables](day-tables.md): A day's tables, and parts that hold tensors
- [undecidable-day-files](undecidable-day-files.md): What a directory without a manifest cannot show
- [replica-vouching](replica-vouching.md): A majority vouches for the replica that gets the totals

## Replication and recovery

- [payload-files](payload-files.md): Large payloads are files beside the log
- [erasure](erasure.md): Retention and erasure at the site, in merges and in audits
- [site-removal](site-removal.md): Removing a site, and auditing one without gates
- [shard-refill](shard-refill.md): Refilling a shard replica
- [shard-compaction](shard-compaction.md): Removing payloads from a shard
- [payload-delivery](payload-delivery.md): Payload files from a gate to its shard
- [model-files](model-files.md): Model versions are files, and what large Raft records still need
- [rounded-models](rounded-models.md): Sites pull float32 or bfloat16 weights, and the vendor keeps float64
- [chunk-signature](chunk-signature.md): A second signature lets a shard hash each uploaded byte once
- [chunk-transfer](chunk-transfer.md): The chunk transfer's window and hedges
- [uplink](uplink.md): From a gate's commit to its receipt
- [adaptive-upload](adaptive-upload.md): Request sizes, slow replicas and repeated bytes
- [upload-pacing](upload-pacing.md): Pacing the start of an upload
- [upload-faults](upload-faults.md): What each fault costs a large upload
- [several-machines](several-machines.md): Several machines, not one process per site
- [own-raft](own-raft.md): A Raft implementation of our own
- [exclusion](exclusion.md): A Raft group excludes a dead member
- [restart-rule](restart-rule.md): A marker on tmpfs decides whether a restarted replica is trusted
- [backups](backups.md): A backup is a tar archive that another process reads from the data directory
- [replication-rules](replication-rules.md): The rules and timers of calls, elections, restores and shards
- [raft-storage](raft-storage.md): Raft storage: identical logs, repaired in place
- [raft-batching](raft-batching.md): No batching delay in Raft
- [raft-failure-detection](raft-failure-detection.md): Failure detection: outage against spurious elections and idle cost
- [leader-handover](leader-handover.md): Replacing a hung, slow or isolated leader
- [rollback-check](rollback-check.md): Every new leader asks the witnesses before it admits anything
- [recovery-rule](recovery-rule.md): One pure function decides a recovery and its forfeit
- [final-generations](final-generations.md): The gate's facts for that function, and why an ended generation never changes
- [recovery-from-every-shard](recovery-from-every-shard.md): A recovery reads every shard, and a halted gate delivers nothing
- [abandoned-branches](abandoned-branches.md): Only what a quorum witnessed is history
- [witnessed-links](witnessed-links.md): The vendor acts only on rosters and erasures that witnesses hold
- [roster-branches](roster-branches.md): Which branch of a roster chain continues
- [undecidable-later-sites](undecidable-later-sites.md): Disk space for sites that have not joined
- [lost-moves](lost-moves.md): Finding a move that a restore has lost
- [undecidable-lost-move](undecidable-lost-move.md): A move that only the new shard holds
- [undecidable-late-entries](undecidable-late-entries.md): A delivery that only a stopped shard replica holds
- [mirror-check](mirror-check.md): The mirror is evidence of a rollback, for gates and for the model log
- [group-identity](group-identity.md): A node checks whose disk it has, and whose peer it is
- [stop](stop.md): Stopping without the outside
- [format-3](format-3.md): Chained commands and logged stops
- [format-4](format-4.md): Log format 4
- [withdrawal-success](withdrawal-success.md): A withdrawal succeeds once two services hold it
- [undecidable-unwitnessed-stop](undecidable-unwitnessed-stop.md): Whether a restored gate had an unwitnessed stop
- [undecidable-undated-withdrawal](undecidable-undated-withdrawal.md): The date of a withdrawal that 0.3.0 logged during an outage
- [witness](witness.md): The witness
- [witness-quorum](witness-quorum.md): Three of four witnesses
- [delivery-as-mirroring](delivery-as-mirroring.md): Delivery is replication of the log
- [leaderless-shard](leaderless-shard.md): Shards without a leader
- [address-failover](address-failover.md): A reply that is not the node's own counts against its address
- [slow-witnesses](slow-witnesses.md): A slow answer must outlive the request that asked for it
- [hedged-requests](hedged-requests.md): The client side of a leaderless shard, and real networks
- [routing](routing.md): Routing around broken paths, instead of electing
- [one-call-schedule](one-call-schedule.md): One schedule for every call
- [lost-connections](lost-connections.md): Lost connections and slow servers
- [overload](overload.md): A server that is never silent
- [reboots](reboots.md): Nights during a vendor's reboot
- [rebooted-shard-replica](rebooted-shard-replica.md): A rebooted shard replica counts for deliveries (reversed)
- [branch-spend](branch-spend.md): The lifetime cap counts every known branch
- [roster-proof](roster-proof.md): The witnesses prove the roster before totals are sent
- [successor-statement](successor-statement.md): A successor states its result
- [fair-share](fair-share.md): Authorise first, then give each site a share

## Keys and deployment

- [unmeant-input](unmeant-input.md): A command refuses what cannot be meant
- [joining-and-rotation](joining-and-rotation.md): Joining, rotation and recovery
- [roster-handover](roster-handover.md): A key change is finished by a handover entry
- [roster-delivery](roster-delivery.md): Rosters travel in their own request
- [undecidable-isolated-replica](undecidable-isolated-replica.md): An isolated replica cannot know of a revocation
- [certificate-revocation](certificate-revocation.md): A client certificate is revoked in the roster chain
- [token-keys](token-keys.md): Keys in a PKCS#11 token
- [kubernetes-registry](kubernetes-registry.md): The registry on Kubernetes
- [slot-assignment](slot-assignment.md): Who assigns a slot
- [directory-is-no-authority](directory-is-no-authority.md): An administrator's directory is never the authority
- [undecidable-returning-witness](undecidable-returning-witness.md): A destroyed witness returns, and reaches no peer
- [older-programs](older-programs.md): Programs of 0.3.0 and older no longer interoperate
- [public-url-and-moves](public-url-and-moves.md): One public URL, and moving nodes
- [service-proposals](service-proposals.md): Proposing another shard, other witnesses or other URLs
- [plan-rollout](plan-rollout.md): Proposing a plan to some sites first, and approving it with exceptions
- [local-cluster](local-cluster.md): The local cluster

## Audits

- [auditor-views](auditor-views.md): Comparing views that were read at different moments
- [report-questions](report-questions.md): A report answers the question that was asked
- [verdicts](verdicts.md): Proven, incomplete or violated
- [unverifiable-records](unverifiable-records.md): Journal records that cannot be decided
- [undecidable-hidden-successor](undecidable-hidden-successor.md): Whether a successor followed a bundle's last entry
- [evidence-bundle](evidence-bundle.md): A bundle from which nothing can be dropped
- [audit-events](audit-events.md): Events for a SIEM, and acknowledged gaps
- [watch-memory](watch-memory.md): The memory of a watching auditor
- [idle-sites](idle-sites.md): What an idle site costs the vendor
- [lineage](lineage.md): Proving which versions used a release

## Models

- [base-versions](base-versions.md): Statistics for each base version
- [undecidable-proposal-acceptance](undecidable-proposal-acceptance.md): Whether a site has the model log's present addresses
- [merge-weighting](merge-weighting.md): How a merge weighs sites
- [merge-pooling](merge-pooling.md): Merge algorithm 2: the pooled mean of sites that differ
- [merge-preview](merge-preview.md): Mirrors that are behind, dry runs and published weights
- [withdrawals-and-merges](withdrawals-and-merges.md): Keeping a withdrawn release out of every merge
- [repeated-windows](repeated-windows.md): One window under two query names
- [past-nights](past-nights.md): Judging a past night
- [merge-speed](merge-speed.md): The speed of the weekly merge
- [adapter-merges](adapter-merges.md): Merging adapters: wide updates, optimizers and tensor names
- [lora-example](lora-example.md): The worked example trains a LoRA adapter
- [adapter-baseline](adapter-baseline.md): The adapter night's baseline
- [adapter-night](adapter-night.md): The adapter night: method, first runs and gaps
- [llm-night](llm-night.md): The LLM night at full size, and where its time goes
- [distributed-minio](distributed-minio.md): MinIO on several machines: rates, a dead machine and a power loss
- [usage-pages](usage-pages.md): A usage record is proven from one page
- [fleet-pull](fleet-pull.md): A fleet pulls one version at once
- [merge-streaming](merge-streaming.md): A merge whose memory does not grow with its payloads
- [full-size-merge](full-size-merge.md): A merge and its publication at 340 sites of 42 million values, and why every state is kept
- [striped-merge](striped-merge.md): Merge algorithm 6 reads wide updates by column stripe

## Checks

- [simulation](simulation.md): Deterministic simulation
- [simulator-checks](simulator-checks.md): The faults and checks of each simulator
- [restored-checks](restored-checks.md): Checks that were loosened before 0.5.0, and their outcomes
- [promise-tests](promise-tests.md): The mechanism and tests of each promise, and public incidents
- [threat-model-details](threat-model-details.md): Each outbound request, and the reasons behind the security page
- [admin-simulation](admin-simulation.md): Simulating sequences of administrative commands
- [faults](faults.md): An independent checker, and faults on real processes
- [separate-machines](separate-machines.md): Faults on separate machines
- [neighbouring-exports](neighbouring-exports.md): Neighbouring tables from real exporters
- [design-review](design-review.md): Design review
- [old-fallbacks](old-fallbacks.md): A release runs only beside the one before it
- [upgrade-check](upgrade-check.md): Upgrades, checked with the released program
- [stored-records](stored-records.md): Every stored and signed format, with its internal names
- [overload-leads](overload-leads.md): Leads on overload and timing, tried on real processes
- [recovery-leads](recovery-leads.md): Recoveries behind a lost roster
- [release-check-0.6.0](release-check-0.6.0.md): The release check of 0.6.0
- [load-check-0.4.0](load-check-0.4.0.md): The load check of 0.4.0
- [payload-files-check](payload-files-check.md): An independent check of payload files
- [part-hashing-check](part-hashing-check.md): An independent check of part hashing, and of replaced tests
- [bulk-path-check](bulk-path-check.md): An independent check of the bulk path
- [refuted-leads](refuted-leads.md): Leads that showed no new bug
- [open-leads](open-leads.md): Unreproduced leads, untested areas and speed work

## Speed

- [event-loop-results](event-loop-results.md): No result passes through `asyncio.run`
- [where-the-time-goes](where-the-time-goes.md): Where the time of an adapter night goes
- [metadata-path](metadata-path.md): Why entries reached the shard late, and distant sites were last
- [starved-proxies](starved-proxies.md): Why a cluster collapsed on one core
- [cold-operations](cold-operations.md): The cost of a commit, a barrier and an RPC with cold caches
- [command-times](command-times.md): Command times, and what `--timeout` bounds
- [comparisons](comparisons.md): Comparisons with Tessera, etcd and Flower, and interoperability
- [fleet-night](fleet-night.md): Making the fleet night faster
- [memory-limit](memory-limit.md): The releaser's memory limit
- [releaser-kernel](releaser-kernel.md): A native kernel for the releaser
- [starved-shard](starved-shard.md): A shard that is short of CPU time
- [fault-matrix](fault-matrix.md): The fault matrix
- [scale](scale.md): Ten times the sites
- [small-files](small-files.md): Many small files, and text
- [transport](transport.md): Transport: handshakes, HTTP and finding the leader
- [vendor-throughput](vendor-throughput.md): Throughput of a shard and a witness
- [vendor-capacity](vendor-capacity.md): The vendor's CPU time for one site
- [object-store](object-store.md): Reading a day from an object store
- [two-round-trips](two-round-trips.md): A release takes two round trips to the vendor
- [customer-night](customer-night.md): The night that customers have
- [earlier-figures](earlier-figures.md): The figures of 0.1.0 and 0.2.0, with their methods and targets
- [cost-of-fixes](cost-of-fixes.md): What the fixes of 0.4.0 cost a fleet's night
- [wide-payloads](wide-payloads.md): The path of a wide payload
- [accumulator](accumulator.md): The accumulator, its summed part, and threads that share one array of totals
- [vendor-credential-tests](vendor-credential-tests.md): An independent test of the vendor's credential changes
- [vendor-credentials](vendor-credentials.md): The vendor's credentials are revoked in the model log's roster chain
- [shard-exclusion](shard-exclusion.md): Exclusion on a shard, and a replica that returns
- [stop-check](stop-check.md): The running node answers `node check-stop`
- [shard-cost](shard-cost.md): A shard's CPU time and memory for adapters
- [ingest-processes](ingest-processes.md): A shard replica's worker processes
- [replay](replay.md): Replaying a release from its files and its seed
- [candidates](candidates.md): Where a candidate's state lives
- [ingest-nodes](ingest-nodes.md): Workers on further machines, their load balancers, and reads without the state process
- [ingest-files](ingest-files.md): Payload files through a shard's workers
- [payload-store](payload-store.md): A shard's payload files in an object store
- [arrow-data](arrow-data.md): Tables in the Python API
- [undecidable-owner-rotation](undecidable-owner-rotation.md): A roster chain that lacks a witnessed rotation of the owner's key
- [release-states](release-states.md): How a release's arrival, time and copy are derived
- [second-credential](second-credential.md): A roster link needs a second credential
- [slow-leader](slow-leader.md): Replacing a leader whose link or disk delays a large transfer
