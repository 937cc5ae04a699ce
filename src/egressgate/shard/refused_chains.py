"""Keeps the roster chain of each site's refused deliveries, in one file per site, for this replica alone."""

import asyncio
import contextlib
import hashlib
import logging

import msgspec

from egressgate.errors import EgressGateError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.shard.snapshot import Heads, Snapshot
from egressgate.storage.interfaces import Disk
from egressgate.storage.sealed import seal, unseal

TEMPORARY_FILE_NAME = "refused-chain.new"

logger = logging.getLogger(__name__)


class _RefusedChain(msgspec.Struct, frozen=True, array_like=True, tag="refused-chain/1"):
    heads: Heads  # The chain applies only while the mirror has these.
    roster_notes: tuple[str, ...]


class RefusedChains:
    """A disk error here stops nothing, because the gate's next attempt repeats the chain and its write."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._records: dict[str, _RefusedChain | None] = {}  # By key.
        self._unstored_keys: set[str] = set()
        self._is_write_due = asyncio.Event()

    def select_chain(self, snapshot: Snapshot, chain: RosterChain) -> RosterChain:
        """Return the chain of the refused deliveries after `snapshot` if it extends `chain`, or else `chain`.

        No stored checkpoint proves that chain, so one that diverges from it is not an error.
        """
        if snapshot.key not in self._records:
            self._records[snapshot.key] = self._read_record(snapshot.key)
        if (record := self._records[snapshot.key]) is None or record.heads != snapshot.heads:
            return chain
        notes = record.roster_notes
        is_extension = len(notes) > len(chain.notes) and notes[: len(chain.notes)] == chain.notes
        return verify_chain(notes) if is_extension else chain

    def add_chain(self, snapshot: Snapshot, chain: RosterChain) -> None:
        """Apply `chain`, which is longer than that of `snapshot`, at once, and schedule its write."""
        key, record = snapshot.key, _RefusedChain(snapshot.heads, self.select_chain(snapshot, chain).notes)
        if record != self._records[key]:
            self._records[key] = record
            self._unstored_keys.add(key)
        self._is_write_due.set()

    async def store_chains_forever(self) -> None:
        while await self._is_write_due.wait():
            self._is_write_due.clear()
            for key in sorted(self._unstored_keys):
                await self._write_record(key)

    def _read_record(self, key: str) -> _RefusedChain | None:
        if not self._disk.has_file(name := format_file_name(key)):
            return None
        try:
            with contextlib.closing(self._disk.open_file(name)) as file:
                return msgspec.msgpack.decode(unseal(file.read(0, file.get_size_bytes())), type=_RefusedChain)
        except (OSError, EgressGateError, msgspec.DecodeError) as error:
            logger.warning("ignoring %s, the refused roster chain of %s: %s", name, key, error)
            return None

    async def _write_record(self, key: str) -> None:
        record = self._records[key]
        try:
            with contextlib.closing(self._disk.open_file(TEMPORARY_FILE_NAME)) as file:
                file.truncate(0)
                file.append(seal(msgspec.msgpack.encode(record)))
                await file.sync()
            self._disk.replace_file(TEMPORARY_FILE_NAME, format_file_name(key))
        except OSError as error:
            logger.warning("cannot store the refused roster chain of %s: %s", key, error)
        else:
            if self._records[key] is record:
                self._unstored_keys.discard(key)


def format_file_name(key: str) -> str:
    return f"refused-chain-{hashlib.sha256(key.encode()).hexdigest()}"
