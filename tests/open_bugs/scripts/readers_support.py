"""Shared by the outcome-file scripts: a one-site cluster, `egressgate release` and `releaser serve`."""

import datetime
import json
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import contextmanager, suppress
from pathlib import Path

from support import EXECUTABLE, run_cli, wait_until

COUNT_PLAN = 'privacy_unit = "contract_id"\n[[query]]\nname = "tasks"\nkind = "count"\nclip_norm = 1.0\n'
TOLERANCE = 2.0  # More than 10 standard deviations of the noise at clip_norm 1.
MAX_RESIDENT_MIB = 6144  # A releaser above this size is killed, to protect the machine.


def format_query(name, kind, **fields):
    lines = [
        f"{key} = {json.dumps(value)}"
        for key, value in {"name": name, "kind": kind, "clip_norm": 1.0, **fields}.items()
    ]
    return "[[query]]\n" + "\n".join(lines) + "\n"


def is_close(value, expected):
    return value is not None and abs(value - expected) <= TOLERANCE


def read_peak_resident_mib(pid):
    with suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024
    return 0


class Site:
    """`day_directory` is yesterday's directory under `schedule.directory`."""

    def __init__(self, root):
        self.root, self.site_directory = root, root / "cluster/sites/site-0000"
        self.config_path = self.site_directory / "releaser.toml"
        self.today = datetime.datetime.now(datetime.UTC).date()
        self.window = str(self.today - datetime.timedelta(1))
        self.day_directory = root / "days" / self.window
        self.day_directory.mkdir(parents=True)

    def run_release(self):
        """Release `day_directory` under today's window. Add `exit_code`, `peak_mib` and `total` to the report."""
        command = [
            EXECUTABLE,
            "release",
            self.day_directory,
            "--window",
            str(self.today),
            "--json",
            "--config",
            self.config_path,
        ]
        start_time, peak_mib = time.monotonic(), 0
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

        def monitor_memory():
            nonlocal peak_mib
            while process.returncode is None:
                peak_mib = max(peak_mib, read_peak_resident_mib(process.pid))
                if peak_mib > MAX_RESIDENT_MIB or time.monotonic() - start_time > 300:
                    process.kill()
                time.sleep(0.01)

        threading.Thread(target=monitor_memory, daemon=True).start()
        report = json.loads(process.communicate()[0] or "{}")
        total = round(report["releases"][0]["values"][0], 1) if process.returncode == 0 else None
        seconds = round(time.monotonic() - start_time, 1)
        print(
            f"release: exit code {process.returncode} after {seconds} s, total {total}, peak {peak_mib} MiB,",
            str((report.get("error") or {}).get("message") or report.get("warnings"))[-300:],
        )
        return report | {
            "exit_code": process.returncode,
            "peak_mib": peak_mib,
            "total": total,
            "seconds": seconds,
        }

    def run_scheduler(self, timeout_seconds=60):
        """Run `releaser serve` until the day is logged or held back twice. Return the first query's first value or None."""
        (self.day_directory / "_SUCCESS").touch()
        log_path = self.root / "releaser.log"
        with log_path.open("w") as log_file:
            process = subprocess.Popen(
                [EXECUTABLE, "releaser", "serve", "--config", self.config_path], stderr=log_file
            )

        def is_finished():
            text = log_path.read_text()
            return f"{self.window} is logged" in text or text.count(f"{self.window} is held back") >= 2

        try:
            if not wait_until(is_finished, timeout_seconds):
                raise TimeoutError(f"no result within {timeout_seconds} s: {log_path.read_text()[-500:]}")
        finally:
            process.kill()
            process.wait()
        self.log_records = [json.loads(line) for line in log_path.read_text().splitlines()]
        warnings = sorted(
            {record["message"][-220:] for record in self.log_records if record["level"] != "info"}
        )
        auditor_options = "--config", self.site_directory / "auditor.toml"
        rows = [row for row in run_cli("audit", *auditor_options)["releases"] if row["window"] == self.window]
        index = min((row["index"] for row in rows), default=None)
        total = (
            None
            if index is None
            else round(run_cli("audit", "show", index, *auditor_options)["values"][0], 1)
        )
        print(f"releaser serve: total {total}, warnings {warnings}")
        return total


@contextmanager
def start_site(plan=COUNT_PLAN, retry_interval_seconds=4, **settings):
    """`settings` are top-level keys of releaser.toml."""
    with tempfile.TemporaryDirectory() as name:
        site = Site(Path(name))
        (site.root / "plan.toml").write_text(plan)
        directory_options = "--dir", site.root / "cluster"
        try:
            options = (
                "--sites",
                1,
                "--plan",
                site.root / "plan.toml",
                "--epsilon",
                1000,
                "--runs-per-period",
                2,
            )
            result = run_cli("cluster", "up", *directory_options, *options)
            if result["exit_code"]:
                raise RuntimeError(f"cluster up failed: {result}")
            lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
            schedule = f'\n[schedule]\ncompletion = "success-file"\ndirectory = "{site.root / "days"}"\nsend_time = 00:00:00\nretry_interval_seconds = {retry_interval_seconds}\n'
            other_lines = [
                line
                for line in site.config_path.read_text().splitlines(True)
                if line.partition(" = ")[0] not in settings
            ]
            site.config_path.write_text(lines + "".join(other_lines) + schedule)
            yield site
        finally:
            run_cli("cluster", "down", *directory_options)


def check_both_commands(site, expected):
    """Both commands must release `expected` as the first query's first value."""
    report, scheduled_total = site.run_release(), site.run_scheduler()
    release_text = f"exit code {report['exit_code']}" if report["total"] is None else report["total"]
    summary = f"expected {expected} from both commands; got {release_text} from release and {'a held-back day' if scheduled_total is None else scheduled_total} from releaser serve"
    return is_close(report["total"], expected) and is_close(scheduled_total, expected), summary


def check_memory(site, limit_mib=1024):
    report = site.run_release()
    if report["exit_code"] and report["peak_mib"] <= limit_mib:
        raise RuntimeError(f"release failed: {report}")
    return report[
        "peak_mib"
    ] <= limit_mib, f"expected a peak resident size of at most {limit_mib} MiB; got {report['peak_mib']} MiB"


def run_script(run_case):
    """Exit with 0 if `run_case(is_control)` passes, 1 if it fails, and 2 if it raises."""
    try:
        is_passed, summary = run_case(sys.argv[1:] == ["control"])
    except Exception:
        traceback.print_exc()
        print("expected a completed set-up; got an exception")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_passed else 1)
