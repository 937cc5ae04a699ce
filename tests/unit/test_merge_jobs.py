"""The default learning rate ascends a loss, so the shipped merge jobs name a recipe, and require sites."""

from pathlib import Path

import pytest

from egressgate.cli.main import run_command

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


@pytest.mark.parametrize("name", ["systemd/egressgate-merge.service", "kubernetes/merge.yaml"])
def test_merge_job_passes_the_recipe_beside_its_configuration(name: str) -> None:
    [command] = [line for line in (DEPLOY_DIRECTORY / name).read_text().splitlines() if "model merge" in line]
    words = command.rstrip("'").split()
    recipe_file, config_file = (Path(words[words.index(option) + 1]) for option in ("--recipe", "--config"))
    assert recipe_file == config_file.with_name("recipe.toml")
    assert int(words[words.index("--min-sites") + 1]) >= 3


def test_merge_with_a_missing_recipe_is_bad_input(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    options = ["--recipe", str(tmp_path / "recipe.toml"), "--config", str(tmp_path / "operator.toml")]
    assert run_command(["model", "merge", "--label", "a", *options]) == 2
    assert "recipe.toml: No such file" in capsys.readouterr().err
