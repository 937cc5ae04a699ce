"""The readiness, signals and log of `releaser serve`, on a running cluster."""

import datetime
import signal
from pathlib import Path

import pytest

from egressgate.releaser.writer import OutcomeWriter
from tests.support.cluster import TODAY, RunningCluster, wait_until, write_outcomes
from tests.support.object_store import ENVIRONMENT, SECRET_KEY, serve_object_store
from tests.support.releaser import run_releaser

YESTERDAY = TODAY - datetime.timedelta(days=1)


def test_is_ready_only_while_attempts_succeed(cluster: RunningCluster, tmp_path: Path) -> None:
    with run_releaser(cluster, directory=str(tmp_path / "outcomes")) as releaser:
        wait_until(lambda: releaser.read_metrics()["releaser_consecutive_failures"] >= 2)
        assert releaser.fetch_status("/readyz") == 503
        (tmp_path / "outcomes").mkdir()
        wait_until(lambda: releaser.fetch_status("/readyz") == 200)


def test_sighup_loads_the_certificates_and_does_not_end_the_process(
    cluster: RunningCluster, tmp_path: Path
) -> None:
    with run_releaser(cluster, directory=str(tmp_path), retry_interval_seconds=86_400) as releaser:
        wait_until(lambda: releaser.fetch_status("/readyz") == 200)
        releaser.process.send_signal(signal.SIGHUP)
        wait_until(lambda: len(releaser.list_messages("the certificates are loaded")) == 2)
        (releaser.config_file.parent / "releaser/tls/certificate.pem").write_text("damaged")
        releaser.process.send_signal(signal.SIGHUP)
        wait_until(lambda: releaser.fetch_status("/readyz") == 503)
        assert "certificate.pem" in wait_until(lambda: releaser.list_messages("the releaser is not ready"))[0]
        assert releaser.read_metrics()["ready"] == 0


def test_state_directory_keeps_sent_days_across_a_restart(cluster: RunningCluster, tmp_path: Path) -> None:
    (state_directory := tmp_path / "state").mkdir()
    arguments, directory = ("--state-directory", str(state_directory)), str(tmp_path / "outcomes")
    writer = OutcomeWriter(directory, YESTERDAY - datetime.timedelta(days=1))
    writer.mark_complete()
    with run_releaser(cluster, "", *arguments, directory=directory) as releaser:
        wait_until(lambda: releaser.read_metrics()["releaser_days_logged_total"])
    (writer.directory / "late.csv").write_text("contract_id\na\n")
    with run_releaser(cluster, "", *arguments, directory=directory) as releaser:
        wait_until(lambda: releaser.read_metrics()["releaser_days_changed"])
    assert not list(releaser.config_file.parent.rglob("sent-days*.json"))


def test_releases_from_an_object_store_and_logs_no_credential(
    cluster: RunningCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name, value in ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    for age_days, name in ((0, "a.csv"), (1, "a.parquet")):
        writer = OutcomeWriter(tmp_path / "bucket/days", YESTERDAY - datetime.timedelta(days=age_days))
        write_outcomes(writer.directory / name)
        writer.mark_complete()
    with (
        serve_object_store(tmp_path) as url_template,
        run_releaser(cluster, uri=url_template.format("bucket/days"), catch_up_days=2) as releaser,
    ):
        wait_until(lambda: releaser.list_messages(f"window {YESTERDAY} is logged"))
    assert any("is held back: bucket/days" in message for message in releaser.list_messages())
    assert SECRET_KEY not in releaser.log_file.read_text()
    release = cluster.run_release(1, "--query", "tasks")["releases"][0]
    assert (release["duplicate"], release["values"]) == (True, [pytest.approx(10, abs=0.5)])
