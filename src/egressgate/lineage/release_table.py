"""The releases of a merge, as one table for each query definition. Narrow payloads stay in a spool."""

import datetime
import io
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from egressgate.errors import VerificationError
from egressgate.ledger.cadence import WEEK_DAY_COUNT, compute_first_window
from egressgate.lineage.matrices import PayloadMatrix
from egressgate.lineage.releases import DecodedRelease, SiteReleases
from egressgate.lineage.spool import Floats, Integers, Spool
from egressgate.lineage.usage import ExclusionReason, LoggedWithdrawal
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.encodings import INTEGER_SIZES_BYTES, Encoding
from egressgate.privacy.plan import Plan, Query
from egressgate.tlog.encoding import HASH_SIZE_BYTES

NO_BASE_VERSION = -1
_WEEKLY_KEY_BIT = 31  # In a window key, between the ordinal and the slot.
# Each of a block's 256 values is rounded by at most 1/127 or 1/32,767 of the largest, so its norm grows by at
# most 16 times that fraction.
_ROUNDING_FACTORS: dict[Encoding, float] = {"int8": 1 + 16 / 127, "int16": 1 + 16 / 32_767, "int64": 1.0}
ROW_TYPE = np.dtype(
    [
        ("slot", "u2"),
        ("generation", "u2"),
        ("window", "i4"),  # An ordinal.
        ("index", "i8"),
        ("grid_sigma", "i8"),
        ("address", "i8"),  # Of the payload. If it was not read, the complement of the address of its digest.
        ("base_version", "i4"),
        ("source", "i4"),  # An index into `Definition.sources`.
    ]
)

Rows = NDArray[np.void]  # Of `ROW_TYPE`.
Mask = NDArray[np.bool_]
# Of a release's slot, generation and index, `first_window`, window and query name.
ReleasePredicate = Callable[[int, tuple[int, int], datetime.date | None, datetime.date, str], bool]
RowGroups = dict[tuple[str, str, int], list[Rows]]  # By plan digest, query name and payload size in bytes.


