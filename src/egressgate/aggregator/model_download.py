"""The operator's download of a model, whole or as one query's tensors."""

import asyncio

from egressgate.aggregator.approved_plans import fetch_shard_plans
from egressgate.aggregator.inventory import locate_sites
from egressgate.aggregator.mirror_heads import batch_by_shard
from egressgate.aggregator.removed_sites import select_removed_sites
from egressgate.aggregator.session import Session
from egressgate.errors import InputError, UnavailableError
from egressgate.lineage.model_ledger import LoggedVersion
from egressgate.lineage.model_metadata import (
    QueryLayout,
    find_layout,
    list_definition_digests,
    list_layouts,
    read_model_metadata,
)
from egressgate.privacy.plan import Plan


async def download_model(
    session: Session, logged: LoggedVersion, query_name: str | None, plan: Plan | None
) -> bytes:
    model = await session.model_log_client.fetch_model(logged)
    return await select_tensors(session, model, query_name, plan)


async def select_tensors(session: Session, model: bytes, query_name: str | None, plan: Plan | None) -> bytes:
    """Return the float32 tensors of `query_name` under the plan's names, or without it `model` itself."""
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
    """Without `plan`, use the model's metadata, and the sites' plans if it does not name every definition."""
    digests, recorded = list_definition_digests(model), read_model_metadata(model).queries
    is_complete = digests <= {layout.definition_sha256 for layout in recorded.values()}
    if plan is not None or (is_complete and query_name in recorded):
        return find_layout(model, query_name, plan)
    candidates = {
        layout.definition_sha256: layout
        for layouts in (recorded, *map(list_layouts, await _fetch_approved_plans(session)))
        if (layout := layouts.get(query_name)) is not None and layout.definition_sha256 in digests
    }
    if len(candidates) > 1:
        raise InputError(
            f"the model has {len(candidates)} definitions that some plan calls {query_name!r}; "
            "select one with --plan"
        )
    return next(iter(candidates.values()), None) or find_layout(model, query_name, None)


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
