"""The queries that the site may have released in any generation. The ledger knows only the newest one."""

from egressgate.api.commands import QueryNames
from egressgate.gate.periods import GateLog
from egressgate.ledger.entries import format_plan_key
from egressgate.privacy.plan import decode_plan


async def list_query_names(log: GateLog) -> QueryNames:
    await log.confirm_leadership()
    store = log.store
    names: set[str] = set()
    for generation in range(len(store.heads)):
        for plan_sha256 in store.list_key_suffixes(generation, format_plan_key("")):
            if (index := store.find_index(generation, format_plan_key(plan_sha256))) is not None:
                names.update(decode_plan(store.read_leaf(generation, index)[0].payload).queries_by_name)
    return QueryNames(names=sorted(names))
