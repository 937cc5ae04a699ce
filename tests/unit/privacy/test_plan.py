"""Plan files, the canonical encoding and definition digests."""

import codecs
import subprocess
import sys

import pytest

from egressgate.errors import FormatError, InputError, UpgradeNeededError
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.payload import decode_values, encode_grid_values
from egressgate.privacy.plan import Plan, Query, decode_plan, encode_plan, parse_plan_toml

PLAN_TOML = """
privacy_unit = "contract_id"

[[query]]
name = "tasks"
kind = "count"
clip_norm = 4

[[query]]
name = "clauses"
kind = "histogram"
column = "clause"
categories = ["résiliation", 7, true]
where = { verdict = ["accepted", "edited"], round = [1] }
clip_norm = 2.5
weight = 0.5

[[query]]
name = "update"
kind = "vector_sum"
column = "gradient"
dimension = 2
denominator = "tasks"
clip_norm = 1e-3
"""
ENCODED_PLAN = (
    '{"privacy_unit":"contract_id","queries":[{"clip_norm":4.0,"kind":"count","name":"tasks"},'
    '{"categories":["résiliation",7,true],"clip_norm":2.5,"column":"clause","kind":"histogram",'
    '"name":"clauses","weight":0.5,"where":{"round":[1],"verdict":["accepted","edited"]}},'
    '{"clip_norm":0.001,"column":"gradient","denominator":"tasks","dimension":2,"kind":"vector_sum",'
    '"name":"update"}],"version":1}'
).encode()


def compute_digests(old: str = "", new: str = "") -> list[str]:
    return list(parse_plan_toml(PLAN_TOML.replace(old, new).encode()).definition_digests.values())


def test_encoding_is_fixed_and_round_trips() -> None:
    plan = parse_plan_toml(PLAN_TOML.encode())
    assert encode_plan(plan) == ENCODED_PLAN
    assert decode_plan(ENCODED_PLAN) == plan
    assert [query.size for query in plan.queries] == [1, 3, 2]


def test_byte_order_mark_crlf_letter_case_and_explicit_defaults_give_the_same_bytes() -> None:
    text = PLAN_TOML.replace("clip_norm = 4", "clip_norm = 4.0\nweight = 1\nwhere = {}").replace("\n", "\r\n")
    text = text.replace('kind = "count"', 'KIND = " Count"').replace("privacy_unit", "Privacy_Unit")
    assert encode_plan(parse_plan_toml(codecs.BOM_UTF8 + text.encode())) == ENCODED_PLAN


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('privacy_unit = "contract_id"', "", "privacy_unit"),
        ('"contract_id"', '" "', "privacy_unit must be a column name"),
        ('name = "clauses"', 'name = "Clauses"', "a-z, 0-9 and -"),
        ('name = "clauses"', 'name = "tasks"', "repeats 'tasks'"),
        ('"count"', '"mean"', "mean"),
        ("clip_norm = 4", "clip_norm = 4\nCLIP_NORM = 9", "fields repeats"),
        ('"count"', '"count"\ncolumn = "x"', "does not take the field 'column'"),
        ('column = "clause"', "", "requires the field 'column'"),
        ("clip_norm = 4", "clip_norm = nan", "clip_norm must be between"),
        ("clip_norm = 4", "clip_norm = inf", "clip_norm must be between"),
        ("clip_norm = 4", "clip_norm = 0", "clip_norm must be between"),
        ("clip_norm = 4", "clipnorm = 4", "unknown field `clipnorm`"),
        ("clip_norm = 4", "clip_norm = 4,5", "line 7"),
        ("weight = 0.5", "weight = -1", "weight must be between"),
        ("dimension = 2", "dimension = 134217729", "dimension must be between"),
        ('"résiliation", 7', '"Résiliation ", "résiliation"', "categories repeats"),
        ("round = [1]", "round = []", "length of where.round"),
        ("round = [1]", "round = [1.5]", "got `float`"),
        ("round = [1]", "Verdict = [1]", "where repeats"),
        ('denominator = "tasks"', 'denominator = "clauses"', "not a count query"),
    ],
)
def test_invalid_plan_is_rejected_with_its_cause(old: str, new: str, message: str) -> None:
    with pytest.raises(InputError, match=message):
        parse_plan_toml(PLAN_TOML.replace(old, new).encode())


def test_other_encodings_and_oversized_plans_are_rejected() -> None:
    with pytest.raises(InputError, match="not UTF-8"):
        parse_plan_toml(PLAN_TOML.encode("cp1252"))
    with pytest.raises(InputError, match="the limit is 786432"):
        parse_plan_toml(PLAN_TOML.encode() + b"#" * 2**20)
    extra_queries = "".join(f'[[query]]\nname="q{index}"\nkind="count"\nclip_norm=1\n' for index in range(38))
    with pytest.raises(InputError, match="41 queries; the limit is 40"):
        parse_plan_toml((PLAN_TOML + extra_queries).encode())
    assert len(parse_plan_toml((PLAN_TOML + extra_queries).encode(), max_query_count=41).queries) == 41


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (b"4.0", b"4"),
        (b"4.0", b"-4.0"),
        (b',"version"', b', "version"'),
        (b":1}", b":0}"),
        (b"\xc3", b"\xff"),
    ],
)
def test_non_canonical_or_invalid_encoding_is_a_format_error(old: bytes, new: bytes) -> None:
    with pytest.raises(FormatError):
        decode_plan(ENCODED_PLAN.replace(old, new))


def test_newer_format_needs_an_upgrade() -> None:
    with pytest.raises(UpgradeNeededError):
        decode_plan(b'{"new_field":true,"version":4}')


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ('"tasks"', '"jobs"'),
        ("weight = 0.5", "weight = 9"),
        ('"accepted", "edited"', '" Edited", "accepted"'),
        ('"clause"', '"CLAUSE"'),
    ],
)
def test_definition_digest_ignores_names_weights_and_spelling(old: str, new: str) -> None:
    assert compute_digests(old, new) == compute_digests()


@pytest.mark.parametrize(
    ("old", "new", "expected_changes"),
    [
        ("contract_id", "customer_id", [True, True, True]),
        ("clip_norm = 4", "clip_norm = 5", [True, False, True]),  # The count is the update's denominator.
        ("7, true", "true, 7", [False, True, False]),
        ("round = [1]", "round = [2]", [False, True, False]),
    ],
)
def test_definition_digest_changes_with_the_meaning(old: str, new: str, expected_changes: list[bool]) -> None:
    pairs = zip(compute_digests(old, new), compute_digests(), strict=True)
    assert [changed != original for changed, original in pairs] == expected_changes


def test_payload_decodes_to_query_units_and_has_a_fixed_size() -> None:
    query = decode_plan(ENCODED_PLAN).get_query("clauses")
    assert decode_values(query, encode_grid_values([GRID_BOUND, 0, -2 * GRID_BOUND])) == [2.5, 0, -5]
    with pytest.raises(FormatError):
        decode_values(query, bytes(16))


def test_verifiers_can_import_plans_and_payloads_without_numpy() -> None:
    program = "import sys, egressgate.privacy.payload; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", program], check=False).returncode == 0


def test_plan_whose_encoding_cannot_be_decoded_cannot_be_constructed() -> None:
    categories = tuple(f"{index:0200}" for index in range(4200))
    query = Query(name="q", kind="histogram", column="label", categories=categories, clip_norm=1)
    with pytest.raises(InputError, match="the limit is 786432"):
        Plan(privacy_unit="unit", queries=(query,))
