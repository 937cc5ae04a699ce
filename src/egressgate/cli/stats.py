"""`egressgate stats`. The modules that need NumPy are imported on use."""

import codecs
import csv
import dataclasses
import decimal
import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from egressgate.aggregator.session import run_operation
from egressgate.audit.reports.csv_report import escape_cell
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    OptionalTimeoutOption,
    create_app,
    format_example,
    format_table,
    print_progress,
    print_result,
)
from egressgate.cli.progress import display_progress
from egressgate.errors import InputError
from egressgate.storage.files import open_output_file

if TYPE_CHECKING:
    from egressgate.aggregator.statistics_export import StatisticsExport
    from egressgate.lineage.ratios import BaseVersionRatio, Ratio
    from egressgate.lineage.statistics import BaseVersionStatistic, Statistic

CSV_HEADER = (
    "version",
    "query",
    "definition_sha256",
    "label",
    "total",
    "total_standard_error",
    "weighted_mean",
    "weighted_mean_standard_error",
    "site_count",
    "enrolled_site_count",
    "release_count",
    "first_window",
    "last_window",
    "first_version",
    "ratio",
    "interval_low",
    "interval_high",
    "base_versions",
    "cadence",
)

# The fewest significant digits in the text. A narrow interval gets more.
TOTAL_DIGIT_COUNT = 6
RATIO_DIGIT_COUNT = 4

DIGEST_DIGIT_COUNT = 8
MAX_TABLE_VALUE_COUNT = 65_536

app = create_app("Export the fleet's statistics.")


