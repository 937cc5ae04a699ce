"""One seed of the whole system with payload files, which faults also delete from some or all disks."""

import asyncio
import contextlib
import functools
import hashlib
import math
from unittest.mock import patch

import msgspec

from egressgate.aggregator.inspection import recompute_version
from egressgate.errors import ConflictError, CorruptStateError, NotFoundError, RefusedError, UnavailableError
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.log_state import Leaf
from egressgate.lineage.version_payload import VersionPayload
from egressgate.node import payload_store
from egressgate.raft.driver import RaftDriver
from egressgate.raft.storage import ENTRY_FILE_NAME
from egressgate.signedlog import file_repair, orphan_files
from tests.simulation.outcome import RunSummary, ViolationError
from tests.simulation.runtime.disk import StoredFile
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import wait_until
from tests.simulation.small_chunks import use_small_chunks
from tests.simulation.system.checks import require
from tests.simulation.system.clients import HEALED_TIMEOUT_SECONDS, TIMEOUTS_SECONDS, SiteClients
from tests.simulation.system.deployment import LogGroup
from tests.simulation.system.file_recorder import (
    FileRecorder,
    find_durable_file,
    list_file_names,
    list_lost_files,
    list_paths,
)
from tests.simulation.system.restore_schedule import RestoreSchedule
from tests.simulation.system.schedule import NewFormatSchedule, SystemSchedule, run_system_seed

MISSING_FILE_TEXT = "follow a payload file that its mirror lacks"


