"""Every relative link in the manual, and every alert's `runbook_url`, resolves."""

import functools
import re
from pathlib import Path

import yaml

REPOSITORY = Path(__file__).parents[2]


def read_prose(page: Path) -> str:
    """Return the Markdown of `page` without its fenced code blocks."""
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


@functools.cache
def read_sections(page: Path) -> dict[str, str]:
    """Return the text below each heading of `page`, by the anchor that GitHub gives the heading."""
    _, *parts = re.split(r"(?m)^#+ (.*)$", read_prose(page))
    anchors = (re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in parts[::2])
    return dict(zip(anchors, parts[1::2], strict=True))


def test_each_alert_links_to_a_runbook_section_that_names_it() -> None:
    groups = yaml.safe_load((REPOSITORY / "deploy/prometheus/alerts.yml").read_text())["groups"]
    rules = [rule for group in groups for rule in group["rules"]]
    assert rules
    for rule in rules:
        path, anchor = rule["annotations"]["runbook_url"].split("#")
        assert f"`{rule['alert'].removeprefix('Egressgate')}`" in read_sections(REPOSITORY / path)[anchor]


def is_target_present(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in read_sections(target))


def test_relative_links_and_anchors_resolve() -> None:
    pages = [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md")]
    links = [
        (page, link)
        for page in pages
        for link in re.findall(r'(?:\]\(|src=")([^)"\s]+)', read_prose(page))
        if "://" not in link
    ]
    assert links
    assert [f"{page.name}: {link}" for page, link in links if not is_target_present(page, link)] == []
