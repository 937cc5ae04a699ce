"""What every command has in common."""

import contextlib
import importlib
import importlib.metadata
import json
import os
import signal
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest
import typer

from egressgate.cli import main
from egressgate.cli.audit_options import write_output_file
from egressgate.cli.common import escape_text, format_table, print_json, print_text
from egressgate.errors import RefusedError, UnavailableError, VerificationError

SITE_INIT_ARGUMENTS = ("site", "init", "--name", "acme", "--replicas", "g0:7400,g1:7400,g2:7400")
VENDOR_INIT_ARGUMENTS = (
    *("vendor", "init", "--name", "vendor.example", "--witnesses", "w0:7400,w1:7400,w2:7400,w3:7400"),
    *("--shard", "s0:7400,s1:7400,s2:7400", "--model-log", "m0:7400,m1:7400,m2:7400"),
)


def list_command_paths():
    def walk_command(path, command):
        subcommands = getattr(command, "commands", {})
        if not subcommands or command.invoke_without_command:
            yield path
        for name, subcommand in subcommands.items():
            yield from walk_command((*path, name), subcommand)

    for name in main.COMMAND_SUMMARIES:
        app = importlib.import_module(f"egressgate.cli.{name}").app
        yield from walk_command((name,), typer.main.get_command(app))


def test_every_command_has_help_with_its_own_example(capsys):
    paths = list(list_command_paths())
    assert ("cluster", "up") in paths
    for path in paths:
        assert main.run_command([*path, "--help"]) == 0
        assert f"egressgate {' '.join(path)}" in capsys.readouterr().out.partition("Example:")[2], path


@pytest.mark.parametrize(
    "arguments", [["--help"], ["verify", "--help"], ["cluster", "--help"], ["policy", "--help"]]
)
def test_light_commands_import_neither_numpy_nor_pyarrow(arguments):
    program = (
        f"import sys; from egressgate.cli.main import run_command; run_command({arguments});"
        "sys.exit(' '.join({'numpy', 'pyarrow'} & set(sys.modules)) or None)"
    )
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize(
    "arguments",
    [
        ["absent"],
        ["policy"],
        ["policy", "show"],
        ["policy", "show", "--config", "absent-\udcff.toml"],
        ["cluster", "status", "--unknown"],
        ["cluster", "up", "--dir", "run", "--sites", "many"],
    ],
)
def test_usage_error_is_one_json_object_with_exit_code_2(capsys, monkeypatch, arguments):
    monkeypatch.delenv("EGRESSGATE_CONFIG", raising=False)
    assert main.run_command([*arguments, "--json"]) == 2
    output = capsys.readouterr()
    assert json.loads(output.out)["error"]["code"] == "bad-input"
    assert output.err.startswith("error: ")


def test_error_after_a_result_adds_no_second_object(capsys, monkeypatch):
    def print_then_fail(_):
        print_json({"partial": True})
        raise RefusedError("the budget is spent")

    monkeypatch.setattr(main, "_dispatch_command", print_then_fail)
    assert main.run_command(["--json"]) == 3
    assert json.loads(capsys.readouterr().out) == {"partial": True}


