"""Reads encrypted replay records from the gate, and keeps what replays concluded. It stores no record."""

from collections.abc import Iterable, Mapping, Sequence

import msgspec

from egressgate.api.replay import MAX_RECORD_COUNT, READ_REPLAY_RECORDS, RecordsRequest
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.report import ReleaseRow, ReplayResult, ReplayStatus, convert_to_datetime
from egressgate.audit.sources.peers import Peers
from egressgate.audit.sources.site_reader import SiteReader
from egressgate.audit.store import AuditStore
from egressgate.transport.group_client import GroupClient
from egressgate.transport.site_config import read_time_seconds

Position = tuple[int, int]  # The generation and the index of a release.


class ReplayRecordReader:
    def __init__(self, site: SiteReader, store: AuditStore, peers: Peers, config: AuditorConfig) -> None:
        self.results: dict[Position, ReplayResult] = {}
        self._site = site
        self._store = store
        self._client = GroupClient(peers.gate_http, config.gate_urls)
        self._clock_file = config.clock_file

    async def fetch_records(
        self, generation: int, indexes: Sequence[int], timeout_seconds: float
    ) -> dict[int, bytes]:
        """Return the unverified records that the gate has, by index. A retired gate has none."""
        records: dict[int, bytes] = {}
        for start in range(0, 0 if self._site.is_retired else len(indexes), MAX_RECORD_COUNT):
            page = list(indexes[start : start + MAX_RECORD_COUNT])
            request = RecordsRequest(generation=generation, indexes=page)
            reply = await self._client.call(READ_REPLAY_RECORDS, request, timeout_seconds)
            records.update((index, data) for index, data in zip(page, reply.records, strict=False) if data)
        return records

    def store_results(self, statuses: Mapping[Position, ReplayStatus], *, replaces_earlier: bool) -> None:
        now = convert_to_datetime(int(read_time_seconds(self._clock_file)))
        results = {position: ReplayResult(status, now) for position, status in statuses.items()}
        records = [(*position, msgspec.msgpack.encode(result)) for position, result in results.items()]
        self._store.add_records("replay", records, replaces_earlier=replaces_earlier)
        self.results = {**self.results, **results} if replaces_earlier else {**results, **self.results}

    def load_stored(self) -> None:
        self.results = {
            (generation, index): self._store.decode_record(data, ReplayResult)
            for generation, index, data in self._store.list_records("replay")
        }

    def add_results(self, releases: Iterable[ReleaseRow]) -> None:
        for row in releases if self.results else ():
            if (result := self.results.get((row.generation, row.index))) is not None:
                row.replay_status, row.replayed_at = result.status, result.replayed_at
