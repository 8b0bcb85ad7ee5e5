"""The writes of a batch, and their encoding."""

from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass
from enum import Enum, auto

from tierkv.errors import InvalidArgumentError
from tierkv.v1 import tierkv_pb2 as pb


class NoCondition(Enum):
    """The default of if_value. None is not, since batch_get returns it for a missing key."""

    UNSET = auto()


UNSET = NoCondition.UNSET
ExpectedValue = bytes | str | NoCondition | None


def encode_text(data: bytes | str) -> bytes:
    return data.encode() if isinstance(data, str) else data


@dataclass(slots=True)
class Put:
    """Sets key to value, under at most one condition.

    if_exists requires that the key has a value, or none. if_value requires exactly that value.
    if_newer=N requires that the key has no value, or that the first N bytes of value sort after those of the current one.
    """

    key: bytes | str
    value: bytes | str
    _: KW_ONLY
    if_exists: bool | None = None
    if_value: ExpectedValue = UNSET
    if_newer: int | None = None


@dataclass(slots=True)
class Delete:
    """Removes key, under at most one condition as in Put."""

    key: bytes | str
    _: KW_ONLY
    if_exists: bool | None = None
    if_value: ExpectedValue = UNSET


Write = Put | Delete


def fill_write(message: pb.Write, write: Write) -> pb.Write:
    """Sets the fields in place, since a message's constructor copies each nested message."""
    request: pb.PutRequest | pb.DeleteRequest
    if isinstance(write, Put):
        request, if_newer = message.put, write.if_newer
        request.value = encode_text(write.value)
    elif isinstance(write, Delete):
        request, if_newer = message.delete, None
    else:
        raise TypeError(f"a write must be a Put or a Delete, not {type(write).__name__}")
    request.key = encode_text(write.key)
    if_value = None if isinstance(write.if_value, NoCondition) else write.if_value
    condition_count = (if_newer is not None) + (write.if_exists is not None) + (if_value is not None)
    if write.if_value is None and condition_count == 0:
        raise InvalidArgumentError(f"the write of key {write.key!r} has if_value=None; pass if_exists=False to require a missing key, or omit if_value")
    if isinstance(if_newer, bool):
        raise InvalidArgumentError(f"if_newer is {if_newer}, expected the number of bytes at the start of the value that are its version")
    if condition_count > 1:
        raise InvalidArgumentError(f"the write of key {write.key!r} has more than one condition")
    if if_newer is not None:
        request.condition.newer = if_newer
    elif write.if_exists is not None:
        request.condition.exists = write.if_exists
    elif if_value is not None:
        request.condition.equals = encode_text(if_value)
    return message


def build_batch_request(writes: Sequence[Write]) -> pb.BatchWriteRequest:
    request = pb.BatchWriteRequest()
    add_write = request.writes.add
    for write in writes:
        fill_write(add_write(), write)
    return request


def build_atomic_batch_request(atomic_writes: Sequence[Sequence[Write]]) -> pb.BatchWriteAtomicallyRequest:
    request = pb.BatchWriteAtomicallyRequest()
    add_atomic_write = request.atomic_writes.add
    for writes in atomic_writes:
        add_write = add_atomic_write().writes.add
        for write in writes:
            fill_write(add_write(), write)
    return request