def test_interrupted_command_prints_one_json_object(capsys, monkeypatch):
    def raise_interrupt(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr("egressgate.cli.audit.load_config", raise_interrupt)
    assert main.run_command(["audit", "--config", "auditor.toml", "--json"]) == 130
    assert json.loads(capsys.readouterr().out)["error"]["code"] == "interrupted"


def test_internal_error_is_not_a_failed_verification_and_shows_no_locals(capsys, monkeypatch):
    def fail_with_local(_):
        total = 123_456 * 7
        raise KeyError(type(total))

    monkeypatch.setattr(main, "_dispatch_command", fail_with_local)
    assert main.run_command(["--json"]) == main.INTERNAL_ERROR_EXIT_CODE
    output = capsys.readouterr()
    assert json.loads(output.out)["error"]["code"] == "internal"
    assert "fail_with_local" in output.err and "864192" not in output.err


def test_text_cannot_drive_the_terminal(capsys):
    text = "[red]é\x1b[2J\x9b\r\u202e"
    assert escape_text(text) == r"[red]é\x1b[2J\x9b\r\u202e"
    assert format_table(("A",), [("one\ntwo",)]) == "A\none\\ntwo"
    print_text(text)
    print_json({"name": text})
    text_line, json_line = capsys.readouterr().out.splitlines()
    assert text_line.isprintable() and json_line.isascii()
    assert json.loads(json_line) == {"name": text}


def test_json_output_escapes_exactly_like_the_standard_library(capsys):
    result = {"\x7f\\": ["\U0001f512\\é", 2**62, 0.1, None]}
    print_json(result)
    assert capsys.readouterr().out == json.dumps(result) + "\n"


def test_version_option_prints_the_installed_version(capsys):
    assert main.run_command(["--version"]) == 0
    assert capsys.readouterr().out == f"egressgate {importlib.metadata.version('egressgate')}\n"


@pytest.mark.parametrize(
    ("errors", "exit_code"),
    [
        ([FileNotFoundError("clock")], 2),
        ([RefusedError("paused"), KeyError()], 70),
        ([UnavailableError("timeout"), VerificationError("fork", "two roots")], 1),
    ],
)
def test_error_in_a_task_group_keeps_its_exit_code(monkeypatch, errors, exit_code):
    def raise_group(_):
        raise ExceptionGroup("tasks", errors)

    monkeypatch.setattr(main, "_dispatch_command", raise_group)
    assert main.run_command([]) == exit_code


def test_interrupt_during_the_import_prints_one_json_object(capsys, monkeypatch):
    def raise_interrupt(_):
        raise KeyboardInterrupt

    monkeypatch.setattr(main, "import_frozen_module", raise_interrupt)
    with contextlib.suppress(KeyboardInterrupt):  # It would end the test run.
        assert main.run_command(["release", "--json"]) == 130
    assert json.loads(capsys.readouterr().out)["error"]["code"] == "interrupted"


def test_closed_standard_streams_are_opened_on_the_null_device():
    program = (
        "import sys; from egressgate.cli import main;"
        "main.run_command = lambda _: [each.fileno() for each in (sys.stdin, sys.stdout, sys.stderr)]"
        " != [0, 1, 2]; main.run_cli()"
    )
    command = ["sh", "-c", 'exec "$0" -c "$1" <&- >&- 2>&-', sys.executable, program]
    assert subprocess.run(command).returncode == 0


def test_character_outside_the_encoding_of_stdout_is_escaped(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONIOENCODING", "latin-1")
    command = [sys.executable, "-m", "egressgate", *SITE_INIT_ARGUMENTS, "--dir", tmp_path / "\u2014"]
    assert rb"\u2014" in subprocess.run(command, capture_output=True, check=True).stdout


def test_undecodable_path_is_replaced_in_json(capsys):
    print_json({"path": Path("é\udce9"), "note": "\udce9"})
    assert json.loads(capsys.readouterr().out) == {"path": "é?", "note": "?"}


@pytest.mark.parametrize("option", ["--listen-host", "--metrics-host"])
@pytest.mark.parametrize(("host", "exit_code"), [("127.0.0.1:9464", 2), ("[::]", 2), ("::", 0), ("", 0)])
def test_bind_host_is_checked_before_any_key_is_created(tmp_path, option, host, exit_code):
    directory = tmp_path / "acme"
    assert main.run_command([*SITE_INIT_ARGUMENTS, "--dir", str(directory), option, host]) == exit_code
    assert directory.exists() == (exit_code == 0)


@pytest.mark.parametrize(
    "arguments",
    [
        (*SITE_INIT_ARGUMENTS, "--dir", "acme", "--listen-host"),
        (*SITE_INIT_ARGUMENTS, "--dir", "acme", "--metrics-host"),
        (*SITE_INIT_ARGUMENTS, "--dir", "acme", "--runtime-root"),
        (*SITE_INIT_ARGUMENTS, "--dir", "acme", "--proxy"),
        ("site", "join", "response.txt", "--dir", "acme", "--vendor-key", "key", "--period"),
        ("verify", "bundle.jsonl", "--trust", "trust.toml", "--html", "report.html", "--query"),
    ],
)
def test_undecodable_option_is_bad_input(tmp_path, monkeypatch, capsys, arguments):
    monkeypatch.chdir(tmp_path)
    assert main.run_command([*arguments, "\udcff"]) == 2
    assert f"'{arguments[-1]}': must be valid UTF-8" in capsys.readouterr().err
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("arguments", [["--help"], ["cluster", "up", "--help"]])
def test_help_into_a_closed_pipe_is_not_a_failed_verification(arguments):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with os.fdopen(write_descriptor, "wb") as pipe:
        assert subprocess.run([sys.executable, "-m", "egressgate", *arguments], stdout=pipe).returncode == 75


@pytest.mark.parametrize(
    ("arguments", "function_name"),
    [(SITE_INIT_ARGUMENTS, "site.write_json_file"), (VENDOR_INIT_ARGUMENTS, "vendor.write_vendor_record")],
)
def test_init_can_be_repeated_after_a_write_error(tmp_path, arguments, function_name):
    arguments = [*arguments, "--dir", str(tmp_path)]
    with mock.patch(f"egressgate.provision.{function_name}", side_effect=OSError("the disk is full")):
        assert main.run_command(arguments) == 2
    assert main.run_command(arguments) == 0
    expected_paths = set(tmp_path.rglob("*"))
    assert main.run_command(arguments) == 2
    assert set(tmp_path.rglob("*")) == expected_paths


@pytest.mark.parametrize("arguments", [SITE_INIT_ARGUMENTS, VENDOR_INIT_ARGUMENTS])
def test_init_keeps_the_files_of_a_concurrent_init(tmp_path, arguments):
    arguments = [*arguments, "--dir", str(tmp_path)]
    assert main.run_command(arguments) == 0
    expected_files = {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
    # The emptiness check precedes the other command's first write.
    with mock.patch.object(Path, "iterdir", side_effect=[[], list(tmp_path.iterdir())]):
        assert main.run_command(arguments) == 2
    assert {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()} == expected_files


def test_symbolic_link_loop_is_bad_input(tmp_path):
    (path := tmp_path / "loop").symlink_to(path)
    assert main.run_command(["cluster", "status", "--dir", str(path)]) == 2


def test_unbuffered_stdout_keeps_the_rest_of_an_interrupted_write():
    program = (
        "from egressgate.cli import common, main;"
        "main.run_command = lambda _: common.print_text('x' * 2**22); main.run_cli()"
    )
    with subprocess.Popen([sys.executable, "-u", "-c", program], stdout=subprocess.PIPE) as process:
        output = process.stdout.read(1)
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        process.send_signal(signal.SIGCONT)
        output += process.stdout.read()
    assert len(output) == 2**22 + 1


@pytest.mark.parametrize("is_unbuffered", ["", "1"])
def test_failed_write_is_not_repeated_at_exit(is_unbuffered, monkeypatch):
    monkeypatch.setenv("PYTHONUNBUFFERED", is_unbuffered)
    with Path("/dev/full").open("wb") as output:
        assert subprocess.run([sys.executable, "-m", "egressgate", "--help"], stdout=output).returncode == 2


def test_no_error_object_follows_an_interrupted_json_result(monkeypatch):
    monkeypatch.setattr(main, "_dispatch_command", lambda _: print_json({"ok": True}))
    with mock.patch.object(sys, "stdout") as stdout:
        stdout.write.side_effect = [KeyboardInterrupt, None, None]
        assert main.run_command(["budget", "--json"]) == 130
    assert stdout.write.call_count == 1


@pytest.mark.parametrize(
    "name", ["/dev/stdout", "/dev/fd/{descriptor}", "/proc/thread-self/fd/{descriptor}", "{path}"]
)
def test_redirected_file_is_not_replaced(tmp_path, name):
    program = (
        "import pathlib, sys; from egressgate.cli.audit_options import write_output_file;"
        "write_output_file(pathlib.Path(sys.argv[1]), b'new')"
    )
    (path := tmp_path / "history").write_text("earlier")
    with path.open("a") as file:
        result = subprocess.run(
            [sys.executable, "-c", program, name.format(descriptor=file.fileno(), path=path)],
            stdout=subprocess.DEVNULL if "descriptor" in name else file,
            stderr=subprocess.PIPE,
            pass_fds=[file.fileno()],
        )
    assert path.read_text() == "earlier"
    assert b"InputError: the output path" in result.stderr


@pytest.mark.parametrize("mode", [0o600, 0o664])
def test_replaced_output_file_keeps_its_permissions(tmp_path, mode):
    (path := tmp_path / "report").touch()
    path.chmod(mode)
    if os.geteuid() == 0:
        os.chown(path, 65534, 65534)
    former_status = path.stat()
    write_output_file(path, b"new")
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"new", mode)
    assert (path.stat().st_uid, path.stat().st_gid) == (former_status.st_uid, former_status.st_gid)
