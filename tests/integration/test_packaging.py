"""The package works when it is installed outside the checkout. No test here needs a package index."""

import ast
import importlib.metadata
import json
import os
import re
import shutil
import subprocess
import sys
import sysconfig
import tomllib
import venv
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
RUNTIME_EXTRAS = ("delta", "iceberg", "pkcs11", "postgresql")


def run_program(*command, cwd, **variables):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"} | variables
    process = subprocess.run(
        list(map(str, command)), cwd=cwd, env=environment, capture_output=True, text=True
    )
    assert process.returncode == 0, process.stdout + process.stderr
    return process


@pytest.fixture
def source_directory(tmp_path):
    """Return a git repository with the working tree's sources, and none of its build products."""
    staging = tmp_path / "staging"
    shutil.copytree(REPOSITORY / "src", staging / "src")
    for path in filter(Path.is_file, REPOSITORY.glob("*")):
        if path.name != ".git":
            shutil.copy(path, staging)
    identity = ("-c", "user.name=test", "-c", "user.email=test@example.invalid")
    for arguments in (
        ("init",),
        ("add", "."),
        (*identity, "commit", "--no-gpg-sign", "--message", "Snapshot"),
    ):
        run_program("git", *arguments, cwd=staging)
    run_program("git", "clone", staging, "source", cwd=tmp_path)
    return tmp_path / "source"


def build_wheel(source_directory):
    """Build through a source distribution, as a release does, so that it must be complete too."""
    build_sdist = "from setuptools import build_meta; build_meta.build_sdist('dist')"
    run_program(sys.executable, "-c", build_sdist, cwd=source_directory)
    (sdist,) = source_directory.glob("dist/*.tar.gz")
    options = ("--no-deps", "--no-build-isolation", "--no-index", "--no-cache-dir")
    run_program(sys.executable, "-m", "pip", "wheel", *options, sdist, cwd=sdist.parent)
    (wheel,) = sdist.parent.glob("*.whl")
    return wheel


def install_package(requirement, directory):
    """Install into a new environment that finds this one's dependencies, but not its editable install."""
    venv.create(directory, symlinks=True)
    (site_packages,) = directory.glob("lib/python*/site-packages")
    (site_packages / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    options = ("--no-deps", "--no-build-isolation", "--no-index", "--ignore-installed")
    run_program(directory / "bin/python", "-m", "pip", "install", *options, requirement, cwd=directory)
    return directory / "bin/egressgate"


@pytest.mark.parametrize("origin", ["wheel", "git"])
def test_installed_package_runs_the_demo_and_verifies_without_numpy(
    source_directory, tmp_path, cluster, origin
):
    requirement = build_wheel(source_directory) if origin == "wheel" else f"git+{source_directory.as_uri()}"
    command = install_package(requirement, tmp_path / "environment")
    shutil.rmtree(source_directory)

    result = json.loads(run_program(command, "demo", "--dir", "demo", "--json", cwd=tmp_path).stdout)
    assert result["accuracy"][-1] > result["accuracy"][0]

    bundle, trust_file = tmp_path / "bundle.jsonl", cluster.get_config("trust")
    audit_options = ("--export", bundle, "--html", "report.html", "--config", cluster.get_config("auditor"))
    run_program(command, "audit", *audit_options, cwd=tmp_path)
    for arguments in (("--help",), ("verify", bundle, "--trust", trust_file)):
        imports = run_program(command, *arguments, cwd=tmp_path, PYTHONPROFILEIMPORTTIME="1").stderr
        assert "egressgate.cli.main" in imports
        assert not re.search(r"\| +(numpy|pyarrow)\b", imports)


def test_every_imported_distribution_is_a_declared_dependency():
    modules = set()
    for path in (REPOSITORY / "src").rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                modules.update(alias.name.partition(".")[0] for alias in node.names)
            elif isinstance(node, ast.ImportFrom) and node.level == 0:
                modules.add(node.module.partition(".")[0])
    distributions = importlib.metadata.packages_distributions()
    imported = {
        distributions[module][0].lower().replace("_", "-")
        for module in modules - sys.stdlib_module_names - {"egressgate"}
    }
    assert imported and imported <= list_declared_distributions(*RUNTIME_EXTRAS)


def list_declared_distributions(*extras: str) -> set[str]:
    project = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"]
    groups = [project["dependencies"], *(project["optional-dependencies"][extra] for extra in extras)]
    return {re.split(r"[^\w-]", requirement)[0].lower() for group in groups for requirement in group}


def test_lock_file_has_only_pinned_and_hashed_requirements_and_covers_every_extra() -> None:
    lines = (REPOSITORY / "requirements.lock").read_text().replace("\\\n", "").splitlines()
    for line in lines:
        assert re.fullmatch(r"[\w-]+==[\w.]+( ; [^:]+?)?( +--hash=sha256:[0-9a-f]{64})+", line), line[:80]
    assert list_declared_distributions(*RUNTIME_EXTRAS, "dev") <= {line.partition("==")[0] for line in lines}
