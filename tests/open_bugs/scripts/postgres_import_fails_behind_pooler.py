"""`outcomes import --sql` fails with exit code 2 behind PgBouncer in transaction mode. It needs
`pgbouncer` on PATH.

Trigger: pool_mode = transaction with five server connections. server_round_robin = 1 stands in for other
clients' load. The import reports "the query failed" (SQLSTATE 26000), or that an existing table "is no
table or view". `control` uses pool_mode = session.
Cause: `open_snapshot` in releaser/importing/postgresql.py runs SET and `_find_table` in autocommit mode.
ADBC prepares and executes each statement in separate round trips, which the pooler sends to different
server connections.
"""

import os
import shutil
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from adbc_driver_postgresql.dbapi import connect
from public_support import (
    IS_CONTROL,
    WINDOW,
    describe_import,
    execute_statements,
    find_free_port,
    import_window,
    is_listening,
    is_refusal,
    require_condition,
    run_postgres_server,
    run_scenario,
)
from support import HOST, wait_until

SERVER_CONNECTION_COUNT = 5
POOLER_CONFIG = """[databases]
postgres = host={host} port={server_port} user=postgres
[pgbouncer]
listen_addr = {host}
listen_port = {port}
unix_socket_dir =
auth_type = any
pool_mode = {pool_mode}
server_round_robin = 1
"""


def open_server_connections(uri):
    """Keep SERVER_CONNECTION_COUNT transactions open at once, and then leave their connections idle in the pool."""
    with ExitStack() as stack:
        for _ in range(SERVER_CONNECTION_COUNT):
            cursor = stack.enter_context(stack.enter_context(connect(uri, autocommit=True)).cursor())
            cursor.adbc_statement.set_sql_query("BEGIN")
            cursor.adbc_statement.execute_update()
            stack.callback(cursor.execute, "COMMIT")


def check_scenario(root):
    program = require_condition(
        shutil.which("pgbouncer", path=f"{os.environ['PATH']}:/usr/sbin"), "pgbouncer is installed"
    )
    user, port, pool_mode = (
        "nobody" if os.geteuid() == 0 else None,
        find_free_port(),
        "session" if IS_CONTROL else "transaction",
    )
    with run_postgres_server() as uri, tempfile.TemporaryDirectory() as name:
        execute_statements(
            uri,
            f"CREATE TABLE tasks AS SELECT date '{WINDOW}' AS day, generate_series(1, 100) AS contract_id",
        )
        Path(name).chmod(0o755)
        config_file = Path(name, "pgbouncer.ini")
        config_file.write_text(
            POOLER_CONFIG.format(host=HOST, server_port=urlsplit(uri).port, port=port, pool_mode=pool_mode)
        )
        with subprocess.Popen([program, config_file], user=user, stderr=subprocess.DEVNULL) as process:
            try:
                require_condition(wait_until(lambda: is_listening(port)), "PgBouncer accepts connections")
                pooler_uri = f"postgresql://postgres@{HOST}:{port}/postgres"
                open_server_connections(pooler_uri)
                result = import_window(root / "outcomes", "--sql", pooler_uri, "--table", "tasks")
            finally:
                process.kill()
    is_correct = result.get("row_count") == 100 or (
        is_refusal(result) and "pool" in result["error"]["message"]
    )
    return is_correct, "row_count=100, or a refusal that names the connection pooler", describe_import(result)


run_scenario(check_scenario)