@app.command(
    "export",
    epilog=format_example(
        "egressgate stats export --csv week.csv --config operator.toml",
        "egressgate stats export --pending --config operator.toml",
        "egressgate stats export --from 2 --to 14 --ratio accepted-by-clause/tasks --config operator.toml",
    ),
)
@display_progress()
def show_statistics(
    config: ConfigOption,
    last_version: Annotated[
        int | None, typer.Option("--version", "--to", metavar="N", help="The newest by default.")
    ] = None,
    first_version: Annotated[
        int | None, typer.Option("--from", metavar="N", help="Combine the versions from N to --to.")
    ] = None,
    is_pending: Annotated[
        bool, typer.Option("--pending", help="Use the delivered releases that no version has merged yet.")
    ] = False,
    ratios: Annotated[
        list[str] | None,
        typer.Option("--ratio", metavar="QUERY/QUERY", help="Divide one query by another. Repeatable."),
    ] = None,
    include_updates: Annotated[
        bool | None,
        typer.Option(
            "--updates/--no-updates",
            help="Include vector sums. By default, only without --from, and without the values of one "
            "that has more than 65,536.",
        ),
    ] = None,
    csv_file: Annotated[
        Path | None, typer.Option("--csv", "--output", metavar="FILE", help="Write one row for each value.")
    ] = None,
    is_by_base_version: Annotated[
        bool, typer.Option("--by-base-version", help="In the CSV file, give each base version its own rows.")
    ] = False,
    allow_partial: Annotated[
        bool, typer.Option("--allow-partial", help="If payloads were erased, use the remaining releases.")
    ] = False,
    timeout_seconds: OptionalTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Show each query's fleet-wide values, with confidence intervals and site coverage."""
    from egressgate.aggregator.statistics_export import export_pending_statistics, export_statistics
    from egressgate.lineage.statistics import CONFIDENCE_LEVEL

    pairs = [_parse_ratio(text) for text in ratios or ()]
    has_updates = first_version is None if include_updates is None else include_updates
    options = {"include_updates": has_updates, "include_wide_values": bool(include_updates)}
    if is_pending and (first_version, last_version) != (None, None):
        raise InputError("--pending selects releases that are in no version, so it takes no --from or --to")
    result = run_operation(
        config,
        lambda session: (
            export_pending_statistics(session, pairs, **options)
            if is_pending
            else export_statistics(
                session, first_version, last_version, pairs, allow_partial=allow_partial, **options
            )
        ),
        timeout_seconds,
    )
    for site, reason in result.deferred_sites.items():
        print_progress(f"warning: these figures omit releases of {site}: {reason}")
    if csv_file is not None:
        with open_output_file(csv_file, keeps_permissions=True) as file:
            _write_csv(codecs.getwriter("utf-8")(file), result, is_by_base_version)
    fields = {field.name: getattr(result, field.name) for field in dataclasses.fields(result)}
    print_result({**fields, "confidence_level": CONFIDENCE_LEVEL}, _format_export(result), is_json)


def _write_csv(output: codecs.StreamWriter, result: "StatisticsExport", is_by_base_version: bool) -> None:
    erased_count = sum(each.release_count for each in result.erased_inputs)
    counts = {"erased_release_count": erased_count, "dropped_site_count": len(result.dropped_sites)}
    partial_cells = {name: count for name, count in counts.items() if count}
    writer = csv.DictWriter(output, (*CSV_HEADER, *partial_cells))
    writer.writeheader()
    writer.writerows(
        {name: escape_cell(cell) for name, cell in (row | partial_cells).items()}
        for row in _list_csv_rows(result, is_by_base_version)
    )


def _parse_ratio(text: str) -> tuple[str, str]:
    numerator, _, denominator = text.partition("/")
    if not numerator or not denominator:
        raise InputError(f"--ratio must have the form NUMERATOR/DENOMINATOR, not {text!r}")
    return numerator, denominator


def _format_base_versions(groups: "Sequence[BaseVersionStatistic | BaseVersionRatio]") -> str:
    return ", ".join(
        "none"
        if group.base_version is None
        else f"{group.base_version}{' (unknown)' * group.is_unknown_version}"
        for group in groups
    )


def _list_statistics(
    result: "StatisticsExport", is_by_base_version: bool
) -> "Iterator[tuple[Statistic, str]]":
    for item in result.statistics:
        if is_by_base_version:
            yield from ((group, _format_base_versions([group])) for group in item.by_base_version)
        else:
            yield item, _format_base_versions(item.by_base_version)


def _list_ratios(result: "StatisticsExport", is_by_base_version: bool) -> "Iterator[tuple[Ratio, str]]":
    for item in result.ratios:
        if is_by_base_version:
            yield from ((group, _format_base_versions([group])) for group in item.by_base_version)
        else:
            yield item, _format_base_versions(item.by_base_version)


def _list_csv_rows(result: "StatisticsExport", is_by_base_version: bool) -> Iterator[dict[str, object]]:
    versions = {name: getattr(result, name) for name in ("first_version", "version", "enrolled_site_count")}
    for item, base_versions in _list_statistics(result, is_by_base_version):
        shared = versions | {name: getattr(item, name) for name in CSV_HEADER if hasattr(item, name)}
        shared["base_versions"] = base_versions
        if not item.totals:
            yield shared | {"query": item.query.name}
            continue
        labels = item.query.categories or range(item.query.size)
        for label, total, mean, (low, high) in zip(
            labels, item.totals, item.weighted_means, item.total_intervals, strict=True
        ):
            values = {"total": total, "weighted_mean": mean, "interval_low": low, "interval_high": high}
            yield shared | values | {"query": item.query.name, "label": label}
    for ratio, base_versions in _list_ratios(result, is_by_base_version):
        shared = versions | {
            "base_versions": base_versions,
            "query": f"{ratio.numerator}/{ratio.denominator}",
            "definition_sha256": f"{ratio.numerator_sha256}/{ratio.denominator_sha256}",
            "cadence": ratio.cadence,
            "site_count": ratio.site_count,
            "release_count": ratio.window_count,
        }
        for label, value, interval in zip(ratio.labels, ratio.values, ratio.intervals, strict=True):
            bounds = dict(zip(("interval_low", "interval_high"), interval or (), strict=False))
            yield shared | bounds | {"label": label, "ratio": value}


def _format_name(name: str, digests: Sequence[str], cadence: str, result: "StatisticsExport") -> str:
    """Add `digests` if a query in `name` has several definitions in `result`, as during a rollout."""
    if any(
        item.query.name in name.split("/") and item.definition_sha256 not in digests
        for item in result.statistics
    ):
        name += f" [{'/'.join(digest[:DIGEST_DIGIT_COUNT] for digest in digests)}]"
    return f"{name} (weekly)" if cadence == "week" else name


def _count_digits(interval: Sequence[float] | None, min_digit_count: int) -> int:
    """Return the significant digits that show two digits of the width of `interval`."""
    low, high = map(decimal.Decimal, interval or (0, 0))
    return max(min_digit_count, max(abs(low), abs(high)).adjusted() - (high - low).adjusted() + 2)


def _format_interval(interval: Sequence[float], min_digit_count: int) -> str:
    """Round outward, so that the text covers the whole of `interval`."""
    digit_count = _count_digits(interval, min_digit_count)
    bounds = (
        decimal.Context(digit_count, rounding).create_decimal(str(bound))
        for bound, rounding in zip(interval, (decimal.ROUND_FLOOR, decimal.ROUND_CEILING), strict=True)
    )
    return " to ".join(f"{float(bound):.{digit_count}g}" for bound in bounds)


def _format_export(result: "StatisticsExport") -> str:
    versions = f"Versions {result.first_version} to" if result.first_version < result.version else "Version"
    title = "Not merged yet" if result.is_pending else f"{versions} {result.version} ({result.label})"
    header = (
        "QUERY",
        "LABEL",
        "TOTAL",
        "STANDARD ERROR",
        "95% INTERVAL",
        "SITES",
        "RELEASES",
        "BASE VERSION",
    )
    parts = [
        f"{title}: {result.release_count:,} releases",
        *(
            f"PARTIAL: these figures omit erased inputs of version {each.version}: {each.format_text()}"
            for each in result.erased_inputs
        ),
        *(f"PARTIAL: these figures omit the removed site {site}" for site in result.dropped_sites),
        format_table(header, _list_text_rows(result)),
    ]
    if result.ratios:
        rows = [
            (
                _format_name(
                    f"{ratio.numerator}/{ratio.denominator}",
                    (ratio.numerator_sha256, ratio.denominator_sha256),
                    ratio.cadence,
                    result,
                ),
                label if len(ratio.labels) > 1 else None,
                None if value is None else f"{value:.{_count_digits(interval, RATIO_DIGIT_COUNT)}g}",
                _format_interval(interval, RATIO_DIGIT_COUNT) if interval else "the denominator may be 0",
                f"{ratio.site_count}/{result.enrolled_site_count}",
                base_version,
            )
            for ratio, base_version in _list_ratios(result, is_by_base_version=True)
            for label, value, interval in itertools.islice(
                zip(ratio.labels, ratio.values, ratio.intervals, strict=True), MAX_TABLE_VALUE_COUNT
            )
        ]
        if any(len(ratio.labels) > MAX_TABLE_VALUE_COUNT for ratio in result.ratios):
            parts.append(f"A ratio shows its first {MAX_TABLE_VALUE_COUNT:,} values; --csv has all.")
        parts.append(format_table(("RATIO", "LABEL", "VALUE", "95% INTERVAL", "SITES", "BASE VERSION"), rows))
    return "\n\n".join(
        [*parts, "Values are sums of clipped contributions. Intervals cover the noise, not the clipping."]
    )


def _list_text_rows(result: "StatisticsExport") -> Iterator[tuple[object, ...]]:
    for item, base_version in _list_statistics(result, is_by_base_version=True):
        error = f"{item.total_standard_error:.4g}"
        name = _format_name(item.query.name, [item.definition_sha256], item.cadence, result)
        coverage = (f"{item.site_count}/{result.enrolled_site_count}", item.release_count, base_version)
        if item.query.kind == "vector_sum":
            yield name, None, f"{item.query.size} values", error, None, *coverage
            continue
        for label, total, interval in zip(
            item.query.categories or [None], item.totals, item.total_intervals, strict=True
        ):
            text = f"{total:.{_count_digits(interval, TOTAL_DIGIT_COUNT)}g}"
            yield name, label, text, error, _format_interval(interval, TOTAL_DIGIT_COUNT), *coverage
