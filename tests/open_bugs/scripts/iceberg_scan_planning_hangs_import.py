"""`outcomes import --iceberg` never ends if a REST catalog that plans scans itself becomes silent.

Promise (docs/importing.md): a catalog that is silent for 60 s gives exit code 75.
Trigger: the catalog returns the table, and does not answer the request for a scan's plan. `control` answers it.
Cause: only `_load_catalog_table` (releaser/importing/iceberg.py) has a timeout. With server-side planning, `scan.plan_files()` in
`read_rows` sends further requests, which have none.
"""

import json
import os
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from public_support import (
    EXECUTABLE,
    IS_CONTROL,
    WINDOW,
    build_rows,
    create_iceberg_table,
    require_condition,
    run_scenario,
)
from support import HOST

TIMEOUT_SECONDS = 90
TABLE_PATH = "/v1/{prefix}/namespaces/{namespace}/tables/{table}"
CONFIG = {
    "defaults": {},
    "overrides": {"scan-planning-mode": "server"},
    "endpoints": [f"GET {TABLE_PATH}", f"POST {TABLE_PATH}/plan"],
}


def build_plan_reply(table):
    files = [
        {
            "content": "data",
            "spec-id": 0,
            "partition": [],
            "file-path": task.file.file_path,
            "file-format": "parquet",
            "file-size-in-bytes": task.file.file_size_in_bytes,
            "record-count": task.file.record_count,
        }
        for task in table.scan().plan_files()
    ]
    return {"status": "completed", "plan-id": "1", "file-scan-tasks": [{"data-file": each} for each in files]}


def check_scenario(root):
    table = create_iceberg_table(root / "lake", (rows := build_rows(range(100))).schema)
    table.append(rows)
    is_plan_requested, is_finished = threading.Event(), threading.Event()

    class CatalogHandler(BaseHTTPRequestHandler):
        def send_json(self, value):
            self.send_response(200)
            self.send_header("Content-Length", str(len(body := json.dumps(value).encode())))
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            metadata = json.loads(table.metadata.model_dump_json())
            reply = {"metadata-location": table.metadata_location, "metadata": metadata}
            self.send_json(CONFIG if self.path.startswith("/v1/config") else reply)

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            is_plan_requested.set()
            if IS_CONTROL:
                self.send_json(build_plan_reply(table))
            else:
                is_finished.wait()

        def log_message(self, *_arguments):
            pass

    with ThreadingHTTPServer((HOST, 0), CatalogHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        os.environ["PYICEBERG_CATALOG__REST__URI"] = f"http://{HOST}:{server.server_port}"
        options = f"--iceberg legal.tasks --catalog rest --window {WINDOW} --window-column day".split()
        command = [EXECUTABLE, "outcomes", "import", *options, "--output", root / "outcomes"]
        try:
            exit_code = subprocess.run(command, timeout=TIMEOUT_SECONDS).returncode
        except subprocess.TimeoutExpired:
            exit_code = None
        finally:
            is_finished.set()
            server.shutdown()
    require_condition(is_plan_requested.is_set(), "the import requested a plan")
    expected_code = 0 if IS_CONTROL else 75
    actual = f"no exit within {TIMEOUT_SECONDS} s" if exit_code is None else f"exit code {exit_code}"
    return exit_code == expected_code, f"exit code {expected_code}", actual


run_scenario(check_scenario)
