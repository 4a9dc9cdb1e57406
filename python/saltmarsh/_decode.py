"""Converts the JSON of the native module to the annotated types of `models`."""

import json
from collections.abc import Callable
from functools import cache, lru_cache
from types import NoneType
from typing import Any, Literal, TypeVar, cast, get_args, get_origin, get_type_hints
from uuid import UUID

_Model = TypeVar("_Model")


def decode_json(model: type[_Model], text: str) -> _Model:
    return cast(_Model, _build_decoder(cast(Any, model))(json.loads(text)))


@cache
def _build_decoder(annotation: Any) -> Callable[[Any], Any]:
    origin, arguments = get_origin(annotation), get_args(annotation)
    if annotation is int:
        return int
    if annotation is str or origin is Literal:
        return str
    if annotation is UUID:
        # Consecutive entries usually share their batch ID.
        return lru_cache(maxsize=2)(UUID)
    if origin is list:
        decode_item = _build_decoder(arguments[0])
        return lambda items: list(map(decode_item, items))
    if NoneType in arguments:
        decode_value = _build_decoder(arguments[0])
        return lambda value: None if value is None else decode_value(value)
    decoders = [(name, _build_decoder(hint)) for name, hint in get_type_hints(annotation).items()]
    return lambda fields: annotation(*[decode(fields.get(name)) for name, decode in decoders])