@dataclass(frozen=True, slots=True)
class Definition:
    """The releases that compute the same thing, whatever each site's plan calls it."""

    digest: str
    sources: list[tuple[Plan, Query]]
    rows: Rows  # By slot, generation and index.
    spool: Spool

    @property
    def plan(self) -> Plan:
        """The plan of the first release."""
        return self.sources[int(self.rows["source"][0])][0]

    @property
    def query(self) -> Query:
        return self.sources[int(self.rows["source"][0])][1]

    @property
    def denominator(self) -> Query | None:
        return self.plan.get_query(self.query.denominator) if self.query.denominator else None

    @property
    def site_starts(self) -> NDArray[np.intp]:
        """The first row of each site."""
        slots = self.rows["slot"]
        return np.flatnonzero(np.append(True, slots[1:] != slots[:-1]))

    @property
    def slots(self) -> list[int]:
        return list(self.rows["slot"][self.site_starts].tolist())

    @property
    def values(self) -> PayloadMatrix:
        """A row for each release, in units of `clip_norm`."""
        return PayloadMatrix(self.spool, self.rows["address"], self.query.size, self.integer_sizes_bytes)

    @property
    def integer_sizes_bytes(self) -> NDArray[np.uint8]:
        sizes = np.array([INTEGER_SIZES_BYTES[query.payload_encoding] for _, query in self.sources], np.uint8)
        return sizes.take(self.rows["source"])

    @property
    def payload_sizes_bytes(self) -> Integers:
        return np.array([query.payload_size_bytes for _, query in self.sources]).take(self.rows["source"])

    @property
    def rounding_factors(self) -> Floats:
        """For each release, the most by which its encoding can have multiplied its norm."""
        factors = np.array([_ROUNDING_FACTORS[query.payload_encoding] for _, query in self.sources])
        return factors.take(self.rows["source"])

    @property
    def is_weekly(self) -> Mask:
        return np.array([query.cadence == "week" for _, query in self.sources]).take(self.rows["source"])

    def split_by_cadence(self) -> list["Definition"]:
        """Return the daily releases and then the weekly ones, without an empty part."""
        is_weekly = self.is_weekly
        if is_weekly.all() or not is_weekly.any():
            return [self]
        return [self.select_rows(~is_weekly), self.select_rows(is_weekly)]

    def compute_variances(self) -> Floats:
        """Return the variance of the noise in each row of `values`."""
        sigmas: Floats = self.rows["grid_sigma"].astype(np.float64) / GRID_BOUND
        return sigmas * sigmas

    def iterate_payload_digests(self) -> Iterator[str]:
        for address, source in zip(self.rows["address"][:, None], self.rows["source"].tolist(), strict=True):
            if address[0] < 0:
                yield self.spool.read_records(~address, HASH_SIZE_BYTES).tobytes().hex()
            else:
                yield self.spool.compute_digest(int(address[0]), self.sources[source][1].payload_size_bytes)

    def select_rows(self, selector: NDArray[Any]) -> "Definition":
        return replace(self, rows=self.rows[selector])

    def compute_window_keys(self, *, by_cadence: bool = False) -> Integers:
        """Return one integer for each release's slot and window, and with `by_cadence` for its cadence."""
        keys: Integers = self.rows["slot"].astype(np.int64) << 32 | self.rows["window"]
        return keys | self.is_weekly.astype(np.int64) << _WEEKLY_KEY_BIT if by_cadence else keys

    def compute_day_keys(self) -> Integers:
        """Return a row of window keys for each release: a week's seven days, or one day seven times."""
        return self.compute_window_keys()[:, None] - np.outer(self.is_weekly, np.arange(WEEK_DAY_COUNT))

    def drop_covered_days(self) -> "Definition":
        """Omit each daily release that a weekly one of the same slot covers."""
        if len(parts := self.split_by_cadence()) == 1:
            return self
        return self.select_rows(
            self.is_weekly | ~np.isin(self.compute_window_keys(), parts[1].compute_day_keys())
        )

    def drop_repeated_windows(self, *, by_cadence: bool = False) -> "Definition":
        """Keep one release for each slot and window: the first with the least noise.

        A renamed query, or two that differ only in name, release the same rows more than once.
        """
        keys = self.compute_window_keys(by_cadence=by_cadence)
        if (keys[1:] > keys[:-1]).all():
            return self
        order = np.lexsort((self.rows["grid_sigma"], keys))
        indexes = order[np.unique(keys[order], return_index=True)[1]]
        return self if len(indexes) == len(keys) else self.select_rows(np.sort(indexes))

    def find_last_rows(self, window_keys: Integers, *, by_cadence: bool = False) -> NDArray[np.intp]:
        """Return the last row that has each of `window_keys`, or -1 if none has it."""
        own_keys = self.compute_window_keys(by_cadence=by_cadence)
        order = np.argsort(own_keys, kind="stable")
        rows = order[np.searchsorted(own_keys[order], window_keys, "right") - 1]
        return np.where(own_keys[rows] == window_keys, rows, -1)

    def find_lost(self, sites: Mapping[int, SiteReleases]) -> Mask:
        """Return which releases have a file whose loss is logged. `sites` is by slot."""
        is_lost = np.zeros(len(self.rows), np.bool_)
        for row in np.flatnonzero(self.rows["address"] < 0):
            slot, generation, index = self.rows[["slot", "generation", "index"]][row].item()
            is_lost[row] = (generation, index) in sites[slot].lost_positions
        return is_lost

    def find_positions(self, positions: Mapping[int, Collection[tuple[int, int]]]) -> Mask:
        """Return which releases have one of `positions`: generations and indexes, by slot."""
        is_listed = np.isin(self.rows["slot"], list(positions))
        columns = self.rows[is_listed][["slot", "generation", "index"]].tolist()
        is_listed[np.flatnonzero(is_listed)] = [
            (generation, index) in positions[slot] for slot, generation, index in columns
        ]
        return is_listed

    def find_withdrawn(self, withdrawals: Mapping[int, Collection[LoggedWithdrawal]]) -> Mask:
        """Return which releases one of `withdrawals` covers. Those are by slot."""
        return self.find_matches(
            withdrawals,
            lambda slot, *release: any(item.covers_release(*release) for item in withdrawals[slot]),
        )

    def find_matches(self, slots: Collection[int], is_match: ReleasePredicate) -> Mask:
        """Return which releases have one of `slots`, and satisfy `is_match`."""
        is_matched = np.isin(self.rows["slot"], list(slots))
        columns = self.rows[is_matched][["slot", "generation", "window", "index", "source"]].tolist()
        is_matched[np.flatnonzero(is_matched)] = [
            is_match(
                slot, (generation, index), compute_first_window(query.cadence, window), window, query.name
            )
            for slot, generation, day, index, source in columns
            for window, query in [(datetime.date.fromordinal(day), self.sources[source][1])]
        ]
        return is_matched


Definitions = Mapping[str, Definition]  # By digest. Each has at least one release.


@dataclass(slots=True)
class Selection:
    """The releases that a version uses so far, and those that it has excluded."""

    definitions: dict[str, Definition]
    exclusions: list[tuple[Rows, ExclusionReason]] = field(default_factory=list)

    def exclude_rows(self, definition: Definition, is_excluded: Mask, reason: ExclusionReason) -> Definition:
        """Return the rest of `definition`, which may have no row."""
        if not is_excluded.any():
            return definition
        self.exclusions.append((definition.rows[is_excluded], reason))
        self.definitions[definition.digest] = remainder = definition.select_rows(~is_excluded)
        if is_excluded.all():
            del self.definitions[definition.digest]
        return remainder


