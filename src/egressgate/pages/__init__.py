"""Self-contained HTML pages, in one style. A page loads nothing, and escapes every value."""

import base64
import hashlib
from collections.abc import Callable, Mapping
from importlib import resources

import jinja2


def render_page(
    package: str, name: str, filters: Mapping[str, Callable[..., object]], **values: object
) -> str:
    """Render `templates/NAME.html` of `package`. It gets `style`, `policy`, and `NAME.js` as `script`."""
    style = (resources.files(__name__) / "page.css").read_text("utf-8")
    script = (resources.files(package) / "templates" / f"{name}.js").read_text("utf-8")
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(package),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.policies["json.dumps_kwargs"] = {"separators": (",", ":")}
    environment.filters |= filters
    # The browser runs only this script and style, and loads nothing, whatever a name contains.
    policy = f"default-src 'none'; style-src {_hash_source(style)}; script-src {_hash_source(script)}"
    return environment.get_template(f"{name}.html").render(values, style=style, script=script, policy=policy)


def _hash_source(text: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()}'"