class FileSchedule(NewFormatSchedule):
    def __init__(self, seed: int, cleanup: contextlib.ExitStack) -> None:
        super().__init__(seed, cleanup)
        self._files = FileRecorder(self.deployment, self._recorder)
        # The keys and members of these two are file names.
        self._destroyed_names: set[str] = set()  # Deleted from every replica of their gate.
        self._spared_copies: dict[str, list[tuple[Host, StoredFile]]] = {}  # On shards, at that time.
        self._final_entries: dict[str, list[dict]] = {}  # By origin.
        self._damaged_copies: list[StoredFile] = []  # Each was durable. A restore replaces these objects.
        for host in self._files.gates.values():
            host.drive.flip_bit = functools.partial(self._flip_bit, host, host.drive.flip_bit)
            host.drive.observe_append = functools.partial(
                self._observe_append, host, host.drive.observe_append
            )

    def _flip_bit(self, host: Host, flip_bit, path: str, bit_offset: int) -> None:
        name = path.rpartition("/")[2]
        if name in self._files.payloads and self._files.holds_payload(host, name):
            self._damaged_copies.append(host.drive.files[path])
        flip_bit(path, bit_offset)

    def _observe_append(self, host: Host, observe_next, path: str, data: bytes) -> None:
        observe_next(path, data)
        for name in list_file_names(data) if path == ENTRY_FILE_NAME else ():
            has_source = any(self._files.holds_payload(each, name) for each in self._files.gates.values())
            copies = [host.drive.files[each] for each in list_paths(host, name)]
            was_stored = find_durable_file(host, name) or any(
                copy is damaged for copy in copies for damaged in self._damaged_copies
            )
            # A replica that has lost nothing may copy a delivered file later.
            is_deferred = host.program.log._replica.node.is_verified and self._is_delivered(name)
            if has_source and name not in self._destroyed_names and not was_stored and not is_deferred:
                self._files.report_violation(
                    "entry-without-file", f"{host.name} appended the entry of {name}"
                )

    def _is_delivered(self, name: str) -> bool:
        """Return whether a shard majority has synced the file, and a gate replica has applied its receipt."""
        stores = [host.program.log.store for host in self._files.gates.values()]
        return self._files.find_stored_time(name) < math.inf and any(
            leaf.files[0].name == name and leaf.leaf_index < store.heads[leaf.generation].delivered_size
            for store in stores
            for leaf in store.files.leaves
        )

    def _weigh_operations(self, site: SiteClients):
        async def abort_release() -> None:
            """Cancel the releaser at about the time of its upload."""
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(site.release_random_window(), self._random.uniform(0, 0.005))

        async def withdraw_updates() -> None:
            with contextlib.suppress(UnavailableError, ConflictError, RefusedError):
                await site.submit_action(Withdraw(queries=("update",)), TIMEOUTS_SECONDS[-1])

        return super()._weigh_operations(site) | {abort_release: 2, withdraw_updates: 0.5}

    async def _run_step(self) -> list[asyncio.Task[None]]:
        self._files.check_stored_totals()
        if self._files.payloads and self._random.random() < 0.1:
            self._destroy_file(self._random.choice(list(self._files.payloads)))
        return await super()._run_step()

    def _destroy_file(self, name: str) -> None:
        """Exceed the fault bound for one file, at its gate and sometimes also at its shard."""
        shards = self.deployment.shard_hosts
        hosts = [*self._files.gates.values(), *(shards if self._random.random() < 0.5 else ())]
        self.world.trace_event(f"deleting {name} from {len(hosts)} hosts")
        for host in hosts:
            if paths := list_paths(host, name):
                host.cut_power()
                for path in {*paths, *list_paths(host, name)}:
                    host.drive.link_file(path, None)
                host.drive.is_full = False  # A node does not start on a full disk.
                host.start_process()
        self._destroyed_names.add(name)
        self._spared_copies[name] = [
            (host, stored) for host in shards if (stored := find_durable_file(host, name))
        ]

    async def _fetch_leaves(self, site: SiteClients) -> list[Leaf]:
        hosts = site.site.hosts
        await wait_for_repair(self._files, site.site)
        leaves = await super()._fetch_leaves(site)
        entries = self._final_entries[site.site.origin] = [msgspec.json.decode(leaf.entry) for leaf in leaves]
        self._check_receipts(site.site.origin, leaves)
        for entry in entries:
            if entry["type"] == "payload-lost":
                self._check_loss(site, entry["index"], *list_file_names(leaves[entry["index"]].entry))
        await wait_until(lambda: all(host.program.log.store.state.size >= len(leaves) for host in hosts))
        spends = {host.program.log.store.state.lifetime_rho for host in hosts}
        require(spends == {sum(entry.get("rho", 0) for entry in entries)}, "spend-refunded", f"{spends}")
        self._files.sent_names -= {name for leaf in leaves for name in list_file_names(leaf.entry)}
        self.deployment.file_payloads = {
            hashlib.sha256(data).hexdigest(): data for data in self._files.payloads.values()
        }
        return leaves

    def _check_loss(self, site: SiteClients, index: int, name: str) -> None:
        has_copy = any(
            find_durable_file(host, name) is stored and self._files.holds_payload(host, name)
            for host, stored in self._spared_copies.get(name, ())
        )
        is_justified = not has_copy and name in self._destroyed_names
        require(is_justified, "needless-loss", f"entry {index} of {site.site.name}")

    def _list_losses(self, origin: str) -> dict[int, int]:
        """Return the index of each `payload-lost` entry, by the index that it names."""
        entries = enumerate(self._final_entries[origin])
        return {entry["index"]: index for index, entry in entries if entry["type"] == "payload-lost"}

    def _check_receipts(self, origin: str, leaves: list[Leaf]) -> None:
        """Before a receipt was signed, a shard majority had synced each file below its size, or its loss."""
        losses, hosts = self._list_losses(origin), self.deployment.shard_hosts
        for index, leaf in enumerate(leaves):
            for name in list_file_names(leaf.entry):
                times = [self._files.find_stored_time(name)]
                if index in losses:
                    times.append(self._recorder.find_majority_sync_time(hosts, leaves[losses[index]].entry))
                for claim, signed_seconds in self._recorder.receipts.items():
                    if claim.origin == origin and claim.size > index:
                        require(min(times) <= signed_seconds, "receipt-without-file", f"{index} in {claim}")

    async def _check_versions(self, versions: list[VersionPayload]) -> None:
        """Each version can be recomputed, unless it needs a payload whose loss was logged after its range."""
        self._check_withdrawals(versions)
        self._check_deferrals(versions)
        for number, version in enumerate(versions, 1):
            try:
                await recompute_version(self._operator.open_session(HEALED_TIMEOUT_SECONDS), number)
            except NotFoundError as error:
                is_justified = any(
                    item.start <= index < item.end <= loss_index and f"entry {index} of" in str(error)
                    for usage in version.sites
                    for item in usage.ranges
                    for index, loss_index in self._list_losses(usage.origin).items()
                )
                require(is_justified, "version-not-recomputed", f"{number}: {error}")

    def _check_deferrals(self, versions: list[VersionPayload]) -> None:
        """A missing file keeps from a merge only the receipts that cover a file which some replica lacked."""
        for result, start_seconds in self._history.merges:
            version = versions[result.version - 1]
            end_seconds = self._recorder.version_submissions[version.manifest]
            for usage in () if result.duplicate else version.sites:
                if MISSING_FILE_TEXT not in result.deferred_sites.get(usage.site, ""):
                    continue
                read_size = usage.ranges[0].end if usage.ranges else 0
                missing_indexes = sorted(  # Even a merged file counts: a receipt ends at the first gap.
                    index
                    for (origin, index, entry, _), sent_seconds in self._recorder.sent_leaves.items()
                    if origin == usage.origin and sent_seconds <= end_seconds
                    for name in list_file_names(entry)
                    if not self._files.was_replicated_throughout(name, start_seconds, end_seconds)
                )
                require(missing_indexes, "needless-deferral", f"{usage.site} in version {result.version}")
                for claim, signed_seconds in self._recorder.receipts.items():
                    is_missed = claim.origin == usage.origin and read_size < claim.size <= missing_indexes[0]
                    require(not is_missed or signed_seconds >= start_seconds, "P4-stale-merge", f"{claim}")

    def _check_withdrawals(self, versions: list[VersionPayload]) -> None:
        """A withdrawal that the shard has acknowledged binds every later merge, also beyond its receipts."""
        for result, start_seconds in self._history.merges:
            for usage in () if result.duplicate else versions[result.version - 1].sites:
                entries = self._final_entries[usage.origin]
                indexes = (
                    index
                    for index, entry in enumerate(entries)
                    if all(text in entry.get("command", "") for text in ('"withdraw"', '["update"]'))
                    and self._files.find_mirrored_time(usage.origin, index) < start_seconds
                )
                withdrawal_index = max(indexes, default=0)
                for item in usage.ranges:
                    excluded_indexes = {exclusion.index for exclusion in item.exclusions}
                    for index in range(item.start, min(item.end, withdrawal_index)):
                        is_used = entries[index].get("query") == "update" and index not in excluded_indexes
                        require(
                            not is_used, "merged-after-withdrawal", f"{index} in version {result.version}"
                        )

    async def _check_start_without_file(self, site: LogGroup) -> None:
        """A kill keeps the marker, so only the check of files keeps this replica from starting verified."""
        await wait_for_repair(self._files, site)
        host = self._random.choice(site.hosts)
        logged_names = {leaf.files[0].name for leaf in host.program.log.store.files.leaves}
        if not (names := sorted(logged_names - self._destroyed_names)):
            return
        host.kill_process()
        for path in list_paths(host, name := self._random.choice(names)):
            host.drive.link_file(path, None)
        host.start_process()
        peers = self.world.network.peer_endpoints[host.name]
        set_receiver, verified_flags = peers.set_receiver, []

        def record_verified_flag(driver: RaftDriver) -> None:
            verified_flags.append(driver.replica.is_verified)
            set_receiver(driver)

        peers.set_receiver = record_verified_flag
        await wait_until(lambda: bool(verified_flags))
        require(not any(verified_flags), "verified-without-file", f"{host.name} lacks {name}")
        await wait_for_repair(self._files, site)

    async def _check_history(self) -> RunSummary:
        summary, files = await super()._check_history(), self._files
        await self._check_start_without_file(self._sites[0].site)
        files.check_stored_totals()
        require(not files.sent_names, "unlogged-file-sent", f"{sorted(files.sent_names)}")
        logged_count = sum("file" in entry for entries in self._final_entries.values() for entry in entries)
        summary.counts.update(
            {
                "stored files": len(files.payloads),
                "unlogged files": len(files.payloads) - logged_count,
                "destroyed files": len(self._destroyed_names),
                "aborted uploads": files.count_aborted_uploads(),
            }
        )
        return summary


