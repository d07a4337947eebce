"""A request written as MARS text, JSON or YAML, read into (key, value) pairs."""

import json
import re
from collections import Counter
from typing import Any, TypeVar

from cubelake.errors import BadRequest
from cubelake.query.limits import A_VALUE, MAX_KEYS, MAX_TEXT, MAX_VALUES, MAX_YAML, check_limit
from cubelake.query.parse.spelling import shorten
from cubelake.scheduling.effort import charge

T = TypeVar("T")
Pairs = list[tuple[str, Any]]
STRUCTURED_KEYS = ("feature", "reduce")
_TEXT_KEYS = ("name", "names", "labels", "id", "ids", "by", "properties", "file")  # within those

_GAP = r"(?:\s|#[^\n]*+)*+"
_VERB = re.compile(rf"{_GAP}(?:retrieve|read|extract|list)\b(?!{_GAP}[=:]){_GAP},?", re.I)
_KEY = re.compile(rf"{_GAP}([\w.-]++){_GAP}={_GAP}")
_WORDS = r"""[^\s,/=#"']++(?:[ \t]++[^\s,/=#"']++(?![ \t]*+=))*+"""
_ITEM = re.compile(rf"""{_GAP}(?:"([^"]*+)"|'([^']*+)'|({_WORDS}))?{_GAP}(/?)""")
_SURROGATE = re.compile(r"\\(?:u|U0000)[dD][89a-fA-F]|[\ud800-\udfff]")
_COMMA = re.compile(rf"{_GAP},?{_GAP}")


def read_text(text: str) -> Pairs:
    check_limit(len(text), MAX_TEXT, "characters")
    text = text.removeprefix("\ufeff")
    try:
        pairs = _read_mars(text) if _VERB.match(text) or _KEY.match(text) else _read_json(text)
        return _checked(_read_yaml(text) if pairs is None else pairs, text)
    except RecursionError:
        raise BadRequest("the request is nested too deeply") from None


def read_structure(key: str, text: str) -> Any:
    """A feature that was itself given as JSON text."""
    try:
        return _checked(json.loads(text, object_pairs_hook=_as_mapping), text)
    except (ValueError, RecursionError) as error:
        raise BadRequest(f"{key}={shorten(text)}: not valid JSON: {error}") from None


def _checked(value: T, text: str) -> T:
    """An escape can spell half of a surrogate pair, which is no character and cannot be sent on."""
    try:
        if _SURROGATE.search(text):
            json.dumps(value, ensure_ascii=False).encode()
    except UnicodeEncodeError as error:
        half = ascii(error.object[error.start])[1:-1]
        raise BadRequest(f"the request holds {half}, which is not a character") from None
    return value


def _read_mars(text: str) -> Pairs:
    verb = _VERB.match(text)
    at = _skip_comma(text, verb.end() if verb else 0)
    pairs: Pairs = []
    while at < len(text):
        key = _KEY.match(text, at)
        if not key:
            if _VERB.match(text, at):
                raise BadRequest("the text holds a second request: send one at a time")
            line, rest = (
                text.count("\n", 0, at) + 1,
                shorten(text[at : at + 99].splitlines()[0], 40),
            )
            raise BadRequest(f"line {line} of the request: expected key=value at {rest!r}")
        value, at = _read_mars_value(key[1], text, key.end())
        pairs.append((key[1], value))
        check_limit(len(pairs), MAX_KEYS, "or more keys")
        at = _skip_comma(text, at)
    return pairs


def _skip_comma(text: str, at: int) -> int:
    comma = _COMMA.match(text, at)
    return comma.end() if comma else at


def _read_mars_value(key: str, text: str, at: int) -> tuple[Any, int]:
    if text.startswith("{", at):
        try:
            return json.JSONDecoder(object_pairs_hook=_as_mapping).raw_decode(text, at)
        except ValueError as error:
            raise BadRequest(f"{key} is not valid JSON: {error}") from None
    items = []
    while item := _ITEM.match(text, at):
        items.append(item[1] or item[2] or item[3] or "")
        check_limit(len(items), MAX_VALUES, f"or more values of {key}")
        at = item.end()
        if not item[4]:
            break
    return "/".join(items), at


def _as_mapping(pairs: Pairs) -> dict[str, Any]:
    """JSON and YAML would keep only the last of two equal keys."""
    if len(mapping := dict(pairs)) < len(pairs):
        [(key, _)] = Counter(key for key, _ in pairs).most_common(1)
        raise BadRequest(f"the key {shorten(key)} is given twice")
    return mapping


def _read_json(text: str) -> Pairs | None:
    """None if it is not a JSON object; it may still be YAML's flow style."""
    try:
        value = json.loads(text, object_pairs_hook=_as_mapping)
    except ValueError:
        return None
    return list(value.items()) if isinstance(value, dict) else None


def _read_yaml(text: str) -> Pairs:
    """Values stay as typed: YAML's own rules read 0600 as 384, 06:00 as 360 and `no` as false."""
    import yaml

    check_limit(len(text), MAX_YAML, "characters, and is not JSON or MARS text")
    charge(A_VALUE * len(text))
    written, most = 0, 10_000 + 4 * len(text)

    def plain(node: yaml.Node, numbers: bool, is_label: bool = False) -> Any:
        nonlocal written
        written += 1 + (len(node.value) if isinstance(node, yaml.ScalarNode) else 0)
        check_limit(written, most, "or more characters, once its YAML anchors are written out")
        if isinstance(node, yaml.MappingNode):
            named = [(str(plain(key, False)), value) for key, value in node.value]
            # As numbers, the names 4.1 and 4.10 would be one.
            texts = {key for key, _ in named if is_label or (numbers and key.lower() in _TEXT_KEYS)}
            pairs = [(k, plain(v, numbers and k not in texts, k in texts)) for k, v in named]
            return _as_mapping(pairs)
        if isinstance(node, yaml.SequenceNode):
            return [plain(item, numbers, is_label) for item in node.value]
        quoted = getattr(node, "style", None)
        if not quoted and is_label and node.value.lower() in ("null", "~", ".nan"):
            return None
        return _yaml_scalar(node.value) if numbers and not quoted else node.value

    try:
        root = yaml.compose(text, yaml.BaseLoader)
    except yaml.YAMLError as error:
        why = shorten(" ".join(str(error).split()), 300)
        raise BadRequest(f"the request is not valid MARS text, JSON or YAML: {why}") from None
    if not isinstance(root, yaml.MappingNode):
        raise BadRequest(
            f"{shorten(text.strip())!r} is not a request: write keys and values,"
            " as in 'param=2t, date=20200131'"
        )
    named = [(str(plain(key, False)), value) for key, value in root.value]
    return [(key, plain(value, key.lower() in STRUCTURED_KEYS)) for key, value in named]


def _yaml_scalar(text: str) -> Any:
    if re.fullmatch(r"[+-]?(0|[1-9][0-9]{0,17})", text):
        return int(text)
    if re.fullmatch(r"[+-]?([0-9]+\.[0-9]*|\.[0-9]+|[0-9]+(?=[eE]))([eE][+-]?[0-9]+)?", text):
        return float(text)
    return {"true": True, "false": False, "null": None, "~": None}.get(text.lower(), text)
