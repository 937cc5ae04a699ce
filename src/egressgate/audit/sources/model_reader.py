"""Reads the model log: every entry and manifest, this site's usage records, and model files."""

import asyncio
import io
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial

from msgspec.structs import replace

from egressgate.api import model_log
from egressgate.api.rosters import SiteRequest
from egressgate.api.witness import LogReport
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.checks.usage import ModelCopy, convert_to_leaf, create_model_history, list_versions
from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.sources.log_reader import LogReader
from egressgate.audit.sources.peers import Peers, await_reply
from egressgate.audit.sources.site_calls import call_as_site
from egressgate.audit.sources.witness_reader import read_witnesses
from egressgate.audit.store import AuditStore
from egressgate.errors import (
    ActionNeededError,
    AuthorizationError,
    EgressGateError,
    UnavailableError,
    UpgradeNeededError,
    VerificationError,
)
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain, TrustAnchor, verify_chain
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.roster import Witness
from egressgate.lineage.candidates import require_candidate
from egressgate.lineage.manifest import Manifest, verify_model_digest
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.call_history import Candidate
from egressgate.transport.chunk_transfer import download_chunks, require_chunk_count
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import PooledHttpClient
from egressgate.transport.progress import ProgressCounter
from egressgate.transport.pull_window import PullWindow, count_pull_connections
from egressgate.transport.rpc import Endpoint, Reply
from egressgate.transport.signed import ReplyKeyError
from egressgate.transport.timing import (
    MAX_COSIGNATURE_AGE_SECONDS,
    PULL_PROBE_INTERVAL_SECONDS,
    draw_backoff_seconds,
)
from egressgate.transport.transfer_window import FAST_REQUEST_COUNT

# A download ends after this many request timeouts without a chunk. By default that outlasts a fleet's burst.
_STALL_TIMEOUT_COUNT = 6