class FileRestoreSchedule(RestoreSchedule):
    """A restore takes files from the gate with their entries. The shard stays within the fault bound."""

    log_formats = (3, 4)

    def __init__(self, seed: int, cleanup: contextlib.ExitStack) -> None:
        super().__init__(seed, cleanup)
        self._files = FileRecorder(self.deployment, self._recorder)
        self._destroyed_names: set[str] = set()  # Those that had no copy when a gate appended their loss.
        for host in self._site.hosts:
            host.drive.observe_append = functools.partial(
                self._observe_append, host, host.drive.observe_append
            )

    def _observe_append(self, host: Host, observe_next, path: str, data: bytes) -> None:
        observe_next(path, data)
        names = (file.name for file in list_lost_files(host, path, data))
        self._destroyed_names.update(name for name in names if not self._has_copy(name))

    def _has_copy(self, name: str) -> bool:
        return any(self._files.holds_payload(host, name) for host in self.deployment.hosts)

    async def _recover_and_check(self) -> None:
        await super()._recover_and_check()
        self._files.check_stored_totals()
        await wait_for_repair(self._files, self._site)
        log = self._site.hosts[0].program.log
        for leaf in log.store.files.leaves:
            if log.is_payload_lost(leaf.generation, leaf.leaf_index):
                self._history.counts["lost payloads"] += 1
                name = leaf.files[0].name
                has_copy = name not in self._destroyed_names and self._has_copy(name)
                require(
                    not has_copy, "needless-loss", f"entry {leaf.leaf_index} of generation {leaf.generation}"
                )


