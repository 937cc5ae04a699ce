"""Orders sites' withdrawals with versions, so that a delayed or concurrent merge cannot ignore one.

The position of each site's newest withdrawal is a replicated setting. It also shows that a restored mirror
is behind, whichever witnesses the site has. A second setting has the range of each withdrawal that no version
has read, which shows that a restored log has lost one.
"""

import asyncio

import msgspec

from egressgate.api.log import Empty
from egressgate.api.merge_state import (
    PositionPage,
    PositionPageRequest,
    RegisteredWithdrawal,
    SiteWithdrawals,
    WithdrawalProof,
    WithdrawalRange,
    WithdrawalRanges,
    list_roster_digests,
)
from egressgate.api.rosters import ChainRequest
from egressgate.errors import ConflictError, InputError, RefusedError, UnavailableError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.lineage.model_ledger import LoggedVersion, ModelLedger
from egressgate.lineage.usage import find_withdrawal
from egressgate.lineage.version_payload import FleetUsage, SiteUsage
from egressgate.modellog.merge_reports import find_report
from egressgate.modellog.pages import select_page
from egressgate.modellog.site_rosters import SiteRosters
from egressgate.modellog.version_reader import VersionReader
from egressgate.signedlog.log import SignedLog
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import hash_leaf, verify_inclusion
from egressgate.tlog.note import parse_note
from egressgate.transport.fair_share import FairShare
from egressgate.transport.interfaces import Request
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

# Until every replica has it, a later leader may not check versions against the positions.
MAX_SITE_REGISTRATION_BYTES = 256 * 2**20  # The replicas' logs keep every change of a setting.
MAX_UNREAD_RANGES_BYTES = 128 * 2**10  # Of one site, between two merges: over 1,000 withdrawals.
_RECORD_OVERHEAD_BYTES = 256
_SETTING_PREFIX = "withdrawal-position/1/"
_RANGES_SETTING_PREFIX = "withdrawal-ranges/1/"
_decode_ranges = msgspec.msgpack.Decoder(list[WithdrawalRange]).decode
_decode_withdrawal = msgspec.msgpack.Decoder(RegisteredWithdrawal).decode


