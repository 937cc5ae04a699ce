"""Checks that the gate's own firewall and proxy admit the shard and the witnesses of a service proposal."""

import asyncio

from egressgate.api.proposals import OutboundAuthorities, ProbeFailures, ProbeRequest
from egressgate.errors import EgressGateError
from egressgate.gate.periods import GateLog
from egressgate.ledger.service_proposal import substitute_witnesses, verify_service_proposal
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def list_outbound_authorities(log: GateLog) -> OutboundAuthorities:
    return OutboundAuthorities(certificates=log.environment.list_outbound_authorities())


async def probe_proposal(log: GateLog, request: ProbeRequest) -> ProbeFailures:
    """Complete a TLS handshake with each new URL. No roster approves it yet, so no request is sent."""
    await log.confirm_leadership()
    chain = log.store.state.chain
    proposal = verify_service_proposal(request.proposal, chain)
    urls = {
        *proposal.parse_mirror().urls,
        *(each.url for each in substitute_witnesses(chain, proposal.witnesses)),
    }
    urls -= {*chain.list_mirrors()[-1].urls, *(each.url for each in chain.roster.witnesses)}

    async def find_failure(url: str) -> str | None:
        try:
            await log.environment.check_connection(url, CALL_TIMEOUT_SECONDS)
        except EgressGateError as error:
            return f"from the gate, {error}"
        return None

    return ProbeFailures(failures=list(filter(None, await asyncio.gather(*map(find_failure, sorted(urls))))))
