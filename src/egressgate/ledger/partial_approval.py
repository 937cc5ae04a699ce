"""An owner's approval of a proposed plan without some of its queries (journal/plan-rollout.md).

The log holds an ordinary approval of the smaller plan. An annotation of the site's chain names the proposal
that it answers, because a site that has not read a proposal which only adds queries has the same plan.
"""

from collections.abc import Collection

from egressgate.errors import InputError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.vendor_trust import encode_value, list_values
from egressgate.privacy.plan import Plan


def remove_queries(proposal: Plan, names: Collection[str]) -> Plan:
    """Return `proposal` without the queries in `names`. The others keep their weights and their order."""
    if unknown_names := [name for name in names if name not in proposal.queries_by_name]:
        raise InputError(
            f"the proposal has no query named {unknown_names[0][:80]!r}; "
            f"its queries are {', '.join(proposal.queries_by_name)}"
        )
    if not (queries := tuple(query for query in proposal.queries if query.name not in names)):
        raise InputError("every query of the proposal is excepted; to decline it, leave it unapproved")
    for name in names:
        if dependents := ", ".join(query.name for query in queries if query.denominator == name):
            raise InputError(
                f"{name} is the denominator of {dependents}; keep {name}, or except {dependents} too"
            )
    return Plan(privacy_unit=proposal.privacy_unit, queries=queries)


def list_removed_queries(proposal: Plan, plan: Plan) -> list[str]:
    """Invert `remove_queries`. The result is empty if `plan` differs from `proposal` in any other way."""
    queries = tuple(query for query in proposal.queries if query.name in plan.queries_by_name)
    if (proposal.privacy_unit, queries) != (plan.privacy_unit, plan.queries):
        return []
    return [name for name in proposal.queries_by_name if name not in plan.queries_by_name]


def encode_partial_approval(proposal_sha256: str, plan_sha256: str) -> list[str]:
    return encode_value("partial-approval", bytes.fromhex(proposal_sha256 + plan_sha256))


def is_partial_approval(chain: RosterChain, proposal_sha256: str, plan_sha256: str) -> bool:
    """Return whether the owner has stated that the plan is the proposal with exceptions."""
    return bytes.fromhex(proposal_sha256 + plan_sha256) in list_values(chain, "partial-approval")
