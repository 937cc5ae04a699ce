"""`node exclude`: lets the running majority of a replica group continue without a member."""

from pathlib import Path

import msgspec

from egressgate.admin.moves import find_node
from egressgate.admin.roster_changes import RosterEditor
from egressgate.api.exclusion import EXCLUDE_MEMBER, ExclusionRequest, MembershipReport
from egressgate.authorization.replica_serials import refuse_replaced_replicas
from egressgate.errors import InputError, NotFoundError, UpgradeNeededError
from egressgate.node.event_loop import run_event_loop
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_internal_client


class ExclusionResult(msgspec.Struct, frozen=True, kw_only=True):
    node: str
    group: str
    excluded: list[str]  # The names of all excluded members, because each silent one is excluded too.


def exclude_node(config_file: Path, name: str, timeout_seconds: float) -> ExclusionResult:
    """State that no running member of the node's group has a restored disk, and exclude the node.

    `config_file` is `owner.toml` or `operator.toml`.
    """
    editor = RosterEditor(config_file)
    organisation = editor.organisation
    layout, tls = organisation.layout, organisation.get_tls_config(organisation.client_roles[0])
    node = find_node(layout, name)
    if node.role not in ("gate", "model-log", "shard") or node.group is None:
        raise InputError(
            f"{node.name} is no replica of a gate, a shard or the model log, so no group awaits it"
        )
    members = [member for member in layout.list_nodes() if member.group == node.group]

    async def send_request() -> MembershipReport:
        async with create_internal_client(tls, [node.role]) as connections:
            # No roster lists a shard's replicas.
            http = refuse_replaced_replicas(
                connections, lambda: None if node.role == "shard" else editor.read_archived_chain()
            )
            group = GroupClient(http, [member.address.url for member in members if member != node])
            return await group.call(
                EXCLUDE_MEMBER, ExclusionRequest(member_id=node.member_id), timeout_seconds
            )

    try:
        report = run_event_loop(send_request())
    except NotFoundError as error:
        raise UpgradeNeededError(
            f"upgrade needed: a replica of {node.group} runs 0.6.0; start or replace {node.name}"
        ) from error
    excluded = [member.name for member in members if member.member_id in report.excluded_ids]
    return ExclusionResult(node=node.name, group=node.group, excluded=excluded)
