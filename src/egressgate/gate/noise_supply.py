"""Supplies the noise of each release: drawn in advance if the release was announced, and otherwise on demand.

Noise in advance is a reservation. A leader has at most one, with at most one draw for each query of the plan,
in memory only. A draw leaves it before it is added to totals, and never returns, even if the release fails.
The reservation is erased when its lifetime ends, when this replica stops leading, and at any owner command,
stop or new period. journal/noise-in-advance.md has the reasons.
"""

import asyncio
import contextlib
import functools
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from egressgate.api.announcement import ANNOUNCEMENT_LIFETIME_SECONDS, Announcement
from egressgate.api.log import Empty
from egressgate.errors import VerificationError
from egressgate.gate.pending_stop import get_pending_stop
from egressgate.gate.periods import GateLog
from egressgate.ledger.schedule import Charge, Schedule
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.noise import DrawNoise, Noise, NoiseShape

# OpenDP draws this many in about 1 ms. For fewer, waking a worker thread costs more than it saves.
_MAX_INLINE_VALUE_COUNT = 64
_MAX_BATCH_VALUE_COUNT = 65_536

_PolicyVersion = tuple[int, int, int | None]


@dataclass(slots=True)
class _Reservation:
    policy_version: _PolicyVersion
    expiry_time: float  # In loop time. A repeated announcement does not extend it.
    # Each announced query is in one of these three, until a release takes it.
    queued_charges: dict[str, Charge] = field(default_factory=dict)
    drawing_charges: dict[str, Charge] = field(default_factory=dict)
    draws: dict[str, tuple[Charge, Noise]] = field(default_factory=dict)

    def list_queries(self) -> list[str]:
        return [*self.queued_charges, *self.drawing_charges, *self.draws]

    def start_batch(self) -> None:
        """A worker cannot be interrupted, so a batch of several queries has a bounded size."""
        value_count = 0
        for query, charge in list(self.queued_charges.items()):
            value_count += charge.value_count
            if value_count > _MAX_BATCH_VALUE_COUNT and self.drawing_charges:
                break
            self.drawing_charges[query] = self.queued_charges.pop(query)

    def take_draw(self, query: str, charge: Charge) -> Noise | None:
        drawn_charge, noise = self.draws.pop(query, (None, None))
        return noise if drawn_charge == charge else None

    def erase_draws(self) -> None:
        while self.draws:
            _, (_, noise) = self.draws.popitem()
            noise.fill(0)