class ReleaseStore:
    """Collects releases in any order of sites, before their roots are verified."""

    def __init__(self, spool: Spool) -> None:
        self.spool = spool
        self.row_groups: RowGroups = defaultdict(list)

    def add_file_release(self, release: DecodedRelease, size_bytes: int, address: int | None) -> None:
        """Add a release whose payload is in the spool at `address`, or was not read."""
        rows = _build_rows([release])
        if address is None:
            address = ~self.spool.append_bytes(bytes.fromhex(release.payload_sha256 or ""))
        rows["address"] = address
        self.row_groups[release.plan_sha256, release.query, size_bytes].append(rows)

    def add_releases(self, releases: Sequence[DecodedRelease]) -> None:
        """Add releases that have inline payloads."""
        groups: defaultdict[tuple[str, str, int], list[int]] = defaultdict(list)
        for position, release in enumerate(releases):
            groups[release.plan_sha256, release.query, len(release.payload)].append(position)
        payloads, rows = [release.payload for release in releases], _build_rows(releases)
        # A group's payloads are adjacent in the spool, so that one read returns many.
        for key, positions in groups.items():
            address = self.spool.append_bytes(b"".join([payloads[position] for position in positions]))
            group = rows.take(positions)
            group["address"] = address + key[2] * np.arange(len(group))
            self.row_groups[key].append(group)

    def compact_rows(self) -> None:
        """Leave one array in each group."""
        for parts in self.row_groups.values():
            parts[:] = [_concatenate_rows(parts)]

    def take_definitions(self, plans: Mapping[str, Plan], slots: Collection[int]) -> dict[str, Definition]:
        """Empty the store, and return the releases of `slots` alone. `plans` holds their plans, by digest."""
        is_selected = np.zeros(np.iinfo(ROW_TYPE["slot"]).max + 1, np.bool_)
        is_selected[list(slots)] = True
        sources: defaultdict[str, list[tuple[Plan, Query]]] = defaultdict(list)
        parts: defaultdict[str, list[Rows]] = defaultdict(list)
        for key in list(self.row_groups):
            rows = _concatenate_rows(self.row_groups.pop(key))
            if not len(rows := rows.compress(is_selected[rows["slot"]])):
                continue
            plan_sha256, name, size_bytes = key
            query = plans[plan_sha256].queries_by_name.get(name)
            if query is None or query.payload_size_bytes != size_bytes:
                raise VerificationError(
                    "plan", f"plan {plan_sha256} has no query {name!r} of {size_bytes} bytes"
                )
            digest = plans[plan_sha256].definition_digests[name]
            rows["source"] = len(sources[digest])
            sources[digest].append((plans[plan_sha256], query))
            parts[digest].append(rows)
        definitions = []
        for digest in list(parts):
            rows = _concatenate_rows(parts.pop(digest))
            order = np.lexsort((rows["index"], rows["generation"], rows["slot"]))
            definitions.append(Definition(digest, sources[digest], rows.take(order), self.spool))
        return sort_definitions(definitions)


def sort_definitions(definitions: Iterable[Definition]) -> dict[str, Definition]:
    """Return `definitions` by digest, in the order of their first releases."""
    ordered = sorted(definitions, key=lambda item: item.rows[["slot", "generation", "index"]][0].item())
    return {definition.digest: definition for definition in ordered}


def group_by_definition(
    releases: Sequence[DecodedRelease], plans: Mapping[str, Plan]
) -> dict[str, Definition]:
    """Return the definitions of releases that are in memory."""
    store = ReleaseStore(Spool(io.BytesIO()))
    store.add_releases(releases)
    return store.take_definitions(plans, {release.slot for release in releases})


def _build_rows(releases: Sequence[DecodedRelease]) -> Rows:
    rows = np.zeros(len(releases), ROW_TYPE)
    rows["slot"] = [release.slot for release in releases]
    rows["generation"] = [release.generation for release in releases]
    rows["index"] = [release.index for release in releases]
    rows["window"] = [release.window.toordinal() for release in releases]
    rows["grid_sigma"] = [release.grid_sigma for release in releases]
    rows["base_version"] = [
        NO_BASE_VERSION if release.base_version is None else release.base_version for release in releases
    ]
    return rows


def _concatenate_rows(parts: list[Rows]) -> Rows:
    # Concatenating records would compare the fields of each part's type, and copy field by field.
    return np.concatenate([part.view(np.uint8) for part in parts]).view(ROW_TYPE)
