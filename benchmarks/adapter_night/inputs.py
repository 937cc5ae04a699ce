"""The sites, their plan, and their outcome files with reference totals."""

import datetime
import multiprocessing
import os
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from benchmarks import workload
from benchmarks.adapter_night.links import Link, choose_links, enter_host
from benchmarks.adapter_night.summed_days import accumulate_rows, sign_summed_part
from benchmarks.fleet_clients import Site
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser import OutcomeWriter
from egressgate.releaser.writing.tensor_cells import TensorValues

ADAPTER_QUERY_NAME = "adapter"
STATISTIC_COUNT = 39
_CLIP_NORM = 1.0
_MAX_SITE_COUNT = 100_000
_ATTENTION_MODULES = ("self_attn.q_proj", "self_attn.k_proj", "self_attn.v_proj", "self_attn.o_proj")
# Each model's number of layers, and the input and output size of each adapted module.
MODELS = {
    # The attention projections of Qwen2.5-0.5B: 192 tensors, and 135,168 values for each rank.
    "qwen": (
        24,
        {name: (896, size) for name, size in zip(_ATTENTION_MODULES, (896, 128, 128, 896), strict=True)},
    ),
    # Every linear layer of Llama-3-8B: 448 tensors, and 2,621,440 values for each rank.
    "llama": (
        32,
        {name: (4096, size) for name, size in zip(_ATTENTION_MODULES, (4096, 1024, 1024, 4096), strict=True)}
        | {"mlp.gate_proj": (4096, 14336), "mlp.up_proj": (4096, 14336), "mlp.down_proj": (14336, 4096)},
    ),
}

Reference = dict[str, NDArray[np.float64]]


@dataclass(frozen=True, kw_only=True)
class AdapterSite(Site):
    """`outcome_file` is a directory of days. Each contract has one gradient, and 20 other rows on average."""

    contract_count: int
    model: str
    rank: int
    dtype: str
    input_format: str
    link: Link

    def build_plan(self) -> Plan:
        adapter = Query(
            name=ADAPTER_QUERY_NAME,
            kind="vector_sum",
            table="gradients",
            column="gradient",
            tensors=build_shapes(self.rank, self.model),
            clip_norm=_CLIP_NORM,
            weight=STATISTIC_COUNT,  # Half of the budget.
        )
        return Plan(privacy_unit="contract_id", queries=(*_build_statistics_plan().queries, adapter))


def _build_statistics_plan() -> Plan:
    return Plan(privacy_unit="contract_id", queries=workload.build_plan().queries[:STATISTIC_COUNT])


def build_shapes(rank: int, model: str = "qwen") -> dict[str, tuple[int, ...]]:
    layer_count, module_sizes = MODELS[model]
    return {
        f"base_model.model.model.layers.{layer}.{module}.lora_{factor}.weight": shape
        for layer in range(layer_count)
        for module, (input_size, output_size) in module_sizes.items()
        for factor, shape in (("A", (rank, input_size)), ("B", (output_size, rank)))
    }


def count_payload_bytes(plan: Plan) -> int:
    return sum(query.payload_size_bytes for query in plan.queries)


def count_gradient_bytes(sites: Sequence[AdapterSite]) -> int:
    value_count = sites[0].build_plan().get_query(ADAPTER_QUERY_NAME).size
    if sites[0].input_format == "summed":
        return 8 * value_count * len(sites)
    is_narrow = sites[0].dtype == "float16" or (sites[0].dtype, sites[0].input_format) == (
        "bfloat16",
        "parts",
    )
    return (2 if is_narrow else 4) * value_count * sum(site.contract_count for site in sites)


def list_adapter_sites(
    directory: Path,
    input_directory: Path,
    *,
    site_count: int,
    max_contract_count: int,
    rank: int,
    dtype: str,
    seed: int,
    input_format: str = "parts",
    model: str = "qwen",
) -> list[AdapterSite]:
    """Return the sites, the largest first. The k-th has `max_contract_count` / k contracts."""
    contract_counts = [max(1, round(max_contract_count / (index + 1))) for index in range(site_count)]
    return [
        AdapterSite(
            directory=directory / "sites" / f"site-{index:04}",
            outcome_file=input_directory / f"site-{index:04}",
            row_count=contract_counts[index] * workload.ROWS_PER_UNIT,
            seed=seed * _MAX_SITE_COUNT + index,
            contract_count=contract_counts[index],
            model=model,
            rank=rank,
            dtype=dtype,
            input_format=input_format,
            link=link,
        )
        for index, link in enumerate(choose_links(site_count, seed))
    ]


