"""Replaces the old addresses and serials of moved nodes in the roster of their organisation's own log."""

from pathlib import Path

from msgspec.structs import replace

from egressgate.admin.roster_changes import RosterEditor
from egressgate.aggregator.config import OperatorConfig
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Enrolment, Roster, Witness
from egressgate.ledger.service_proposal import get_key_name
from egressgate.provision.layout import NodeLayout, SiteLayout, VendorLayout
from egressgate.provision.organisation import get_replica_config_type
from egressgate.provision.vendor import load_vendor_key, load_vendor_record
from egressgate.transport.config import load_config


def update_roster_urls(config_file: Path, timeout_seconds: float) -> Roster:
    """Log the present URLs of the organisation's witnesses and the model log's mirror, and new serials."""
    editor = RosterEditor(config_file, timeout_seconds)
    layout, chain = editor.organisation.layout, editor.get_chain()
    roster = chain.roster
    if (enrolment := _update_enrolment(layout, chain)) != chain.enrolment:
        vendor_key = load_vendor_key(load_config(config_file, OperatorConfig), enrolment.vendor_key)
        roster = editor.set_enrolment(enrolment.sign_note(vendor_key)).roster
    witnesses = _update_witnesses(layout, chain)
    if isinstance(layout, VendorLayout):  # `vendor replace-witness` changes a key.
        groups = load_vendor_record(config_file.parent).witness_groups
        keys = {get_key_name(witness): witness.key for group in groups for witness in group}
        witnesses = tuple(replace(each, key=keys.get(get_key_name(each), each.key)) for each in witnesses)
    if witnesses != chain.roster.witnesses:
        roster = editor.set_witnesses(witnesses, chain.roster.witness_threshold).roster
    return update_roster_serials(editor, roster)


def update_roster_serials(editor: RosterEditor, roster: Roster) -> Roster:
    """Log the serials from the replicas' `peer_serials`, unless `roster` has them."""
    organisation, serials = editor.organisation, [replica.serial for replica in roster.replicas]
    highest_serials = serials
    for node in organisation.layout.list_replicas():
        if (path := organisation.get_config_file(node)).exists():
            configured = load_config(path, get_replica_config_type(node)).peer_serials or serials
            highest_serials = list(map(max, highest_serials, configured))
    return roster if highest_serials == serials else editor.raise_serials(highest_serials).roster


def _update_witnesses(layout: SiteLayout | VendorLayout, chain: RosterChain) -> tuple[Witness, ...]:
    nodes = {f"{layout.name}/{node.directory_name}": node for node in layout.list_nodes()}  # By key name.
    return tuple(
        replace(witness, url=_update_url(witness.url, node))
        if (node := nodes.get(get_key_name(witness)))
        else witness
        for witness in chain.roster.witnesses
    )


def _update_enrolment(layout: SiteLayout | VendorLayout, chain: RosterChain) -> Enrolment:
    if isinstance(layout, SiteLayout) or (mirror := chain.enrolment.mirror) is None:
        return chain.enrolment
    nodes = [node for node in layout.list_nodes() if node.group == mirror.shard]
    return replace(chain.enrolment, mirror=replace(mirror, urls=tuple(map(_update_url, mirror.urls, nodes))))


def _update_url(url: str, node: NodeLayout) -> str:
    """A direct URL that is still correct stays: the auditors of earlier sites may reach no other."""
    return url if url == node.address.url else node.url
