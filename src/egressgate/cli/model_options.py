"""The options with which `model pull` and a dry run of `model merge` select one query's tensors."""

from pathlib import Path
from typing import Annotated

import typer

from egressgate.errors import InputError
from egressgate.owner.plan_file import read_plan_file
from egressgate.privacy.plan import MAX_QUERY_COUNT, Plan

QueryOption = Annotated[
    str | None,
    typer.Option(
        "--query",
        metavar="NAME",
        help="Write only this query's tensors, with the plan's names: as bfloat16 if the model has that "
        "type, and otherwise as float32.",
    ),
]
QueryPlanOption = Annotated[
    Path | None,
    typer.Option("--plan", metavar="FILE", help="The plan of --query, if it is not the approved one."),
]


def read_query_plan(query_name: str | None, plan_file: Path | None) -> Plan | None:
    if plan_file is not None and query_name is None:
        raise InputError("--plan needs --query")
    return read_plan_file(plan_file, MAX_QUERY_COUNT) if plan_file else None