class NoiseSupply:
    def __init__(self, log: GateLog, draw_noise: DrawNoise) -> None:
        self._log = log
        self._draw_noise = draw_noise
        self._prepared_schedule: Schedule | None = None
        self._reservation: _Reservation | None = None
        self._has_reservation = asyncio.Event()

    @property
    def reserved_value_count(self) -> int:
        return sum(len(noise) for _, noise in self._reservation.draws.values()) if self._reservation else 0

    async def prepare_sampler(self) -> None:
        """Draw and discard one value for each new sigma, so that no release has to build the sampler."""
        schedule = self._log.store.state.get_schedule()
        if schedule is not None and schedule is not self._prepared_schedule:
            self._prepared_schedule = schedule
            sigmas = {charge.grid_sigma for charge in schedule.charges.values() if charge.rho}
            await self._draw_in_worker([(1, sigma) for sigma in sorted(sigmas)])

    async def take_noise(self, ledger: SiteLedger, charges: Mapping[str, Charge]) -> dict[str, Noise]:
        """Return noise that no other call returns, for each of the `charges` that `ledger` admitted."""
        draws = await self._take_reserved_noise(ledger, charges)
        missing = {query: charge for query, charge in charges.items() if query not in draws}
        shapes = _list_shapes(missing.values())
        is_inline = sum(value_count for value_count, _ in shapes) <= _MAX_INLINE_VALUE_COUNT
        new_draws = self._draw_noise(shapes) if is_inline else await self._draw_in_worker(shapes)
        return draws | dict(zip(missing, new_draws, strict=True))

    async def _take_reserved_noise(
        self, ledger: SiteLedger, charges: Mapping[str, Charge]
    ) -> dict[str, Noise]:
        if (reservation := self._reservation) is None:
            return {}
        for query in charges:
            reservation.queued_charges.pop(query, None)
        await self._log.wait_as_leader(lambda: reservation.drawing_charges.keys().isdisjoint(charges))
        if not self._is_current(reservation, ledger):
            return {}
        draws = {query: reservation.take_draw(query, charge) for query, charge in charges.items()}
        return {query: noise for query, noise in draws.items() if noise is not None}

    async def announce_release(self, announcement: Announcement) -> Empty:
        self._log.require_leadership()
        ledger = self._log.store.state
        if charges := self._find_admissible_charges(ledger, announcement):
            reservation = self._reservation
            if reservation is None or not self._is_current(reservation, ledger):
                self._erase_reservation()
                expiry_time = asyncio.get_running_loop().time() + ANNOUNCEMENT_LIFETIME_SECONDS
                self._reservation = reservation = _Reservation(_get_policy_version(ledger), expiry_time)
            for query in reservation.list_queries():
                charges.pop(query, None)
            reservation.queued_charges |= charges
            self._has_reservation.set()
            self._log.notify_waiters()
        return Empty()

    def _find_admissible_charges(self, ledger: SiteLedger, announcement: Announcement) -> dict[str, Charge]:
        schedule = ledger.get_schedule()
        if (
            schedule is None
            or schedule.plan_sha256 != announcement.plan_sha256
            or get_pending_stop(self._log)
        ):
            return {}
        time_seconds = max(ledger.time, self._log.estimate_time() or 0)
        with contextlib.suppress(VerificationError):  # Usually all are admissible, which one pass shows.
            all_charges, _ = ledger.verify_admissions(announcement.window, announcement.queries, time_seconds)
            return dict(zip(announcement.queries, all_charges, strict=True))
        charges = {}
        for query in announcement.queries:
            with contextlib.suppress(VerificationError):
                charges[query] = ledger.verify_admission(announcement.window, query, time_seconds)
        return charges

    async def draw_forever(self) -> None:
        """A leader task. It draws one batch at a time, and does not wake without an announcement."""
        try:
            while await self._has_reservation.wait():
                if (reservation := self._reservation) is not None:
                    await self._serve_reservation(reservation)
                    reservation.erase_draws()  # It may have been replaced during its last batch.
                if reservation is self._reservation:
                    self._erase_reservation()
        finally:
            self._erase_reservation()

    async def _serve_reservation(self, reservation: _Reservation) -> None:
        log, loop = self._log, asyncio.get_running_loop()

        def is_current() -> bool:
            return self._is_current(reservation, log.store.state)

        while is_current():
            if not reservation.queued_charges:
                await log.wait_as_leader(
                    lambda: bool(reservation.queued_charges) or not is_current(),
                    max(reservation.expiry_time - loop.time(), 0.001),
                )
                continue
            reservation.start_batch()
            draws = await self._draw_in_worker(_list_shapes(reservation.drawing_charges.values()))
            for (query, charge), noise in zip(reservation.drawing_charges.items(), draws, strict=True):
                reservation.draws[query] = charge, noise
            reservation.drawing_charges = {}
            log.notify_waiters()

    def _is_current(self, reservation: _Reservation, ledger: SiteLedger) -> bool:
        return (
            reservation is self._reservation
            and bool(reservation.queued_charges or reservation.drawing_charges or reservation.draws)
            and asyncio.get_running_loop().time() < reservation.expiry_time
            and reservation.policy_version == _get_policy_version(ledger)
            and get_pending_stop(self._log) is None
        )

    def _erase_reservation(self) -> None:
        if self._reservation is not None:
            self._reservation.erase_draws()
        self._reservation = None
        self._has_reservation.clear()

    async def _draw_in_worker(self, shapes: list[NoiseShape]) -> list[Noise]:
        return await self._log.environment.run_in_worker(functools.partial(self._draw_noise, shapes))


def _get_policy_version(ledger: SiteLedger) -> _PolicyVersion:
    """Plans and budgets change only with a successor log, an owner command or a new period."""
    return (
        ledger.chain.roster.generation,
        ledger.next_sequence,
        ledger.period.start if ledger.period else None,
    )


def _list_shapes(charges: Iterable[Charge]) -> list[NoiseShape]:
    return [(charge.value_count, charge.grid_sigma) for charge in charges]
