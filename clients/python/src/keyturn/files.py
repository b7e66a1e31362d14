"""Reads the JSON files that the command line writes."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from .errors import Invalid, require

T = TypeVar("T")


def read_json(file: str | Path, what: str, convert: Callable[[Any], T]) -> T:
    """Raises `Invalid` with the file's name and the cause. `what` completes "it is not ..."."""
    try:
        return convert(json.loads(Path(file).read_text("utf-8-sig"), object_pairs_hook=_once_each))
    except OSError as error:
        raise Invalid(f"cannot read {file}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise Invalid(f"{file} is not UTF-8 text") from error
    except KeyError as error:
        raise Invalid(f"{file} is not {what}: it lacks the field {error}") from error
    except (Invalid, ValueError, TypeError, AttributeError, RecursionError) as error:
        raise Invalid(f"{file} is not {what}: {error}") from error


def _once_each(fields: list[tuple[str, Any]]) -> dict[str, Any]:
    """Parsers differ on a repeated field, and would take one file for two networks."""
    require(len(dict(fields)) == len(fields), "a field appears twice")
    return dict(fields)
