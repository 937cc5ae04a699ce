"""The customer's side: creating a site's keys, and joining a vendor."""

from pathlib import Path
from typing import Any, Literal

import msgspec

from egressgate.audit.config import AuditorConfig
from egressgate.errors import InputError
from egressgate.ledger.chain import RosterChain, Trust, TrustAnchor
from egressgate.ledger.commands import Action, ActivateFormat, SetBudget
from egressgate.ledger.formats import LOG_FORMAT
from egressgate.ledger.roster import Replica, Witness
from egressgate.owner.archive import Archive
from egressgate.owner.bootstrap import sign_bootstrap
from egressgate.owner.config import AUDITOR_CONFIG_FILE_NAME as AUDITOR_CONFIG_FILE_NAME
from egressgate.owner.config import OwnerConfig
from egressgate.owner.files import read_json_file, write_json_file
from egressgate.owner.policy import build_approval
from egressgate.owner.signer import Signer, create_key_file
from egressgate.owner.token_key import TokenKey
from egressgate.privacy.plan import Plan
from egressgate.provision.enrolment import (
    EnrolmentRequest,
    EnrolmentResponse,
    check_owner_key,
    verify_response,
)
from egressgate.provision.layout import SiteLayout
from egressgate.provision.organisation import Organisation, build_first_roster
from egressgate.releaser.config import ReleaserConfig
from egressgate.transport.config import load_config, write_config

SITE_FILE_NAME = "site.json"
REQUEST_FILE_NAME = "enrolment-request.json"
TRUST_FILE_NAME = "trust.toml"
OWNER_CONFIG_FILE_NAME = "owner.toml"
RELEASER_CONFIG_FILE_NAME = "releaser.toml"
TRAINER_CONFIG_FILE_NAME = "trainer.toml"
UNIT_HASH_KEY_FILE = Path("owner/unit-hash.key")
AUDITOR_KEY_PATH = "auditor/auditor.key"


class SiteRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The layout, and the public halves of the keys that `initialize_site` created."""

    format: Literal[1] = 1
    layout: SiteLayout
    owner_key: str
    auditor_key: str
    replicas: tuple[Replica, ...]
    witness: Witness | None


def load_site_record(directory: Path) -> SiteRecord:
    return read_json_file(directory / SITE_FILE_NAME, SiteRecord)


def load_site(owner_config_file: Path) -> Organisation:
    """Return the site, with the owner's files at the paths that `owner_config_file` names."""
    layout = load_site_record(directory := owner_config_file.parent).layout
    config = load_config(owner_config_file, OwnerConfig)
    signer = Signer(config.key_directory, config.archive_directory)
    return Organisation(directory, layout, administrator_tls=config.tls, owner_signer=signer)


def add_missing_serials_file(owner_config_file: Path) -> None:
    """Give a site that joined before version 0.5.0 the releaser's file, from the owner's archive."""
    site = load_site(owner_config_file)
    if not site.serials_file.exists():
        anchor = load_config(load_config(owner_config_file, OwnerConfig).trust_file, Trust).site
        site.write_replica_serials(Archive(site.signer.archive_directory, anchor).read_chain())


def initialize_site(
    directory: Path, layout: SiteLayout, owner_key: str | TokenKey | None = None
) -> EnrolmentRequest:
    """Create the site's authority, keys and certificates. `owner_key` is a key offline or in a token."""
    if owner_key is not None:
        check_owner_key("owner_key", owner_key)
    site = Organisation(directory, layout)
    with site.create_directory():
        witness_node = layout.get_witness()
        record = SiteRecord(
            layout=layout,
            owner_key=site.signer.register_key(owner_key) if owner_key else site.ensure_owner_key(epoch=0),
            auditor_key=create_key_file(directory / AUDITOR_KEY_PATH, f"{layout.name}/auditor"),
            replicas=tuple(site.create_replica(node, epoch=0, serial=0) for node in layout.list_replicas()),
            witness=site.create_witness(witness_node, is_mandatory=True) if witness_node else None,
        )
        request = EnrolmentRequest(site=layout.name, owner_key=record.owner_key)
        write_json_file(directory / REQUEST_FILE_NAME, request)
        write_json_file(directory / SITE_FILE_NAME, record)
    return request