class WithdrawalRegistry:
    def __init__(self, log: SignedLog[ModelLedger], rosters: SiteRosters, versions: VersionReader) -> None:
        # Held from `check_version` until that version is committed, and while a position is committed.
        self.commit_lock = asyncio.Lock()
        self._log = log
        self._rosters = rosters
        self._versions = versions
        self._share = FairShare()

    async def register_withdrawal(self, proof: WithdrawalProof, request: Request) -> Empty:
        log = self._log
        log.require_leadership()
        await self._versions.load_cursors()
        # 1. The site's log has a witnessed withdrawal at this position.
        chain = self._rosters.verify_site_chain(proof.expand_notes(self._rosters.find_chain))
        await self._share.wait_for_turn(chain.enrolment.origin, len(request.body))
        checkpoint = chain.roster.verify_checkpoint(parse_note(proof.checkpoint))
        verify_inclusion(proof.index, checkpoint.size, hash_leaf(proof.entry), proof.proof, checkpoint.root)
        if (selection := find_withdrawal(entry := SiteLedger.decode_entry(proof.entry))) is None:
            raise InputError(f"entry {proof.index} is not a withdrawal")
        new_range = WithdrawalRange(
            position=(chain.roster.generation, proof.index + 1),
            selection=selection.limit_range(convert_to_date(entry.time)),
        )
        confirmed_link_count = await self._rosters.confirm_branch(chain)
        await self._rosters.confirm_checkpoint(chain, confirmed_link_count, parse_note(proof.checkpoint))
        # A restore can still lose an unmirrored branch. No owner could repeat a withdrawal of later dates.
        max_time_seconds = log.environment.get_time_seconds() + SECONDS_PER_DAY
        if confirmed_link_count < len(chain.notes) and entry.time > max_time_seconds:
            raise UnavailableError(f"entry {proof.index} is over a day ahead of the model log's clock")

        # 2. Every later version is checked against it. This needs neither the witnesses nor the mirror.
        async with self.commit_lock:
            await log.confirm_leadership()
            await self._versions.load_cursors()
            await self._store_withdrawal(chain, confirmed_link_count, new_range)

        # 3. Every earlier version is witnessed, so an audit that starts after the reply shows it.
        #    After a restore, only the mirror can show that the log has every version.
        await log.wait_as_leader(
            lambda: bool(log.halt_reason) or not log.mirror_delay_reason, CALL_TIMEOUT_SECONDS
        )
        if reason := log.halt_reason or log.mirror_delay_reason:
            raise UnavailableError(reason)
        if versions := log.store.state.versions:
            await log.acknowledge_leaf(versions[-1].index)
        return Empty()

    async def _store_withdrawal(
        self, chain: RosterChain, confirmed_link_count: int, new_range: WithdrawalRange
    ) -> None:
        site, position = chain.enrolment.site, new_range.position
        value = self._log.store.settings.get(name := _SETTING_PREFIX + chain.enrolment.origin)
        previous = _decode_withdrawal(value) if value else RegisteredWithdrawal()
        digests = list_roster_digests(chain)
        ranges_value = self._log.store.settings.get(
            ranges_name := _RANGES_SETTING_PREFIX + chain.enrolment.origin
        )
        cursor = _get_cursor(self._versions.find_cursor(chain.enrolment.slot or 0))
        ranges = _select_unread(ranges_value, cursor)
        if not previous.is_forked_from(chain):
            if position <= previous.position and (position <= cursor or new_range in ranges):
                return
            position = max(position, previous.position)
            digests = max(digests, previous.roster_digests, key=len)
        elif previous.is_forked_from(chain, confirmed_link_count):
            # The other branch's withdrawals still bind, but this log may never reach their positions.
            ranges = [msgspec.structs.replace(each, position=position) for each in ranges]
        else:
            raise UnavailableError(
                f"{site} has a withdrawal on another roster chain, and its shard has not confirmed this one"
            )
        new_ranges_value = msgspec.msgpack.encode([*ranges, new_range])
        if len(new_ranges_value) > MAX_UNREAD_RANGES_BYTES:
            raise RefusedError(
                f"the withdrawals of {site} since the last merge exceed {MAX_UNREAD_RANGES_BYTES:,} bytes"
            )
        # A record holds the setting's old and new value.
        stored_bytes = previous.stored_bytes + 2 * len(value or b"") + _RECORD_OVERHEAD_BYTES
        stored_bytes += len(ranges_value or b"") + len(new_ranges_value)
        if stored_bytes > MAX_SITE_REGISTRATION_BYTES:
            raise RefusedError(
                f"the withdrawals of {site} have used their {MAX_SITE_REGISTRATION_BYTES:,} bytes"
            )
        withdrawal = RegisteredWithdrawal(
            position=position, roster_digests=digests, stored_bytes=stored_bytes
        )
        # A merge ignores a range beyond the position, so an interruption registers nothing.
        await self._log.commit_setting(ranges_name, new_ranges_value)
        await self._log.commit_setting(name, msgspec.msgpack.encode(withdrawal))

    async def read_position_page(self, message: PositionPageRequest, _request: Request) -> PositionPage:
        await self._log.confirm_leadership()
        positions = self._load_positions()
        origins = sorted(origin for origin in positions if origin > message.after_origin)
        page = select_page((origin, positions[origin]) for origin in origins)
        return PositionPage(positions=dict(page), has_more=len(page) < len(origins))

    async def read_ranges(self, _message: Empty, _request: Request) -> WithdrawalRanges:
        await self._log.confirm_leadership()
        store = self._log.store
        usages = {usage.origin: usage for usage in await self._versions.load_cursors()}
        ranges = {}
        for name, value in store.settings.items():
            origin = name.removeprefix(_RANGES_SETTING_PREFIX)
            if origin != name and (unread := _select_unread(value, _get_cursor(usages.get(origin)))):
                ranges[origin] = unread
        return WithdrawalRanges(ranges=ranges)

    async def read_site_withdrawals(self, request: ChainRequest, signer: VerifierKey) -> SiteWithdrawals:
        await self._log.confirm_leadership()
        slot = await self._rosters.confirm_reader(request, signer)
        origin = verify_chain(request.expand_notes(self._rosters.find_chain)).enrolment.origin
        await self._versions.load_cursors()
        value = self._log.store.settings.get(_RANGES_SETTING_PREFIX + origin)
        ranges = _select_unread(value, _get_cursor(self._versions.find_cursor(slot)))
        return SiteWithdrawals(selections=[each.selection for each in ranges])

    def check_version(self, version: LoggedVersion, fleet_usage: FleetUsage) -> None:
        """Raise `ConflictError` if `version` uses a site with an unread withdrawal."""
        positions = self._load_positions()
        report = find_report(self._log, version.entry.manifest_sha256)
        checked_positions = report.checked_withdrawals if report else {}
        for usage in fleet_usage.sites:
            if usage.release_count and usage.ranges and usage.origin in positions:
                position = positions[usage.origin].position
                if _get_cursor(usage) < position and checked_positions.get(usage.origin) != position:
                    raise ConflictError(f"{usage.site} has a withdrawal that this merge has not read")

    def _load_positions(self) -> dict[str, RegisteredWithdrawal]:
        return {
            name.removeprefix(_SETTING_PREFIX): _decode_withdrawal(value)
            for name, value in self._log.store.settings.items()
            if name.startswith(_SETTING_PREFIX)
        }


def _get_cursor(usage: SiteUsage | None) -> tuple[int, int]:
    """Return the position up to which versions have read the site's log."""
    return (len(usage.ranges) - 1, usage.ranges[-1].end) if usage and usage.ranges else (0, 0)


def _select_unread(value: bytes | None, cursor: tuple[int, int]) -> list[WithdrawalRange]:
    return [each for each in _decode_ranges(value) if each.position > cursor] if value else []
