"""The operator's download of a model, whole or as one query's tensors."""

import asyncio

from egressgate.aggregator.approved_plans import fetch_shard_plans
from egressgate.aggregator.inventory import locate_sites
from egressgate.aggregator.mirror_heads import batch_by_shard
from egressgate.aggregator.removed_sites import select_removed_sites
from egressgate.aggregator.session import Session
from egressgate.errors import UnavailableError
from egressgate.lineage.model_ledger import LoggedVersion
from egressgate.lineage.model_metadata import (
    QueryLayout,
    find_layout,
    list_definition_digests,
    read_model_metadata,
    resolve_layout,
)
from egressgate.privacy.plan import Plan


async def download_model(
    session: Session, logged: LoggedVersion, query_name: str | None, plan: Plan | None
) -> bytes:
    model = await session.model_log_client.fetch_model(logged)
    return await select_tensors(session, model, query_name, plan)


async def select_tensors(session: Session, model: bytes, query_name: str | None, plan: Plan | None) -> bytes:
    """Return the tensors of `query_name` under the plan's names, or without it `model` itself."""
    if query_name is None:
        return model
    from egressgate.lineage.model_file import extract_query  # It imports NumPy.

    return extract_query(model, query_name, await _resolve_layout(session, model, query_name, plan))


async def fetch_plans_for_names(session: Session, model: bytes, parent_model: bytes) -> list[Plan]:
    """Return the sites' plans, if a name in `model` could mean a definition that only they describe."""
    from egressgate.lineage.model_file import decode_model, list_changed_names  # It imports NumPy.

    names = {name for layout in read_model_metadata(parent_model).queries.values() for name in layout.tensors}
    if names.isdisjoint(given := decode_model(model)) and not list_changed_names(given, parent_model):
        return []
    try:
        return await _fetch_approved_plans(session, is_for_publishing=True)
    except UnavailableError as error:
        raise UnavailableError(f"the sites' plans are unknown, so retry or pass --plan: {error}") from error


async def _resolve_layout(session: Session, model: bytes, query_name: str, plan: Plan | None) -> QueryLayout:
    """Without `plan`, the sites' plans are needed unless the metadata names the model's only definition."""
    is_only_definition = len(list_definition_digests(model)) == 1
    needs_plans = plan is None and not (
        is_only_definition and query_name in read_model_metadata(model).queries
    )
    if needs_plans and (approved_plans := await _fetch_approved_plans(session)):
        return resolve_layout(model, query_name, approved_plans)
    return find_layout(model, query_name, plan)


async def _fetch_approved_plans(session: Session, *, is_for_publishing: bool = False) -> list[Plan]:
    """A published model serves later releases, of pending plans too, but of no removed site."""
    enrolments, errors, *_ = await locate_sites(session)
    for error in errors.values():
        raise error
    if is_for_publishing:
        removed_sites = select_removed_sites(session.model_log_client.history_chain, enrolments.values())
        enrolments = {slot: each for slot, each in enrolments.items() if each.site not in removed_sites}
    calls = (
        fetch_shard_plans(
            session,
            mirror,
            [[enrolments[slot].origin for slot in slots] for slots in batches],
            includes_pending=is_for_publishing,
        )
        for mirror, batches in batch_by_shard(enrolments).items()
    )
    lists = await asyncio.gather(*calls)
    return [plan for plans in lists for plan in plans]