def draw_fleet_direction(site: AdapterSite, value_count: int) -> NDArray[np.float32]:
    """Return the signal that the gradients of all sites share, and that a merge must find."""
    generator = np.random.default_rng([_MAX_SITE_COUNT, site.seed // _MAX_SITE_COUNT])
    return generator.standard_normal(value_count, np.float32)


def write_day(site: AdapterSite, window: datetime.date) -> Reference:
    """Write and complete the day, and return its clipped sums, which no code of the releaser computes."""
    query, generator = site.build_plan().get_query(ADAPTER_QUERY_NAME), np.random.default_rng(site.seed)
    table = workload.generate_outcomes(site.row_count, site.seed, unit_count=site.contract_count)
    # A gradient is the fleet's direction plus a random slice of `pool`. About half of the norms exceed 1.
    direction = draw_fleet_direction(site, query.size)
    pool = generator.standard_normal(2 * query.size, np.float32)
    clipped_sum = np.zeros(query.size)

    def generate_gradient() -> dict[str, NDArray[Any]]:
        offset, scale = generator.integers(query.size), generator.lognormal(0, 0.5)
        gradient = (direction + pool[offset : offset + query.size]) * (scale * (2 * query.size) ** -0.5)
        if site.dtype == "bfloat16":  # NumPy, Parquet and Arrow hold it as float32.
            gradient = (gradient.view(np.uint32) & 0xFFFF0000).view(np.float32)
        else:
            gradient = gradient.astype(site.dtype, copy=False)
        values = gradient.astype(np.float64)
        values *= _CLIP_NORM / max(_CLIP_NORM, np.linalg.norm(values))
        np.add(clipped_sum, values, out=clipped_sum)
        return {name: gradient[start:end].reshape(shape) for name, shape, start, end in query.tensor_ranges}

    is_summed = site.input_format == "summed"
    tables = None if is_summed else {query.table: {query.column: query.tensors}}
    writer = OutcomeWriter(site.outcome_file, window, tables=tables)
    contract_ids = table["contract_id"].unique().to_pylist()
    is_native = site.input_format in ("parts", "summed")
    if is_native:
        writer.write_table(table)
    else:
        (table_directory := writer.directory / "_tables" / query.table).mkdir(parents=True)
        workload.write_outcomes(table, writer.directory / f"outcomes.{site.input_format}")
    for start in range(0, len(contract_ids), workload.PART_ROW_COUNT):
        part_ids = contract_ids[start : start + workload.PART_ROW_COUNT]
        rows = ({"contract_id": each, "gradient": generate_gradient()} for each in part_ids)
        rows = map(_convert_to_bfloat16, rows) if is_native and site.dtype == "bfloat16" else rows
        if is_summed:
            accumulate_rows(site.directory, window, rows)
        elif is_native:
            writer.write_rows(rows, table_name=query.table)
        else:
            workload.write_outcomes(
                _build_table(list(rows)), table_directory / f"{start}.{site.input_format}"
            )
    writer.mark_complete()
    return workload.compute_reference(_build_statistics_plan(), table) | {query.name: clipped_sum}


def _convert_to_bfloat16(row: dict[str, Any]) -> dict[str, Any]:
    """Return what the writer makes of PyTorch's bfloat16 tensors."""
    tensors = {
        name: TensorValues((tensor.view(np.uint32) >> 16).astype(np.uint16), "bfloat16", tensor.shape)
        for name, tensor in row["gradient"].items()
    }
    return row | {"gradient": tensors}


def _build_table(rows: Sequence[dict[str, Any]]) -> pa.Table:
    """In Parquet and Arrow files, a gradient must be one flat list."""
    values = np.concatenate([tensor.ravel() for row in rows for tensor in row["gradient"].values()])
    gradients = pa.FixedSizeListArray.from_arrays(values, len(values) // len(rows))
    return pa.table({"contract_id": [row["contract_id"] for row in rows], "gradient": gradients})


def write_days(sites: Sequence[AdapterSite]) -> None:
    """Write each site's day, and store its reference, so that no releaser holds it during a night.

    An accumulator fetches its plan, so the gates of summed days must be running.
    """
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")) as executor:
        list(executor.map(_write_day_and_reference, sites))


def _write_day_and_reference(site: AdapterSite) -> None:
    enter_host(site.link.host)
    reference = write_day(site, datetime.date(2000, 1, 1))
    if site.model == "llama":  # Its values are so small that float32 rounds them by less than a grid step.
        reference[ADAPTER_QUERY_NAME] = reference[ADAPTER_QUERY_NAME].astype(np.float32)
    np.savez(site.outcome_file.with_suffix(".npz"), **reference)


def load_reference(site: AdapterSite) -> Reference:
    with np.load(site.outcome_file.with_suffix(".npz")) as arrays:
        return dict(arrays)


def rename_day(site: AdapterSite, window: datetime.date) -> None:
    [day_directory] = site.outcome_file.glob("????-??-??")
    new_directory = day_directory.rename(site.outcome_file / str(window))
    if site.input_format == "summed":
        sign_summed_part(
            site.directory, new_directory, datetime.date.fromisoformat(day_directory.name), window
        )
