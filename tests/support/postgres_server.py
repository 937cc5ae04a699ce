"""A PostgreSQL server that listens only on a Unix socket in its own temporary directory."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from tests.support.cluster import wait_until

PASSWORD = "s3cretPassw0rd"


def find_program_directory() -> Path | None:
    directories = [os.environ["PATH"], *map(str, Path("/usr/lib/postgresql").glob("*/bin"))]
    path = shutil.which("initdb", path=os.pathsep.join(directories))
    return None if path is None else Path(path).resolve().parent


@contextlib.contextmanager
def run_postgres_server(program_directory: Path) -> Iterator[str]:
    """Yield the superuser's URI. The server's time zone is far from UTC."""
    user = "nobody" if os.geteuid() == 0 else None  # The server refuses to run as root.
    with tempfile.TemporaryDirectory(dir="/tmp") as name:  # That user may not be able to enter TMPDIR.
        directory = Path(name)
        (directory / "password").write_text(PASSWORD)
        for path in (directory, directory / "password") if user else ():
            shutil.chown(path, user)
        options = "--no-sync --no-locale --encoding=UTF8 --auth=scram-sha-256 --pwfile=password -U postgres"
        command = [program_directory / "initdb", *options.split(), "data"]
        subprocess.run(command, cwd=directory, user=user, check=True, stdout=subprocess.DEVNULL)
        command = [program_directory / "postgres", "-D", "data", "-F", "-h", "", "-k", name]
        command += ["--timezone=Pacific/Auckland", "--datestyle=German"]
        with subprocess.Popen(command, cwd=directory, user=user, stderr=subprocess.DEVNULL) as process:
            try:
                pid_path = directory / "data/postmaster.pid"
                wait_until(lambda: pid_path.exists() and "\nready" in pid_path.read_text())
                yield f"postgresql://postgres:{PASSWORD}@/postgres?host={name}"
            finally:
                process.send_signal(signal.SIGQUIT)


@contextlib.contextmanager
def run_transaction_pooler(server_uri: str) -> Iterator[str]:
    """Yield the URI of a PgBouncer that gives consecutive transactions different sessions."""
    from adbc_driver_postgresql.dbapi import connect

    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        if user:
            shutil.chown(name, user)
        Path(name, "pgbouncer.ini").write_text(
            f"[databases]\npostgres = host={server_uri.partition('?host=')[2]} "
            f"user=postgres password={PASSWORD}\n"
            f"[pgbouncer]\nunix_socket_dir = {name}\nlisten_port = 5432\nauth_type = any\n"
            "pool_mode = transaction\nserver_round_robin = 1\n"
        )
        with subprocess.Popen(
            ["pgbouncer", "pgbouncer.ini"], cwd=name, user=user, stderr=subprocess.DEVNULL
        ) as process:
            try:
                wait_until(Path(name, ".s.PGSQL.5432").exists)
                uri = f"postgresql://postgres@/postgres?host={name}"
                with contextlib.ExitStack() as stack:  # Each open transaction adds a session to the pool.
                    for _ in range(5):
                        cursor = stack.enter_context(
                            stack.enter_context(connect(uri, autocommit=True)).cursor()
                        )
                        cursor.adbc_statement.set_sql_query("BEGIN")
                        cursor.adbc_statement.execute_update()
                        stack.callback(cursor.execute, "COMMIT")
                yield uri
            finally:
                process.kill()


def execute_statements(uri: str, *statements: str) -> None:
    from adbc_driver_postgresql.dbapi import connect

    with connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
        for statement in statements:
            cursor.execute(statement)
