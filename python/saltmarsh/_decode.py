"""Converts the JSON of the native module to the annotated types of `models`."""

import json
from collections.abc import Callable, Iterable
from functools import cache, lru_cache, partial
from inspect import Parameter, signature
from types import NoneType
from typing import Any, Literal, TypeVar, cast, get_args, get_origin, get_type_hints
from uuid import UUID

_Model = TypeVar("_Model")


def decode_json(model: type[_Model], text: str, **extra_fields: object) -> _Model:
    row = json.loads(text)
    (value,) = _build_decoder(cast(Any, model))([row | extra_fields if extra_fields else row])
    return cast(_Model, value)


@cache
def _build_decoder(annotation: Any) -> Callable[[list[Any]], Iterable[Any]]:
    """Return a function that converts a whole column of values, which keeps the loops in C."""
    origin, arguments = get_origin(annotation), get_args(annotation)
    if annotation in (int, bool):
        return partial(map, annotation)
    if annotation is str or origin is Literal:
        return iter
    if annotation is UUID:
        # Consecutive entries usually share their batch ID.
        return partial(map, lru_cache(maxsize=2)(UUID))
    if origin is list:
        decode_items = _build_decoder(arguments[0])
        return lambda column: [list(decode_items(items)) for items in column]
    if NoneType in arguments:
        return partial(_decode_optional, _build_decoder(arguments[0]))
    # A missing field has its default, or else the value that None decodes to.
    parameters = signature(annotation).parameters
    fields = [
        (name, _get_default(parameters[name]), _build_decoder(hint))
        for name, hint in get_type_hints(annotation).items()
    ]
    create = annotation
    if any(parameter.kind is Parameter.KEYWORD_ONLY for parameter in parameters.values()):
        create = partial(_call_with_keywords, annotation, [name for name, _, _ in fields])
    return lambda rows: map(
        create,
        *[decode([row.get(name, default) for row in rows]) for name, default, decode in fields],
    )


def _call_with_keywords(model: Any, names: list[str], *values: Any) -> Any:
    return model(**dict(zip(names, values, strict=True)))


def _get_default(parameter: Parameter) -> Any:
    return None if parameter.default is Parameter.empty else parameter.default


def _decode_optional(decode: Callable[[list[Any]], Iterable[Any]], column: list[Any]) -> list[Any]:
    decoded = iter(decode([value for value in column if value is not None]))
    return [None if value is None else next(decoded) for value in column]