class ModelReader(LogReader[ModelCopy, model_log.ModelHead]):
    role = "model-log"

    def __init__(
        self, anchor: TrustAnchor, site: SiteHistory, store: AuditStore, peers: Peers, urls: Sequence[str]
    ) -> None:
        super().__init__(create_model_history(anchor, site), store, peers)
        self._site = site
        self._urls = urls
        self.may_omit_version = False  # Of the last linearizable head. A release's usage is then unknown.
        # The new cosignatures that came with a head: each one's timestamp, and the report that it amounts to.
        self._relayed_reports: dict[Witness, tuple[int, LogReport]] = {}
        self._roster_finding: Finding | None = None
        self.client = GroupClient(peers.outbound_http, urls, history=peers.history)

    async def cross_check(
        self, timeout_seconds: float, time_seconds: int | None = None, *, awaits_version: bool = False
    ) -> None:
        """With `time_seconds`, skip each witness whose cosignature in the head is new, and of that time.

        With `awaits_version`, first wait up to `timeout_seconds` for a version that is not witnessed yet.
        """
        loop = asyncio.get_running_loop()
        deadline, failure_count = loop.time() + timeout_seconds, 0
        await self.refresh_view(timeout_seconds)
        while awaits_version and self.may_omit_version and self.has_quorum and loop.time() < deadline:
            failure_count += 1
            await asyncio.sleep(draw_backoff_seconds(failure_count, self._peers.random))
            await self.refresh_view(timeout_seconds)
        await self.check_witnesses(timeout_seconds, time_seconds)

    async def check_witnesses(self, timeout_seconds: float, time_seconds: int | None = None) -> None:
        """The second half of `cross_check`, after `refresh_view`."""
        relayed_reports, self._relayed_reports = self._relayed_reports, {}
        known_reports = {
            witness: report
            for witness, (timestamp, report) in relayed_reports.items()
            if time_seconds is not None and abs(time_seconds - timestamp) <= MAX_COSIGNATURE_AGE_SECONDS
        }
        get_url = partial(get_model_witness_url, self.history.anchor, self._urls)
        reports = await read_witnesses(self._peers, self.follower, timeout_seconds, known_reports, get_url)
        await self.reconcile_witnesses(reports, timeout_seconds)
        self._roster_finding = await self._find_unlogged_roster(timeout_seconds)

    async def _find_unlogged_roster(self, timeout_seconds: float) -> Finding | None:
        """Call it after the witnesses' reports: a log commits a roster before it sends it to them."""
        chain, log = self.history.chain, self.history.newest_copy
        if not self.has_quorum or chain is None or log is None:
            return None
        if (verified_count := len(log.state.roster_notes)) >= len(chain.notes):
            return None
        request = model_log.ModelHeadRequest(
            origin=self.history.anchor.origin, known_size=log.size, is_linearizable=True
        )
        try:
            head = await await_reply(self.client.call(model_log.READ_ROSTER_COUNT, request, timeout_seconds))
        except UnavailableError:
            return None
        epoch = max(verified_count, head.committed_roster_count)
        if not head.committed_roster_count or epoch >= len(chain.notes):
            return None
        return Finding(
            "roster-unlogged", f"model-log: witnesses hold a roster {epoch} that it has not logged"
        )

    def assess_view(self) -> Assessment:
        assessment = super().assess_view()
        if self.may_omit_version:
            detail = "the model log may have a further version, which awaits its mirror or its witnesses"
            assessment.lags.append(Finding("unfinished", detail))
        if self._roster_finding is not None:
            assessment.warnings.append(self._roster_finding)
        return assessment

    @asynccontextmanager
    async def prefetch_model(
        self, version: int | None, timeout_seconds: float, *, is_candidate: bool = False
    ) -> AsyncIterator[Callable[[Manifest], Awaitable[tuple[Manifest, bytes]]]]:
        """Start the download while the block checks the view.

        Yield a function that takes the manifest of `version`, or the newest, and returns the selected model.
        """

        async def read_selected_model(manifest: Manifest) -> tuple[Manifest, bytes]:
            advice = await await_reply(self._describe_model(manifest.version, timeout_seconds))
            if is_candidate:
                require_candidate(advice.state)
            elif version is None and not advice.is_default:
                if manifest.version == 1:
                    raise VerificationError("model-advice", "version 1 is described as a candidate")
                manifest = list_versions(self.history)[manifest.version - 2].manifest
                advice = await await_reply(self._describe_model(manifest.version, timeout_seconds))
            return manifest, await self.read_model(manifest, advice, timeout_seconds)

        manifests = [usage.manifest for usage in list_versions(self.history)]
        downloads = {
            manifest: asyncio.create_task(read_selected_model(manifest))
            for manifest in manifests
            if manifest.version == (len(manifests) if version is None else version)
        }
        try:
            yield lambda manifest: downloads.get(manifest) or read_selected_model(manifest)
        finally:
            for download in downloads.values():
                download.cancel()
            await asyncio.gather(*downloads.values(), return_exceptions=True)

    async def read_model(
        self, manifest: Manifest, advice: model_log.ModelAdvice, timeout_seconds: float
    ) -> bytes:
        """Return the model that the verified `manifest` names. `timeout_seconds` is that of a request."""
        notes, version, file = _require_chain(self._site.chain).notes, manifest.version, advice.file
        verify_model_digest(manifest, file.sha256)
        replica_index = self._select_replica()
        content = io.BytesIO()  # Its value needs no copy.
        progress = ProgressCounter(f"Reading version {version}", [file])

        async def copy_range(chunks: range) -> None:
            request = model_log.ModelChunksRequest(
                roster_notes=notes,
                version=version,
                accepts_unstable=advice.state != "stable",
                start=chunks.start,
                end=chunks.stop,
            )
            self._get_signed_client().leader_id = replica_index  # The winner of a hedge has replaced it.
            reply = self._call_signed(model_log.READ_MODEL_CHUNKS, request, timeout_seconds)
            # Arriving bytes extend a call's timeout, so one slow connection could hold a long range.
            range_seconds = timeout_seconds if len(chunks) > 1 else None
            try:
                async with asyncio.timeout(range_seconds):
                    data = require_chunk_count(chunks, (await await_reply(reply)).data)
            except TimeoutError:
                raise UnavailableError(
                    f"chunks {chunks.start} to {chunks.stop} did not arrive within {range_seconds} s"
                ) from None
            except UnavailableError as error:
                if isinstance(error.__cause__, AuthorizationError):  # The key was revoked meanwhile.
                    raise ActionNeededError(str(error)) from error
                raise
            file.verify_chunks(chunks.start, data)
            content.seek(file.locate_chunks(chunks).start)
            progress.add_bytes(content.write(data))

        probes = asyncio.create_task(self._probe_replica(self._urls[replica_index], timeout_seconds))
        window = PullWindow(file.chunk_count, round_trip_seconds := self._read_round_trip_seconds())
        if count_pull_connections(round_trip_seconds) > FAST_REQUEST_COUNT:
            # At that distance, every replica without an open connection has lost its hedges.
            self._peers.history.clear_suspicion(Candidate(self._urls[replica_index]))
        try:
            await download_chunks(file, copy_range, _STALL_TIMEOUT_COUNT * timeout_seconds, window=window)
        finally:
            probes.cancel()
        file.verify_digest(compute_digest(model := content.getvalue()))
        return model

    async def _probe_replica(self, url: str, timeout_seconds: float) -> None:
        """Requests avoid a replica that has lost a hedge, until it answers one of these cheap calls."""
        client = GroupClient(self._peers.outbound_http, [url], history=self._peers.history)
        request = model_log.ModelHeadRequest(
            origin=self.history.anchor.origin, known_size=self.history.get_size(0)
        )
        interval_seconds = PULL_PROBE_INTERVAL_SECONDS
        while True:
            await asyncio.sleep(interval_seconds)
            if Candidate(url) in self._peers.history.suspects:
                with suppress(EgressGateError):
                    await client.call(model_log.READ_MODEL_HEAD, request, timeout_seconds)
                    interval_seconds *= 4  # Its disk may hang, which no probe shows.

    def _read_round_trip_seconds(self) -> float:
        http = self._peers.outbound_http
        return http.read_round_trip_seconds(self._urls) if isinstance(http, PooledHttpClient) else 0.0

    def _select_replica(self) -> int:
        """Every replica serves chunks, and one cannot fill the vendor's link when a fleet pulls at once."""
        return (_require_chain(self._site.chain).enrolment.slot or 0) % len(self._urls)

    async def _describe_model(self, version: int, timeout_seconds: float) -> model_log.ModelAdvice:
        """A replica of release 0.6.0 has only the first endpoint, which describes only a stable version."""
        request = model_log.ModelRequest(roster_notes=_require_chain(self._site.chain).notes, version=version)
        replica_index = self._get_signed_client().leader_id = self._select_replica()
        # A distant site's handshakes take as long as the description of a large model.
        connection_count, http = (
            count_pull_connections(self._read_round_trip_seconds()),
            self._peers.outbound_http,
        )
        if connection_count > FAST_REQUEST_COUNT and isinstance(http, PooledHttpClient):
            http.open_connection(self._urls[replica_index], connection_count)
        with suppress(UpgradeNeededError):
            description = await self._call_signed(model_log.DESCRIBE_MODEL, request, timeout_seconds)
            return model_log.ModelAdvice(file=description.file)
        request = replace(request, accepts_unstable=True)
        return await self._call_signed(model_log.DESCRIBE_ANY_MODEL, request, timeout_seconds)

    async def _read_head(self, is_linearizable: bool, timeout_seconds: float) -> model_log.ModelHead:
        request = model_log.ModelHeadRequest(
            origin=self.history.anchor.origin,
            known_size=self.history.get_size(0),
            is_linearizable=is_linearizable,
        )
        head = await await_reply(self.client.call(model_log.READ_MODEL_HEAD, request, timeout_seconds))
        if is_linearizable:
            self.may_omit_version = head.may_omit_version
        return head

    async def _follow_head(
        self, head: model_log.ModelHead, findings: Assessment, timeout_seconds: float
    ) -> None:
        async def read_page(start: int, end: int) -> list[Leaf]:
            site_notes = _require_chain(self._site.chain).notes
            request = model_log.LineageRequest(roster_notes=site_notes, start=start, end=end)
            page = await await_reply(self._call_signed(model_log.READ_LINEAGE, request, timeout_seconds))
            return [convert_to_leaf(item) for item in page.items]

        if head.roster_notes:
            self.history.add_chain(verify_chain(head.roster_notes))
        self._served = (0, await self.follower.follow_checkpoint(0, head.checkpoint, read_page))
        report = LogReport(roster_notes=(), checkpoint=head.checkpoint)
        for witness in self.history.chain.roster.witnesses if self.history.chain else ():
            with suppress(VerificationError):  # That witness is then asked directly.
                key = parse_verifier_key(witness.key)
                if timestamp := self.follower.add_cosignature(0, head.checkpoint, key):
                    self._relayed_reports[witness] = (timestamp, report)
        self.follower.merge_stored_cosignatures()

    async def _call_signed(
        self, endpoint: Endpoint[SiteRequest, Reply], message: SiteRequest, timeout_seconds: float
    ) -> Reply:
        """The log key signs the reply, and may have been rotated since the last head."""
        with suppress(ReplyKeyError):
            return await call_as_site(
                self._site,
                self._get_signed_client(),
                endpoint,
                message,
                timeout_seconds,
                is_download=True,
                raises_key_error=True,
            )
        with suppress(UnavailableError):  # Without a leader, another replica may still use the known key.
            if notes := (await self._read_head(True, timeout_seconds)).roster_notes:
                self.history.add_chain(verify_chain(notes))
        return await call_as_site(
            self._site, self._get_signed_client(), endpoint, message, timeout_seconds, is_download=True
        )

    def _get_signed_client(self) -> GroupClient:
        log_key = _require_chain(self.history.chain).roster.log_key
        return self._peers.get_signed_client(self._urls, self.history.anchor.origin, log_key)


def get_model_witness_url(anchor: TrustAnchor, model_log_urls: Sequence[str], witness: Witness) -> str:
    """Reach a vendor's witness node under the model log's public URL, even if the roster predates it."""
    public_url, _, replica_name = model_log_urls[0].rpartition("/")
    vendor_name, _, node_name = parse_verifier_key(witness.key).name.partition("/")
    has_public_url = replica_name.startswith("model-log-") and not public_url.endswith("/")
    # The load balancer has routes only for the nodes of the vendor's layout.
    is_routed = not witness.is_standard and re.fullmatch("witness-[0-9]+", node_name)
    if has_public_url and is_routed and anchor.origin.startswith(f"{vendor_name}/"):
        return witness.url if witness.url.startswith(f"{public_url}/") else f"{public_url}/{node_name}"
    return witness.url


def _require_chain(chain: RosterChain | None) -> RosterChain:
    if chain is None:
        raise UnavailableError("the roster of the model log or of the site is not known yet")
    return chain
