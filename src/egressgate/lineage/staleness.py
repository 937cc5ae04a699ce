"""Which updates are on a base version that a merge no longer accepts."""

from collections.abc import Mapping

import numpy as np

from egressgate.lineage.release_table import NO_BASE_VERSION, Definition, Mask
from egressgate.lineage.releases import DeferralAllowance


def find_stale_rows(
    definition: Definition,
    staleness: Mapping[int, int],
    max_staleness: int,
    allowances: Mapping[int, DeferralAllowance],
) -> Mask:
    """`staleness` has an item for each ancestor of the new version, and `allowances` is by slot."""

    def find_older(part: Definition, merge_count: int) -> Mask:
        fresh_versions = [version for version, count in staleness.items() if count <= merge_count]
        return ~np.isin(part.rows["base_version"], [NO_BASE_VERSION, *fresh_versions])

    is_stale, slots = find_older(definition, max_staleness), definition.rows["slot"]
    for slot in allowances.keys() & set(slots[is_stale].tolist()):
        indexes, allowance = np.flatnonzero(is_stale & (slots == slot)), allowances[slot]
        part = definition.select_rows(indexes)
        is_stale[indexes] = find_older(part, max_staleness + allowance.merge_count)
        is_stale[indexes] |= part.find_positions({slot: allowance.stale_positions})
    return is_stale
