"""The final audit of `site close`."""

import asyncio
import contextlib

from egressgate.admin import closure
from egressgate.ledger.commands import Close


def test_final_audit_waits_for_the_receipt_of_the_close_entry(site, tmp_path, monkeypatch):
    site.log.append_command(Close())
    site.publish_checkpoint()
    verdicts = []
    with site.open_auditor() as auditor:

        async def audit_and_deliver(run_audit=auditor.run_audit):
            report = await run_audit()
            verdicts.append(report.verdict)
            if len(verdicts) == 1:
                site.deliver_log()
            return report

        monkeypatch.setattr(auditor, "run_audit", audit_and_deliver)
        monkeypatch.setattr(closure, "open_auditor", lambda _: contextlib.nullcontext(auditor))
        monkeypatch.setattr(closure, "MAX_BACKOFF_SECONDS", 0)
        asyncio.run(asyncio.wait_for(closure._export_final_bundle(site.config, tmp_path / "bundle"), 60))
    assert verdicts == ["proven"] * 2
