"""The auditor: it trusts the two anchors in `trust.toml` and its own stored copy, and nothing else.

    async with open_auditor("auditor.toml") as auditor:
        report = await auditor.run_audit()

A view is compared with the log only after the log has been read again, so views that are read at different
moments cannot produce a false violation.
"""

import asyncio
import os
import random
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, closing
from pathlib import Path

import msgspec

from egressgate.audit.bundles.records import FILES_BUNDLE_FORMAT, VerdictRecord
from egressgate.audit.bundles.writer import BundleWriter
from egressgate.audit.checks.arrivals import ArrivalRules
from egressgate.audit.checks.erasures import find_unlogged_windows
from egressgate.audit.checks.log_copy import Eviction, create_site_history
from egressgate.audit.checks.observations import Observations
from egressgate.audit.checks.periods import assess_forfeits, assess_recoveries
from egressgate.audit.checks.receipts import ReceiptIndex
from egressgate.audit.checks.usage import assess_usage, find_merged_position, list_versions
from egressgate.audit.config import AuditorConfig
from egressgate.audit.findings import Assessment, AuditState, Coverage, Finding, PendingProposal
from egressgate.audit.reports.builder import build_report, build_summary
from egressgate.audit.reports.release_detail import ReleaseDetail, describe_release
from egressgate.audit.reports.release_states import VerifiedRecords, count_undelivered_releases
from egressgate.audit.reports.replay_rows import list_replay_warnings
from egressgate.audit.reports.report import AuditReport, Delivery
from egressgate.audit.reports.warnings import assess_conditions
from egressgate.audit.sources.erasure_reader import ErasureReader
from egressgate.audit.sources.journal_reader import JournalReader
from egressgate.audit.sources.model_reader import ModelReader
from egressgate.audit.sources.payload_reader import PayloadReader
from egressgate.audit.sources.peers import Peers
from egressgate.audit.sources.proposal_reader import ProposalReader
from egressgate.audit.sources.replay_records import ReplayRecordReader
from egressgate.audit.sources.retired_gates import GateFindings
from egressgate.audit.sources.site_reader import SiteReader
from egressgate.audit.sources.witness_reader import WitnessReports, read_witnesses
from egressgate.audit.store import BUSY_TIMEOUT_SECONDS, AuditStore
from egressgate.authorization.replica_serials import refuse_replaced_replicas
from egressgate.errors import NotFoundError, UnavailableError, UpgradeNeededError, VerificationError
from egressgate.ledger.chain import Trust
from egressgate.ledger.statement import Statement
from egressgate.ledger.vendor_trust import find_accepted_authority
from egressgate.lineage.candidates import check_selection
from egressgate.lineage.manifest import Manifest
from egressgate.lineage.model_metadata import find_layout, resolve_layout
from egressgate.privacy.plan import Plan, decode_plan
from egressgate.storage.files import open_output_file
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.http_client import create_internal_client, create_outbound_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MIN_OVERDUE_SECONDS
from egressgate.transport.tls import ReloadableContext

QUORUM_TIMEOUT_SECONDS = 2 * CALL_TIMEOUT_SECONDS  # The server may have to make a call of its own.
_JITTER_RATIO = 0.04
# The first and the second incomplete cross-check in a row are repeated after these shares of the interval.
_RETRY_RATIOS = {1: 0.25, 2: 0.5}
# Five years of 40 releases a night, about 50 MiB. Older entries and receipts are read again on demand.
DEFAULT_CACHED_ENTRY_COUNT = 80 * 1024
_ENTRIES_PER_CACHED_RECEIPT = 16


class AuditStatus(msgspec.Struct, frozen=True, kw_only=True):
    """The verdict of a poll. `Auditor.build_report` gives the records behind it."""

    state: AuditState
    violations: list[Finding]
    warnings: list[Finding]
    generation: int
    tree_size: int
    delivered_size: int
    undelivered_release_count: int
    model_version: int
    unread_entry_count: int
    proposals: list[PendingProposal] | None = None
    undelivered_release_counts: dict[Delivery, int] = {}  # By what the journals show of them.
    examined_sizes: dict[int, int] = {}  # By generation: the receipts whose `delivery` events are due.