def join_site(
    directory: Path,
    response_note: str,
    vendor_key: str,
    budget: SetBudget,
    plan: Plan | None,
    clock_file: Path | None = None,
) -> RosterChain:
    """Sign the start of the site's log, and write the configuration of every node and client."""
    # Loading the record first names the cause if this is not a site's directory.
    with Organisation(directory, load_site_record(directory).layout).hold_lock():
        return _join_locked_site(directory, response_note, vendor_key, budget, plan, clock_file)


def _join_locked_site(
    directory: Path,
    response_note: str,
    vendor_key: str,
    budget: SetBudget,
    plan: Plan | None,
    clock_file: Path | None,
) -> RosterChain:
    record = load_site_record(directory)
    site = Organisation(directory, record.layout)
    if (directory / OWNER_CONFIG_FILE_NAME).exists():
        raise InputError(f"site {record.layout.name} has already joined; a second start would fork its log")
    response, enrolment = verify_response(response_note, vendor_key)
    if (enrolment.site, enrolment.owner_key) != (record.layout.name, record.owner_key):
        raise InputError(f"the response enrols {enrolment.site} with {enrolment.owner_key}, not this site")

    roster = build_first_roster(
        enrolment=response.enrolment,
        owner_key=record.owner_key,
        log_key=site.ensure_log_key(enrolment.origin, epoch=0),  # Its name is the origin, unknown until now.
        replicas=record.replicas,
        witnesses=[*response.witnesses, *filter(None, [record.witness])],
        auditor_keys=[record.auditor_key],
    )
    actions: list[tuple[Action, bytes]] = [
        (ActivateFormat(format=LOG_FORMAT), b""),
        (budget, b""),
        *([build_approval(plan)] if plan else []),
    ]
    archive = Archive(site.signer.archive_directory, TrustAnchor(enrolment.origin, record.owner_key))
    bootstrap = sign_bootstrap(site.signer, archive, (), roster, actions)
    chain = archive.extend_chain(bootstrap.roster_notes)

    site.store_outbound_authorities(response.ca_certificate)
    site.install_bootstrap(bootstrap)
    site.write_policy_file(chain)
    site.write_replica_serials(chain)
    if (witness_node := record.layout.get_witness()) is not None:
        peer_urls = tuple(witness.url for witness in response.witnesses)
        site.write_witness_config(witness_node, owner_keys=(record.owner_key,), peer_urls=peer_urls)
    trust = Trust(site=chain.anchor, model_log=response.model_log)
    write_config(directory / TRUST_FILE_NAME, trust, is_secret=False)  # Every client's account reads it.
    _write_client_configs(site, response, clock_file)
    return chain


def _write_client_configs(site: Organisation, response: EnrolmentResponse, clock_file: Path | None) -> None:
    directory = site.directory
    fields: dict[str, Any] = {
        "site": site.layout.name,
        "gate_urls": tuple(node.address.url for node in site.layout.list_replicas()),
        "trust_file": directory / TRUST_FILE_NAME,
        "clock_file": clock_file,
    }
    write_config(
        directory / RELEASER_CONFIG_FILE_NAME, ReleaserConfig(tls=site.get_tls_config("releaser"), **fields)
    )
    auditor_config = AuditorConfig(
        tls=site.get_tls_config("auditor"),
        key_file=directory / AUDITOR_KEY_PATH,
        state_directory=directory / "auditor" / "state",
        model_log_urls=response.model_log_urls,
        outbound=site.create_outbound_config("auditor"),
        **fields,
    )
    write_config(directory / AUDITOR_CONFIG_FILE_NAME, auditor_config)
    # This file is last, because its presence marks the site as joined.
    owner_config = OwnerConfig(
        tls=site.get_tls_config("owner"),
        key_directory=site.signer.key_directory,
        archive_directory=site.signer.archive_directory,
        **fields,
    )
    write_config(directory / OWNER_CONFIG_FILE_NAME, owner_config)
