"""`parse_toml` refuses long dotted keys wherever they stand, and otherwise agrees with `tomllib`."""

import tomllib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.errors import InputError
from egressgate.privacy.bounded_toml import MAX_KEY_PART_COUNT, parse_toml
from egressgate.privacy.plan import parse_plan_toml

TEXT_PARTS = st.lists(st.sampled_from(['"', "'", "\\", "#", "\n", "a.b.c.d.e.f.g.h.i.j"]), max_size=6)


@pytest.mark.parametrize("template", ["{} = 1", "[{}]", "[[{}]]", "x = {{ {} = 1 }}"])
@pytest.mark.parametrize("part", ["a", '"a"', "'a.\"'", " 1\t", '""'])
def test_dotted_key_is_refused_exactly_past_the_limit(template: str, part: str) -> None:
    text = template.format(".".join([part] * MAX_KEY_PART_COUNT))
    assert parse_toml(text) == tomllib.loads(text)
    with pytest.raises(InputError, match="dotted key has more than"):
        parse_plan_toml(template.format(".".join([part] * (MAX_KEY_PART_COUNT + 1))).encode())


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.sampled_from(['"', "'", '"""', "'''"]), TEXT_PARTS)
def test_strings_and_comments_neither_hide_a_key_nor_pass_for_one(delimiter: str, parts: list[str]) -> None:
    text = f"x = {delimiter}{''.join(parts)}{delimiter}\n"
    try:
        expected = tomllib.loads(text)
    except ValueError:
        return
    assert parse_toml(text) == expected
    with pytest.raises(ValueError, match="dotted key"):
        parse_toml(text + "a." * MAX_KEY_PART_COUNT + "a = 1")
