"""Detects that a version can never be recomputed, because a payload that it used was lost afterwards."""

from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.release_reader import open_release_store, read_releases
from egressgate.aggregator.session import Session
from egressgate.errors import NotFoundError
from egressgate.lineage.version_payload import FleetUsage


async def check_lost_payloads(session: Session, payload: FleetUsage, read: SiteRead) -> None:
    """Raise `NotFoundError` if an entry after the site's ranges in `payload` logs a missing file as lost."""
    if not read.missing_file_positions:
        return
    usage = next(each for each in payload.sites if each.slot == read.slot)
    later_read = SiteRead(read.slot, read.enrolment, list(usage.frontiers), includes_files=False)
    with open_release_store() as store:
        later_reads, _ = await read_releases(session, [later_read], store)
    releases = later_reads[read.slot].releases
    if releases and (positions := read.missing_file_positions & releases.lost_positions):
        generation, index = min(positions)
        raise NotFoundError(
            f"{read.enrolment.site}: this version needs the payload of entry {index} of generation "
            f"{generation}, and the site has since logged its loss"
        )