class Auditor:
    """`gate_http` reaches the gate with the auditor's certificate; `outbound_http` reaches the outside.

    `timeout_seconds` is always the longest wait for one request.
    """

    def __init__(
        self,
        config: AuditorConfig,
        gate_http: HttpClient,
        outbound_http: HttpClient,
        random_source: random.Random | None = None,
        max_cached_entry_count: int = DEFAULT_CACHED_ENTRY_COUNT,
        lock_timeout_seconds: float = BUSY_TIMEOUT_SECONDS,
        trust_authority: Callable[[bytes], None] = lambda _: None,
    ) -> None:
        self._trust_authority = trust_authority  # It adds a DER certificate to those of `outbound_http`.
        trust = load_config(config.trust_file, Trust)
        key = load_signing_key(config.key_file)
        self._interval_seconds = config.cross_check_interval_seconds
        self._store = AuditStore(config.state_directory, trust, lock_timeout_seconds)
        site = create_site_history(trust.site, Eviction(self._store, max_cached_entry_count))
        receipts = ReceiptIndex(site, self._store, max_cached_entry_count // _ENTRIES_PER_CACHED_RECEIPT)
        gate_http = refuse_replaced_replicas(gate_http, lambda: site.chain)
        random_source = random_source or random.SystemRandom()
        self._peers = Peers(gate_http, outbound_http, key, random_source)
        self._site = SiteReader(site, receipts, self._store, self._peers, config.gate_urls)
        self._model = ModelReader(trust.model_log, site, self._store, self._peers, config.model_log_urls)
        self._journals = JournalReader(self._site, self._store, self._peers, config.gate_urls)
        self._gate_findings = GateFindings(self._store)
        self._payloads = PayloadReader(self._site, self._peers, config.gate_urls)
        self.replays = ReplayRecordReader(self._site, self._store, self._peers, config)
        self._proposals = ProposalReader(
            site, self._peers, self._model.client, lambda: self._model.history.chain
        )
        self._erasures = ErasureReader(site, receipts, self._store, self._peers, config.gate_urls)
        self._records = VerifiedRecords(site, receipts, self._model.history, self._erasures.statements)
        self._verified_versions: set[int] = set()
        self._compared_position = (0, 0)  # The merged position for which the site log was last read again.
        self._lock = asyncio.Lock()  # Held by a cross-check, and by `pull_model`.
        self._cross_check_task: asyncio.Task[None] | None = None
        detail = "the audit has not finished comparing the gate, the witnesses, the shard and the model log"
        self._cross_check_findings = Assessment(lags=[Finding("unfinished", detail)])
        self._cross_check_time: float | None = None  # The loop time at which the next one is due.
        self._incomplete_count = 0  # Consecutive cross-checks that lacked a view.
        self._status: AuditStatus | None = None
        try:
            self._load_stored()
        except BaseException:
            self.close()
            raise

    @property
    def records(self) -> VerifiedRecords:
        """What has been verified so far. It grows in place."""
        return self._records

    def close(self) -> None:
        if self._cross_check_task is not None:
            self._cross_check_task.cancel()
        self._store.close()

    async def run_audit(self, timeout_seconds: float = QUORUM_TIMEOUT_SECONDS) -> AuditReport:
        """Read and compare every view. A proven report covers all that preceded the call."""
        async with self._lock:
            await self._cross_check(timeout_seconds)
            return self.build_report()

    async def cross_check(self, timeout_seconds: float = QUORUM_TIMEOUT_SECONDS) -> None:
        """Like `run_audit`, but without a report, whose size grows with the log."""
        async with self._lock:
            await self._cross_check(timeout_seconds)

    async def poll(self, timeout_seconds: float = QUORUM_TIMEOUT_SECONDS) -> AuditStatus:
        """Verify what is new at the gate. If nothing is, this is one small request and no disk access.

        About once in `cross_check_interval_seconds`, a poll starts comparing all the other views too. No poll
        waits for their peers. The state is `lagging` until that, or `run_audit`, has finished once.
        """
        now = asyncio.get_running_loop().time()
        if self._cross_check_time is None:
            # Auditors that start together spread their first cross-checks over one interval.
            self._cross_check_time = now + self._interval_seconds * self._peers.random.random()
        if await self._site.poll_head(timeout_seconds):
            self._status = None
        is_due, receipts = now >= self._cross_check_time, self._records.receipts
        has_new_receipt = (
            bool(receipts.examined_sizes) and receipts.examined_sizes != receipts.get_delivered_sizes()
        )
        if (is_due or has_new_receipt) and self._cross_check_task is None:
            run_check = self._run_periodic_check if is_due else self._examine_deliveries
            self._cross_check_task = asyncio.create_task(run_check(timeout_seconds))
            await asyncio.wait(  # A slower cross-check continues beside later polls.
                (self._cross_check_task,),
                timeout=now + MIN_OVERDUE_SECONDS - asyncio.get_running_loop().time(),
            )
        if (task := self._cross_check_task) is not None:
            self._status = None
            if task.done():
                self._cross_check_task = None
                task.result()
        self._status = self._status or self._build_status()
        return self._status

    def tolerate_refusals(self) -> None:
        """From now on, report a gate that refuses the auditor as unavailable, and do not raise."""
        self._site.raises_refusals = False

    def build_report(self) -> AuditReport:
        """Return what has been verified so far, without any request."""
        self._store_file_arrivals()
        report = build_report(
            self._records,
            self._collect_findings(),
            self._get_coverage(),
            self._journals.traffic,
            self._payloads.checked_positions,
        )
        self.replays.add_results(report.releases)
        return msgspec.structs.replace(report, proposals=self._proposals.list_pending())

    def _store_file_arrivals(self) -> None:
        """Keep the deliveries of files that a report shows, even if no cross-check has reached the journals.

        After a later erasure, the receipt alone would no longer confirm them. A journal can refute only the
        delivery of an inline payload, so that is not stored here.
        """
        site, receipts = self._records.site, self._records.receipts
        ranges = [
            (generation, each.leaf_index, each.leaf_index + 1)
            for generation, end in receipts.get_delivered_sizes().items()
            if (start := receipts.observations.decided_sizes.get(generation, 0)) < end
            for each in ArrivalRules(site, receipts, generation).iterate_arrivals(start, end)
            if each.entry.file and each.is_confirmed
        ]
        receipts.store_observations(self._store, Observations(delivered_ranges=ranges))

    def build_summary(self) -> AuditReport:
        """Like `build_report`, but with no `releases` and no `versions`."""
        summary = build_summary(
            self._records, self._collect_findings(), self._get_coverage(), self._journals.traffic
        )
        return msgspec.structs.replace(summary, proposals=self._proposals.list_pending())

    def describe_release(self, index: int, generation: int | None = None) -> ReleaseDetail:
        """Return one verified release, without a payload file. `generation` defaults to the newest."""
        report = self.build_report()
        generation = report.generation if generation is None else generation
        return describe_release(self._records, self._store, report, index, generation)

    async def fetch_release(
        self, index: int, generation: int | None = None, timeout_seconds: float = QUORUM_TIMEOUT_SECONDS
    ) -> ReleaseDetail:
        """Like `describe_release`, but download a payload that is a file, unless no copy remains."""
        detail = self.describe_release(index, generation)
        payload = await self._payloads.fetch_file(detail.release.generation, index, timeout_seconds)
        return detail if payload is None else detail.add_payload(payload)

    async def check_payloads(self, timeout_seconds: float = QUORUM_TIMEOUT_SECONDS) -> AuditReport:
        """Download and verify the file of every release that has been verified so far."""
        await self._payloads.check_files(timeout_seconds)
        self._status = None
        return self.build_report()

    def read_payloads(self) -> Iterator[bytes]:
        """Yield the stored payloads of the site log. Their digests identify them in a report."""
        for generation, log in self._records.site.copies.items():
            yield from (leaf.payload for leaf in self._store.read_leaves("site", generation, 0, log.size))

    def export_bundle(self, path: Path) -> None:
        """Write what has been verified so far as an evidence bundle, with its verdict and no payload file."""
        with open_output_file(path, keeps_permissions=True) as file:
            self._seal_bundle(
                BundleWriter(file, self._records, self._store.read_leaves, self._peers.signing_key)
            )

    async def export_bundle_with_payloads(
        self, path: Path, timeout_seconds: float = QUORUM_TIMEOUT_SECONDS
    ) -> AuditReport:
        """Like `check_payloads`, but also write a bundle that includes each verified file."""
        async with self._lock:
            with open_output_file(path, keeps_permissions=True) as file:
                writer = BundleWriter(
                    file, self._records, self._store.read_leaves, self._peers.signing_key, FILES_BUNDLE_FORMAT
                )
                await self._payloads.check_files(timeout_seconds, writer.write_file)
                self._status = None
                self._seal_bundle(writer)
            return self.build_report()

    def _seal_bundle(self, writer: BundleWriter) -> None:
        verdict = VerdictRecord.from_assessment(self._collect_findings(), self._get_coverage())
        writer.write_seal(self._store.read_evidence().values(), verdict)

    async def pull_model(
        self,
        version: int | None = None,
        timeout_seconds: float = QUORUM_TIMEOUT_SECONDS,
        *,
        is_candidate: bool = False,
        query_name: str | None = None,
        plan: Plan | None = None,
    ) -> tuple[Manifest, bytes]:
        """Return a model only if the witnessed model log commits to its bytes.

        It is `version`, the undecided candidate, or by default the one that the vendor advises for this site.
        With `query_name`, return that query's float32 tensors under the names of `plan`, or the site's.
        """
        check_selection(version, is_candidate=is_candidate)
        async with self._lock:
            self._load_stored()
            # 1. The site's roster names its slot and authorizes the requests.
            await self._site.poll_head(timeout_seconds)
            if not self._records.site.copies:
                _raise_first_finding(self._site.assess_view(), is_lag_fatal=True)
            self._trust_accepted_authority()
            site_plan = None
            if query_name is not None and plan is None:
                site_plan = await self._fetch_release_plan(timeout_seconds)
                plan = site_plan if site_plan and query_name in site_plan.queries_by_name else None
            # 2. The model log is witnessed, extends every earlier view, and agrees with its witnesses.
            await self._model.refresh_view(timeout_seconds)
            async with self._model.prefetch_model(
                version, timeout_seconds, is_candidate=is_candidate
            ) as read_model:
                await self._model.check_witnesses(timeout_seconds)
                # 3. The file is the one that the version's manifest names.
                manifest, model = await read_model(self._select_manifest(version))
            if query_name is None:
                return manifest, model
            from egressgate.lineage.model_file import extract_query  # It imports NumPy.

            if plan is None:
                layout = resolve_layout(model, query_name, filter(None, [site_plan]))
            else:
                layout = find_layout(model, query_name, plan)
            return manifest, extract_query(model, query_name, layout)

    def _select_manifest(self, version: int | None) -> Manifest:
        """Raise unless the checked view of the model log lets this site pull `version`, or the newest."""
        self._status = None
        assessment = self._model.assess_view()
        assessment.violations += self._store.list_forks("model")
        _raise_first_finding(assessment, is_lag_fatal=version is None and not self._model.is_confirmed)
        versions = list_versions(self._model.history)
        version = len(versions) if version is None else version
        if not 1 <= version <= len(versions):
            _raise_first_finding(assessment, is_lag_fatal=not self._model.is_confirmed)
            newest = f"the newest is {len(versions)}" if versions else "the vendor has not merged one yet"
            raise NotFoundError(f"the model log has no such version; {newest}")
        if (removal := self._records.find_removal()) and (chain := self._records.site.chain):
            removal.check_pull(chain.enrolment.site, version)
        return versions[version - 1].manifest

    async def _fetch_release_plan(self, timeout_seconds: float) -> Plan | None:
        """Return the plan of the site's next release. A stored copy of the log may lack an approval."""
        advice = "so the site's present plan is unknown; retry, or name it with --plan"
        if (log := self._records.site.newest_copy) is None or not log.state.is_closed:
            await self._site.refresh_view(timeout_seconds)
            assessment, log = self._site.assess_view(), self._records.site.newest_copy
            if log is None or not self._site.is_current:
                _raise_first_finding(assessment, is_lag_fatal=False)
                raise UnavailableError(f"no quorum of the gate has shown its log, {advice}")
        plan = log.state.plan
        if log.state.next_plan is not None:  # An idle log opens a period only with its next release.
            reports = await read_witnesses(self._peers, self._site.follower, timeout_seconds)
            if reports is None or (time_seconds := reports.find_median_time()) is None:
                raise UnavailableError(f"no witness has told the time, {advice}")
            plan = log.state.advance_time(time_seconds).plan
        return decode_plan(plan) if plan else None

    def acknowledge_gaps(
        self, reason: str, sign_statements: Callable[[Sequence[Statement], str], list[str]]
    ) -> None:
        """Store the owner's acceptance of the journal gaps that the last cross-check found.

        `sign_statements` gets the statement and the owner's verifier key.
        """
        if (chain := self._records.site.chain) is None:
            raise UnavailableError("no part of the site log has been verified, so no gap is known")
        statement = self._journals.gaps.build_acknowledgement(chain, reason)
        self._store.save_acknowledgement(sign_statements([statement], chain.roster.owner_key)[0])

    def list_manifests(self) -> dict[int, Manifest]:
        """Return the manifest of each version that has been verified so far."""
        return {item.manifest.version: item.manifest for item in list_versions(self._model.history)}

    def _trust_accepted_authority(self) -> None:
        """The vendor cannot see this machine's files, and ends its overlap once the owner has accepted."""
        if (chain := self._records.site.chain) and (certificate := find_accepted_authority(chain)):
            self._trust_authority(certificate)

    def _load_stored(self) -> None:
        """Adopt what any audit has stored, so that a long-lived auditor shows no less than a new one."""
        self._store.verify_integrity()
        self._site.load_stored()
        self._erasures.load_stored()
        self.replays.load_stored()
        self._site.may_be_retired = self._gate_findings.has_findings(self._records.site.position[0])
        self._status = None
        if self._records.site.copies:
            self._model.follower.load_stored()

    async def _run_periodic_check(self, timeout_seconds: float) -> None:
        async with self._lock:
            await self._cross_check(timeout_seconds, is_periodic=True)

    async def _examine_deliveries(self, timeout_seconds: float) -> None:
        """The send journals show whether and when the payloads of a new receipt left."""
        async with self._lock:
            sizes = self._records.receipts.get_delivered_sizes()
            await self._journals.read_sends(timeout_seconds)
            self._records.receipts.examined_sizes = sizes

    async def _cross_check(self, timeout_seconds: float, *, is_periodic: bool = False) -> None:
        start_time = asyncio.get_running_loop().time()
        site, model = self._records.site, self._records.model
        self._load_stored()
        # 1. The gate's view comes first, because its roster names everyone else.
        await self._site.refresh_view(timeout_seconds)
        if site.chain is None:
            # Nothing was compared, so each poll repeats the cross-check until the gate has a checkpoint.
            self._cross_check_findings, self._status = Assessment(), None
            self._cross_check_time = start_time
            return
        # 2. The views from outside.
        self._trust_accepted_authority()
        reports, findings = await self._read_outside_views(timeout_seconds, is_periodic)
        if violations := self._site.assess_view().violations:
            # The mirror may have extended the copy far enough to turn the gate's view into evidence.
            findings.violations += violations
            await self._site.refresh_view(timeout_seconds)
        elif any(find_unlogged_windows(site, each.body) for each in self._erasures.statements.values()):
            await self._site.refresh_view(timeout_seconds)  # The command may have been logged since step 1.
        # 3. The gate must now serve everything that they showed.
        await self._site.reconcile_witnesses(reports, timeout_seconds)
        merged_position = find_merged_position(model)
        await self._site.wait_for_position(merged_position, timeout_seconds)
        is_gate_confirmed = self._site.is_confirmed and self._site.is_reachable
        findings.merge(assess_usage(site, model, is_gate_confirmed, self._verified_versions))
        await self._site.read_stop(timeout_seconds)
        # 4. The journals come last, so that they cover every receipt.
        delivered_sizes = self._records.receipts.get_delivered_sizes()
        findings.merge(await self._assess_journals(timeout_seconds))
        self._records.receipts.examined_sizes = delivered_sizes
        findings.merge(self._model.assess_view())
        self._cross_check_findings, self._status = findings, None
        self._compared_position = merged_position
        self._incomplete_count = self._incomplete_count + 1 if self._collect_findings().lags else 0
        self._cross_check_time = start_time + self._draw_delay_seconds(is_periodic)

    async def _assess_journals(self, timeout_seconds: float) -> Assessment:
        site, log = self._records.site, self._records.site.newest_copy
        is_closed = log is not None and log.state.is_closed
        if (
            is_closed
            and site.chain is not None
            and not self._site.is_reachable
            and (findings := self._gate_findings.restore_findings(site.chain, self._journals)) is not None
        ):
            self._site.is_retired = True
            return findings
        self._site.is_retired = False
        findings = await self._erasures.restore_payloads(timeout_seconds)
        if has_journals := findings.state == "ok":
            findings.merge(await self._journals.reconcile_journals(timeout_seconds))
        if is_closed:
            view = self._site.assess_view()
            lasting = Assessment(violations=view.violations, lags=view.lags)
            lasting.merge(findings)
            is_complete = has_journals and self._site.is_confirmed
            self._gate_findings.store_findings(site.position, lasting, is_complete=is_complete)
        return findings

    def _draw_delay_seconds(self, is_periodic: bool) -> float:
        # Auditors that start together spread their first periodic cross-checks over one interval.
        ratio = self._peers.random.uniform(1 - _JITTER_RATIO if is_periodic else 0, 1 + _JITTER_RATIO)
        return self._interval_seconds * ratio * _RETRY_RATIOS.get(self._incomplete_count, 1)

    async def _read_outside_views(
        self, timeout_seconds: float, is_periodic: bool
    ) -> tuple[WitnessReports | None, Assessment]:
        # The witnesses precede each signed request: they may know a later roster, which it would need.
        reports = await read_witnesses(self._peers, self._site.follower, timeout_seconds)
        # The whole fleet shares the model log's witnesses, so a periodic check accepts recent
        # cosignatures. An explicit audit must cover everything before its start, and asks them itself.
        time_seconds = reports.find_median_time() if reports and is_periodic else None
        model_check = asyncio.create_task(
            self._model.cross_check(timeout_seconds, time_seconds, awaits_version=True)
        )
        try:
            findings = await self._site.read_mirror(timeout_seconds)
            if findings.state == "ok":
                findings.merge(await self._erasures.read_statements(timeout_seconds))
            await model_check
        finally:
            model_check.cancel()
        if findings.state == "ok" and self._records.find_removal():
            findings.merge(await self._erasures.read_statements(timeout_seconds, is_removed=True))
        if findings.state == "ok" and self._model.has_quorum:
            await self._proposals.refresh_proposals(timeout_seconds, is_periodic)
        return reports, findings

    def _collect_findings(self) -> Assessment:
        assessment = Assessment(violations=self._store.list_forks())
        assessment.merge(self._site.assess_view())
        assessment.merge(self._cross_check_findings)
        assessment.merge(self._payloads.assessment)
        assessment.warnings += list_replay_warnings(self.replays.results)
        # A cross-check that is interrupted adds no findings.
        assessment.merge(Assessment(violations=self._journals.list_stored_violations()))
        assessment.merge(Assessment(violations=self._model.assess_view().violations))
        assessment.merge(assess_recoveries(self._records.site))
        assessment.merge(assess_recoveries(self._records.model))
        assessment.merge(assess_forfeits(self._records.site, self._records.receipts))
        assessment.merge(assess_conditions(self._records))
        if assessment.state == "ok" and not self._records.site.copies:
            assessment.lags.append(Finding("unavailable", "gate: the site log has no witnessed entry yet"))
        if assessment.state == "ok":  # A running cross-check may have read versions that it has not checked.
            site, model = self._records.site, self._records.model
            assessment.merge(assess_usage(site, model, False, self._verified_versions))
        assessment.require_coverage(self._get_coverage())
        return assessment

    def _get_coverage(self) -> Coverage:
        # A running cross-check may have read a version that merged entries which the copy still lacks.
        known_position = max(self._records.site.position, self._compared_position)
        is_compared = find_merged_position(self._records.model) <= known_position
        return Coverage(
            is_site_log_current=self._site.is_confirmed and is_compared,
            is_model_log_current=self._model.is_confirmed and not self._model.may_omit_version,
            unread_entry_count=self._site.unread_entry_count + self._model.unread_entry_count,
        )

    def _build_status(self) -> AuditStatus:
        assessment = self._collect_findings()
        generation, size = self._records.site.position
        undelivered_counts = count_undelivered_releases(self._records)
        return AuditStatus(
            state=assessment.state,
            violations=assessment.violations,
            warnings=assessment.list_warnings(),
            generation=generation,
            tree_size=size,
            delivered_size=self._records.receipts.get_delivered_size(generation),
            undelivered_release_count=undelivered_counts.total(),
            undelivered_release_counts=dict(undelivered_counts),
            examined_sizes=self._records.receipts.examined_sizes,
            model_version=len(list_versions(self._records.model)),
            unread_entry_count=self._get_coverage().unread_entry_count,
            proposals=self._proposals.list_pending(),
        )


@asynccontextmanager
async def open_auditor(
    config: AuditorConfig | str | os.PathLike[str],
    tls_contexts: list[ReloadableContext] | None = None,
    max_cached_entry_count: int = DEFAULT_CACHED_ENTRY_COUNT,
    lock_timeout_seconds: float = BUSY_TIMEOUT_SECONDS,
) -> AsyncIterator[Auditor]:
    """Yield an auditor with its own HTTPS connections, which stay open between polls.

    `config` is a configuration, or the path of its file. The connections' contexts are appended to
    `tls_contexts`, so that the caller can reload the certificates. `lock_timeout_seconds` is the longest wait
    for another audit that is writing to the state directory.
    """
    if not isinstance(config, AuditorConfig):
        config = load_config(Path(config), AuditorConfig)
    async with (
        create_internal_client(config.tls, ["gate"]) as gate_http,
        create_outbound_client(config.outbound) as outbound_http,
    ):
        if tls_contexts is not None:
            tls_contexts += [gate_http.context, outbound_http.context]
        with closing(
            Auditor(
                config,
                gate_http,
                outbound_http,
                None,
                max_cached_entry_count,
                lock_timeout_seconds,
                outbound_http.context.set_added_authority,
            )
        ) as auditor:
            yield auditor


def _raise_first_finding(assessment: Assessment, is_lag_fatal: bool) -> None:
    for finding in assessment.violations:
        raise VerificationError(finding.check, finding.detail)
    for finding in assessment.upgrades:
        raise UpgradeNeededError(finding.detail)
    if is_lag_fatal:
        raise UnavailableError(
            "; ".join(finding.detail for finding in assessment.lags) or "no view is current"
        )
