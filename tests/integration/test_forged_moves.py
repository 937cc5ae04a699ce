"""A move that the vendor has not signed for a site does not block its `gate recover`."""

from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.session import Session, run_operation
from egressgate.api.restores import FINISH_MODEL_RECOVERY, READ_SITE_MOVES, SiteMoves
from egressgate.api.witness import LogQuery
from egressgate.provision.vendor import load_vendor_key
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.config import load_config
from tests.integration.test_proposals import read_chain
from tests.support.cluster import RunningCluster


def test_forged_moves_are_ignored(cluster: RunningCluster) -> None:
    cluster.run_release(1)
    enrolment, other_key = read_chain(cluster).enrolment, generate_signing_key("other", KeyType.ED25519)
    vendor_key = load_vendor_key(load_config(cluster.operator_config, OperatorConfig))
    mirror = replace(enrolment.mirror, key=other_key.verifier.encode(), urls=("https://127.0.0.1:1",))
    move = replace(enrolment, mirror=mirror)
    # The model log cannot tell that the last one, which a leaked vendor key has signed, is another site's.
    notes = (
        move.sign_note(other_key),
        replace(move, vendor_key=other_key.verifier.encode()).sign_note(other_key),
        replace(move, owner_key=other_key.verifier.encode()).sign_note(vendor_key),
    )

    async def store_moves(session: Session) -> SiteMoves:
        await session.model_log_client.call_leader(FINISH_MODEL_RECOVERY, SiteMoves(enrolments=notes))
        return await session.model_log_client.call_leader(READ_SITE_MOVES, LogQuery(origin=enrolment.origin))

    assert run_operation(cluster.operator_config, store_moves, 60).enrolments == notes[-1:]
    cluster.run_as("owner", "gate", "recover")