async def wait_for_repair(files: FileRecorder, site: LogGroup) -> None:
    """Wait until every replica has each file, or its loss is logged."""

    def is_repaired() -> bool:
        try:
            return all(
                log.is_loaded
                and (
                    log.is_payload_lost(leaf.generation, leaf.leaf_index)
                    or files.holds_payload(host, leaf.files[0].name)
                )
                for host in site.hosts
                for log in [host.program.log]
                for leaf in log.store.files.leaves
            )
        except CorruptStateError:  # This read has found damage, and scheduled the replica's rebuild.
            return False

    try:
        await wait_until(is_repaired, HEALED_TIMEOUT_SECONDS)
    except TimeoutError:
        raise ViolationError("file-not-repaired", site.name) from None


def run_file_seed(seed: int, schedule_type: type[SystemSchedule] = FileSchedule) -> RunSummary:
    """Sweeps and scrubs are frequent, so that they meet the faults."""
    with (
        use_small_chunks(),
        patch.object(orphan_files, "SWEEP_INTERVAL_SECONDS", 0.1),
        patch.object(payload_store, "TRANSFER_IDLE_SECONDS", (0.0, 600.0)[seed % 3 == 0]),
        patch.object(file_repair, "MIN_SCRUB_INTERVAL_SECONDS", 0.5),
    ):
        return run_system_seed(seed, schedule_type)
