"""Refuses a version with a usage claim that neither the vendor key nor a shard has signed."""

import functools
from collections.abc import Callable, Sequence

from egressgate.api.usage_evidence import UsageEvidence, batch_claims
from egressgate.errors import RefusedError
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.statement import parse_statement
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.lineage.usage_claims import UsageClaim, UsageConfirmation, list_claims
from egressgate.lineage.version_payload import SiteUsage
from egressgate.modellog.mirror import ModelMirror
from egressgate.node.revocations import REVOCATIONS_FILE_NAME
from egressgate.signedlog.log import SignedLog, refuse_invalid_entry


async def require_evidence(
    log: SignedLog[ModelLedger],
    mirror: ModelMirror,
    sites: Sequence[SiteUsage],
    cursors: Sequence[SiteUsage],
    evidence: UsageEvidence | None,
) -> None:
    """The leader asks its own shard for each claim that `evidence` does not prove."""
    is_enrolled = functools.partial(
        log.environment.get_revocations().is_enrolled,
        configured_key=log.store.state.chain.enrolment.vendor_key,
    )

    def list_unproven_claims() -> list[UsageClaim]:
        claims = list_claims(sites, cursors)
        return select_unproven_claims(claims, evidence, is_enrolled) if evidence else claims

    with refuse_invalid_entry():
        claims = await log.environment.run_in_worker(list_unproven_claims)
    for batch in batch_claims(claims):
        if unproven_sites := await mirror.list_unproven_sites(batch):
            raise RefusedError(
                f"no enrolment or shard confirmation proves the usage record of {unproven_sites[0]}"
            )


def select_unproven_claims(
    claims: list[UsageClaim], evidence: UsageEvidence, is_enrolled: Callable[[Enrolment], bool]
) -> list[UsageClaim]:
    def verify_enrolment(note: str) -> Enrolment:
        signed = parse_statement(note, Enrolment)
        if not is_enrolled(signed.body):
            raise RefusedError(
                f"the vendor of this model log did not enrol {signed.body.site}; after `vendor rotate-key`, "
                f"copy tls/{REVOCATIONS_FILE_NAME} to each replica"
            )
        return signed.verify_signer(signed.body.vendor_key)

    digests = set()
    for enrolment in map(verify_enrolment, evidence.enrolments):
        if enrolment.slot is not None:
            digests.add(UsageClaim(enrolment.slot, enrolment.site, enrolment.origin).compute_digest())
    for note in evidence.confirmations:
        signed = parse_statement(note, UsageConfirmation)
        if (shard := verify_enrolment(signed.body.enrolment).mirror) is not None:
            digests.update(signed.verify_signer(shard.key).claim_digests)
    return [claim for claim in claims if claim.compute_digest() not in digests]
