"""The plan's fields for adapters: `tensors`, `table`, `encoding` and `cadence`."""

import json

import pytest
from msgspec.structs import replace

from egressgate.errors import InputError, VerificationError
from egressgate.ledger.commands import ActivateFormat
from egressgate.privacy.plan import Plan, Query, decode_plan, encode_plan, parse_plan_toml
from tests.support.site_log import SiteLogBuilder

PLAN_TOML = b"""privacy_unit = "contract_id"
[[query]]
name = "contracts"
kind = "count"
table = "gradients"
clip_norm = 1.0
[[query]]
name = "adapter"
kind = "vector_sum"
table = "Gradients"
column = "gradient"
clip_norm = 1.0
denominator = "contracts"
[query.tensors]
"query.lora_B.weight" = [384, 8]
"query.lora_A.weight" = [8, 384]
"Scale" = []
"""


def test_tensors_are_flattened_by_sorted_name_and_default_to_int8():
    plan = parse_plan_toml(PLAN_TOML)
    query = plan.get_query("adapter")
    assert query.tensor_ranges == (
        ("Scale", (), 0, 1),
        ("query.lora_A.weight", (8, 384), 1, 3073),
        ("query.lora_B.weight", (384, 8), 3073, 6145),
    )
    assert (query.size, query.encoding, query.payload_size_bytes) == (6145, "int8", 6145 + 25)
    assert (decode_plan(encode_plan(plan)), json.loads(encode_plan(plan))["version"]) == (plan, 2)


def test_table_and_tensors_enter_the_definition_but_encoding_and_cadence_do_not():
    query = Query(name="a", kind="vector_sum", column="g", clip_norm=1, tensors={"w": (2, 3)})

    def compute_digest(**changes):
        return Plan(privacy_unit="u", queries=(replace(query, **changes),)).definition_digests["a"]

    assert compute_digest(encoding="int64", cadence="week") == compute_digest()
    changes = [{}, {"table": "t"}, {"tensors": {"w": (3, 2)}}, {"tensors": {"W": (2, 3)}}]
    assert len({compute_digest(**each) for each in changes}) == len(changes)


def test_plan_within_version_1_keeps_its_bytes_with_explicit_defaults():
    query = Query(name="tasks", kind="count", clip_norm=1, encoding="int64", cadence="day")
    assert encode_plan(Plan(privacy_unit="u", queries=(query,))) == (
        b'{"privacy_unit":"u","queries":[{"clip_norm":1.0,"kind":"count","name":"tasks"}],"version":1}'
    )
    for dimension, version in ((65_536, 1), (65_537, 2), (2**24, 2)):
        wide = replace(query, kind="vector_sum", column="g", dimension=dimension)
        assert Plan(privacy_unit="u", queries=(wide,)).format_version == version


def test_largest_adapter_is_a_valid_plan():
    tensors = {f"{index:0160}": (256, 128) for index in range(4096)}
    query = Query(name="a", kind="vector_sum", column="g", clip_norm=1, tensors=tensors)
    assert decode_plan(encode_plan(Plan(privacy_unit="u", queries=(query,)))).queries[0].size == 2**27
    with pytest.raises(InputError, match="number of tensors"):
        replace(query, tensors=tensors | {"extra": ()})


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        (b'"Scale"', b"layer.scale", "needs quotes"),
        (b'"Scale"', b'"__metadata__"', "other than __metadata__"),
        (b"[]", b"[4, 0]", "positive integers"),
        (b"[]", b"[16384, 8192]", "limit of 134217728"),
        (b'"Gradients"', b'"other"', "same table and cadence"),
        (b'"Gradients"', b'"gradients"\ncadence = "week"', "same table and cadence"),
        (b'"gradients"', b'"../x"', "table name"),
        (b"column =", b"dimension = 4\ncolumn =", "not both"),
        (b"column =", b'encoding = "float16"\ncolumn =', "encoding"),
    ],
)
def test_invalid_field_is_named(old, new, cause):
    with pytest.raises(InputError, match=cause):
        parse_plan_toml(PLAN_TOML.replace(old, new))


def test_log_takes_a_plan_of_version_2_only_from_format_3():
    with pytest.raises(VerificationError, match="format 3"):
        SiteLogBuilder().approve_plan(PLAN_TOML)
    site = SiteLogBuilder()
    site.append_command(ActivateFormat(format=3))
    site.approve_plan(PLAN_TOML)
    assert decode_plan(site.ledger.plan) == parse_plan_toml(PLAN_TOML)
