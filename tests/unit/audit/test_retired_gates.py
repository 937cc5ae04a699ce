"""The audit of a closed site after its gates are retired."""

import asyncio

import pytest

from egressgate.api.payloads import Chunks
from egressgate.api.shard import READ_MIRROR_CHUNKS
from egressgate.errors import AuthorizationError, ServerCertificateError
from egressgate.ledger.commands import Close, Withdraw
from tests.support.audit_site import (
    GATE_URLS,
    MODEL_URL,
    SHARD_URL,
    TIMEOUT_SECONDS,
    WITNESS_URLS,
    LogView,
    list_checks,
)
from tests.support.site_log import SHARD_KEY
from tests.unit.audit.test_payload_files import FileSite


def close_site(site):
    site.log.append_command(Close())
    site.publish_checkpoint()
    site.deliver_log()


def audit_without_gates(site):
    site.stopped_urls.update(GATE_URLS)
    return site.run_audit()


def test_warnings_and_traffic_of_the_last_complete_audit_remain(site):
    site.journals = [[], [], []]
    close_site(site)
    before, after = site.run_audit(), audit_without_gates(site)
    assert before.verdict == after.verdict == "proven"
    assert any("journal" in each.check for each in before.warnings)
    assert {each.check for each in set(after.warnings) ^ set(before.warnings)} == {"gates-retired"}
    assert after.releases == before.releases


@pytest.mark.parametrize("is_closed", [False, True])
def test_audit_before_the_closure_proves_nothing_later(site, is_closed):
    site.run_audit()
    if is_closed:
        close_site(site)
    assert [audit_without_gates(site).verdict for _ in range(2)] == ["incomplete"] * 2


@pytest.mark.parametrize("urls", [WITNESS_URLS[:2], [SHARD_URL], [MODEL_URL]])
def test_every_other_source_is_still_needed(site, urls):
    close_site(site)
    site.run_audit()
    site.stopped_urls.update(urls)
    assert audit_without_gates(site).verdict == "incomplete"


def test_witnessed_entry_that_the_mirror_lacks_is_incomplete(site):
    close_site(site)
    site.run_audit()
    site.log.append_command(Withdraw())
    site.publish_checkpoint()
    assert audit_without_gates(site).verdict == "incomplete"


@pytest.mark.parametrize("expected_verdict", ["violated", "incomplete"])
def test_stopping_the_gates_improves_no_verdict(site, expected_verdict):
    close_site(site)
    site.run_audit()
    if expected_verdict == "violated":
        site.journal_request(f"{SHARD_URL}/v1/other", b"rows")
    else:
        site.halt_reason = "a witness holds a larger checkpoint"
    assert site.run_audit().verdict == audit_without_gates(site).verdict == expected_verdict


def test_unverifiable_send_outlasts_the_gates_until_the_owner_acknowledges_it(site):
    close_site(site)
    site.journal_request("https://other.example/v1/report", b"query", signed_tree=b"")
    before, after = site.run_audit(), audit_without_gates(site)
    assert before.verdict == after.verdict == "incomplete"
    assert list_checks(after.warnings) == sorted([*list_checks(before.warnings), "gates-retired"])
    assert "unverifiable-send" in list_checks(after.warnings)
    with site.open_auditor() as auditor:
        asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
        auditor.acknowledge_gaps(
            "restore", lambda statements, _: [statements[0].sign_note(site.log.owner_key)]
        )
    report = site.run_audit()
    assert (report.verdict, list_checks(report.acknowledged)) == ("proven", ["unverifiable-send"])


def test_unlogged_roster_outlasts_the_gates(site):
    close_site(site)
    view = site.gate[0]
    notes = (*view.roster_notes, site.log.sign_roster())
    site.witnesses = [LogView([], view.checkpoint, notes)] * len(WITNESS_URLS)
    for report in (site.run_audit(), audit_without_gates(site)):
        assert (report.verdict, "roster-unlogged" in list_checks(report.warnings)) == ("incomplete", True)


def test_only_a_closed_site_tolerates_a_foreign_server_at_the_gate_urls(site):
    def audit_with_error(error):
        def refuse_connection(url, _path):
            if url in GATE_URLS:
                raise error

        site.before_request = refuse_connection
        try:
            return site.run_audit()
        finally:
            site.before_request = lambda *_: None

    site.run_audit()
    with pytest.raises(ServerCertificateError):
        audit_with_error(ServerCertificateError("unknown issuer"))
    close_site(site)
    site.run_audit()
    report = audit_with_error(ServerCertificateError("unknown issuer"))
    assert report.ok and "gates-retired" in list_checks(report.warnings)
    with pytest.raises(AuthorizationError):
        audit_with_error(AuthorizationError("the auditor's certificate is revoked"))


@pytest.mark.parametrize("is_erased", [False, True])
def test_payload_file_is_read_from_the_shard(tmp_path, is_erased):
    site = FileSite(tmp_path).run_nights()
    file = site.get_file(index := site.file_indexes[0])
    payload = None if is_erased else site.log.files[file.sha256]

    async def read_chunks(message, _):
        return Chunks(data=(payload or b"")[file.locate_chunks(range(message.start, message.end))])

    async def fetch_release():
        with site.open_auditor() as auditor:
            await auditor.run_audit(TIMEOUT_SECONDS)
            return await auditor.fetch_release(index, None, 10), await auditor.check_payloads(10)

    site.routers[SHARD_URL].add_signed(READ_MIRROR_CHUNKS, read_chunks, "shard-0", SHARD_KEY)
    close_site(site)
    site.run_audit()
    site.stopped_urls.update(GATE_URLS)
    detail, report = asyncio.run(fetch_release())
    assert (detail.payload, detail.release.is_payload_verified) == (payload, not is_erased)
    assert (report.ok, report.checked_file_count) == (True, not is_erased)
