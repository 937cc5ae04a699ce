"""Names of the settings that only increase. A stolen certificate could raise one to its maximum."""

from egressgate.ledger.revocation import parse_revocation
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.signedlog.log import SignedLog


def list_setting_names(log: SignedLog[ModelLedger], first_name: str) -> list[str]:
    """Return the names, newest first. Each revocation of the operator's certificate starts a new setting."""
    keys = (key for roster in log.store.state.chain.rosters for key in roster.auditor_keys)
    serials = sorted({serial for _, serial in filter(None, map(parse_revocation, keys))}, reverse=True)
    return [*(f"{first_name}/operator-{serial}" for serial in serials), first_name]
