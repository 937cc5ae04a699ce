"""Prints the installed version's options, configuration keys and documented Python names as JSON."""

import inspect
import json
import pkgutil
from typing import Any

import msgspec
import typer

import egressgate
from egressgate.cli.main import COMMAND_SUMMARIES

PYTHON_NAMES = {
    "releaser.client": "release_outcomes ReleaseClient",
    "releaser.writer": "OutcomeWriter",
    "releaser.totals": "compute_totals",
    "audit.auditor": "open_auditor Auditor",
    "audit.config": "AuditorConfig",
    "audit.bundle_verifier": "verify_file",
    "aggregator.session": "run_operation open_session",
    "aggregator.versions": "merge_releases initialize_model revert_model",
    "aggregator.inspection": "list_versions describe_version recompute_version fetch_model",
    "aggregator.fleet": "fetch_fleet_status propose_plan",
    "privacy.plan": "decode_plan",
    "lineage.recipe": "Recipe",
    "transport.config": "load_config",
    "cluster.provisioning": "provision_cluster",
}


def describe_command(command: Any) -> dict[str, Any]:
    description: dict[str, Any] = {
        name: f"required={parameter.required}, default={parameter.default}"
        for parameter in command.params
        for name in parameter.opts
    }
    for name, subcommand in getattr(command, "commands", {}).items():
        description[name] = describe_command(subcommand)
    return description


def describe_object(value: Any) -> dict[str, Any]:
    parameters = inspect.signature(value).parameters.values()
    description: dict[str, Any] = {
        each.name: "keyword" if each.kind == each.KEYWORD_ONLY else f"position {index}"
        for index, each in enumerate(parameters)
    }
    if inspect.isclass(value):
        for name, member in inspect.getmembers(value, inspect.isroutine):
            if callable(member) and not name.startswith("_"):
                description[name] = describe_object(member)
    return description


def describe_configurations() -> dict[str, Any]:
    description = {}
    for module in pkgutil.walk_packages(egressgate.__path__, "egressgate."):
        if not module.name.endswith("__main__"):
            for name, value in inspect.getmembers(pkgutil.resolve_name(module.name), inspect.isclass):
                if name.endswith("Config") and name[0] != "_" and issubclass(value, msgspec.Struct):
                    fields = msgspec.structs.fields(value)
                    description[name] = {each.encode_name: f"required={each.required}" for each in fields}
    return description


if __name__ == "__main__":
    names = [f"{module}:{name}" for module, names in PYTHON_NAMES.items() for name in names.split()]
    for package in ("releaser", "audit", "aggregator"):
        names += [f"{package}:{name}" for name in pkgutil.resolve_name(f"egressgate.{package}:__all__")]
    errors = inspect.getmembers(pkgutil.resolve_name("egressgate.errors"), inspect.isclass)
    apps = {name: pkgutil.resolve_name(f"egressgate.cli.{name}:app") for name in COMMAND_SUMMARIES}
    interface = {
        "commands": {name: describe_command(typer.main.get_command(app)) for name, app in apps.items()},
        "python": {name: describe_object(pkgutil.resolve_name(f"egressgate.{name}")) for name in names},
        "errors": {name: str(getattr(value, "exit_code", None)) for name, value in errors},
        "configuration": describe_configurations(),
    }
    print(json.dumps(interface))
