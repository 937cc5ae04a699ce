"""Each credential permits its own role in its own site, and nothing else."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from egressgate.admin.roster_changes import RosterEditor
from egressgate.aggregator.config import OperatorConfig
from egressgate.api import gate, log, model_log, shard
from egressgate.audit.config import AuditorConfig
from egressgate.errors import AuthorizationError
from egressgate.ledger.commands import Pause, SetBudget
from egressgate.owner.client import Owner
from egressgate.releaser.config import ReleaserConfig
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.config import load_config, load_signing_key, load_signing_keys, write_config
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_internal_client, create_outbound_client
from egressgate.transport.signed import Credentials
from tests.support.cluster import TODAY, run_cli

TIMEOUT_SECONDS = 30
OTHER_SITE = "site-0001"


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    cluster = create_module_cluster(site_count=2)
    cluster.run_release()
    cluster.run_as("operator", "model", "merge", "--label", "first")
    size = cluster.run_as("auditor", "audit")["tree_size"]
    yield cluster
    assert cluster.run_as("auditor", "audit")["tree_size"] == size


def get_tls(cluster, role, site="site-0000"):
    if role == "operator":
        return load_config(cluster.operator_config, OperatorConfig).tls
    return RosterEditor(cluster.get_config("owner", site)).organisation.get_tls_config(role)


def call_gate(cluster, tls, endpoint, message):
    """Call the first site's gate. The client trusts that gate, so any refusal is the server's."""
    config = Owner(cluster.get_config("owner")).config

    async def send_call():
        async with create_internal_client(replace(tls, ca_file=config.tls.ca_file), ["gate"]) as http:
            return await GroupClient(http, config.gate_urls).call(endpoint, message, TIMEOUT_SECONDS)

    return asyncio.run(send_call())


def sign_command(cluster, action, key):
    ledger = call_gate(cluster, get_tls(cluster, "owner"), gate.GET_POLICY, log.Empty()).ledger
    command = ledger.build_command(action)
    return gate.CommandRequest(command=command.sign_note(key))


@pytest.mark.parametrize("role", ["auditor", "owner", "gate-0"])
def test_only_the_releaser_can_release(cluster, tmp_path, role):
    config = load_config(cluster.get_config("releaser"), ReleaserConfig)
    tls = replace(get_tls(cluster, role), ca_file=config.tls.ca_file)  # The serials file is beside it.
    write_config(tmp_path / "releaser.toml", replace(config, tls=tls))
    arguments = ("release", cluster.directory / "outcomes.csv", "--window", TODAY.replace(day=1), "--json")
    result = run_cli(*arguments, "--config", tmp_path / "releaser.toml", expected_exit_code=2)
    assert result.json["error"]["code"] == "forbidden"


@pytest.mark.parametrize("role", ["releaser", "auditor"])
def test_only_the_owners_certificate_submits_even_a_valid_command(cluster, role):
    (owner_key,) = load_signing_keys(Owner(cluster.get_config("owner")).config.key_directory)
    with pytest.raises(AuthorizationError, match="role owner"):
        call_gate(
            cluster, get_tls(cluster, role), gate.SUBMIT_COMMAND, sign_command(cluster, Pause(), owner_key)
        )
    with pytest.raises(AuthorizationError, match="role owner"):
        call_gate(cluster, get_tls(cluster, role), gate.RECOVER_FROM_CHAIN, gate.ChainRecoveryRequest())


def test_releaser_cannot_read_the_log(cluster):
    request = log.LeavesRequest(generation=0, start=0, end=1)
    assert call_gate(cluster, get_tls(cluster, "auditor"), gate.READ_LEAVES, request).leaves
    with pytest.raises(AuthorizationError):
        call_gate(cluster, get_tls(cluster, "releaser"), gate.READ_LEAVES, request)


def test_vendor_cannot_raise_a_cap(cluster):
    vendor_key = load_signing_key(load_config(cluster.operator_config, OperatorConfig).vendor_key_file)
    request = sign_command(cluster, SetBudget(epsilon="1e6", delta="1e-2"), vendor_key)
    for role in ("operator", "owner"):
        with pytest.raises(AuthorizationError):
            call_gate(cluster, get_tls(cluster, role), gate.SUBMIT_COMMAND, request)


def test_site_cannot_read_another_sites_gate(cluster):
    with pytest.raises(AuthorizationError):
        request = log.LeavesRequest(generation=0, start=0, end=1)
        call_gate(cluster, get_tls(cluster, "auditor", OTHER_SITE), gate.READ_LEAVES, request)


@pytest.mark.parametrize("target", ["mirror", "usage"])
def test_site_cannot_read_another_sites_records_at_the_vendor(cluster, target):
    chain = RosterEditor(cluster.get_config("owner")).get_chain()
    model_roster = RosterEditor(cluster.operator_config).get_chain().roster

    async def read_as(site):
        config = load_config(cluster.get_config("auditor", site), AuditorConfig)
        if target == "mirror":
            mirror, endpoint = chain.enrolment.mirror, shard.READ_MIRROR
            urls, audience, reply_key = mirror.urls, mirror.shard, mirror.key
            request = shard.MirrorReadRequest(roster_notes=chain.notes, generation=0, start=0)
        else:
            urls, audience, reply_key = config.model_log_urls, model_roster.origin, model_roster.log_key
            endpoint, request = (
                model_log.READ_LINEAGE,
                model_log.LineageRequest(roster_notes=chain.notes, start=0, end=2),
            )
        key = load_signing_key(config.key_file)
        credentials = Credentials(key, audience, parse_verifier_key(reply_key), random.Random(0))
        async with create_outbound_client(config.outbound) as http:
            return await GroupClient(http, urls, credentials).call(endpoint, request, TIMEOUT_SECONDS)

    asyncio.run(read_as("site-0000"))
    with pytest.raises(AuthorizationError):
        asyncio.run(read_as(OTHER_SITE))


@pytest.mark.parametrize(
    ("role", "arguments"),
    [
        ("auditor", ("release", "outcomes.csv", "--window", TODAY)),
        ("releaser", ("policy", "pause")),
        ("auditor", ("roster", "rotate-key", "log")),
        ("operator", ("policy", "set-budget", "--epsilon", 9)),
        ("owner", ("model", "merge", "--label", "second")),
    ],
)
def test_another_roles_configuration_is_bad_input(cluster, role, arguments):
    assert cluster.run_as(role, *arguments, expected_exit_code=2)["error"]["code"] == "bad-input"
