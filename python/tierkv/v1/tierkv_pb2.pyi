from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Frame(_message.Message):
    __slots__ = ("data",)
    DATA_FIELD_NUMBER: _ClassVar[int]
    data: bytes
    def __init__(self, data: _Optional[bytes] = ...) -> None: ...

class Condition(_message.Message):
    __slots__ = ("exists", "equals", "newer")
    EXISTS_FIELD_NUMBER: _ClassVar[int]
    EQUALS_FIELD_NUMBER: _ClassVar[int]
    NEWER_FIELD_NUMBER: _ClassVar[int]
    exists: bool
    equals: bytes
    newer: int
    def __init__(self, exists: bool = ..., equals: _Optional[bytes] = ..., newer: _Optional[int] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ("key",)
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    def __init__(self, key: _Optional[bytes] = ...) -> None: ...

class GetResponse(_message.Message):
    __slots__ = ("value",)
    VALUE_FIELD_NUMBER: _ClassVar[int]
    value: bytes
    def __init__(self, value: _Optional[bytes] = ...) -> None: ...

class PutRequest(_message.Message):
    __slots__ = ("key", "value", "condition")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    condition: Condition
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., condition: _Optional[_Union[Condition, _Mapping]] = ...) -> None: ...

class PutResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class DeleteRequest(_message.Message):
    __slots__ = ("key", "condition")
    KEY_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    condition: Condition
    def __init__(self, key: _Optional[bytes] = ..., condition: _Optional[_Union[Condition, _Mapping]] = ...) -> None: ...

class DeleteResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("start", "end", "limit", "reverse", "prefix", "omit_key_prefixes", "compress")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    OMIT_KEY_PREFIXES_FIELD_NUMBER: _ClassVar[int]
    COMPRESS_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    limit: int
    reverse: bool
    prefix: bytes
    omit_key_prefixes: bool
    compress: bool
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., limit: _Optional[int] = ..., reverse: bool = ..., prefix: _Optional[bytes] = ..., omit_key_prefixes: bool = ..., compress: bool = ...) -> None: ...

class Entry(_message.Message):
    __slots__ = ("key", "value", "shared_key_length")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    SHARED_KEY_LENGTH_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    shared_key_length: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., shared_key_length: _Optional[int] = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ("entries", "resume_key", "snapshot_id", "compressed_entries")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    RESUME_KEY_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    COMPRESSED_ENTRIES_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[Entry]
    resume_key: bytes
    snapshot_id: int
    compressed_entries: bytes
    def __init__(self, entries: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ..., resume_key: _Optional[bytes] = ..., snapshot_id: _Optional[int] = ..., compressed_entries: _Optional[bytes] = ...) -> None: ...

class Result(_message.Message):
    __slots__ = ("code", "message", "value", "skipped_indexes")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_INDEXES_FIELD_NUMBER: _ClassVar[int]
    code: int
    message: str
    value: bytes
    skipped_indexes: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, code: _Optional[int] = ..., message: _Optional[str] = ..., value: _Optional[bytes] = ..., skipped_indexes: _Optional[_Iterable[int]] = ...) -> None: ...

class BatchGetRequest(_message.Message):
    __slots__ = ("keys",)
    KEYS_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, keys: _Optional[_Iterable[bytes]] = ...) -> None: ...

class BatchGetResponse(_message.Message):
    __slots__ = ("results",)
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[Result]
    def __init__(self, results: _Optional[_Iterable[_Union[Result, _Mapping]]] = ...) -> None: ...

class Write(_message.Message):
    __slots__ = ("put", "delete")
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    put: PutRequest
    delete: DeleteRequest
    def __init__(self, put: _Optional[_Union[PutRequest, _Mapping]] = ..., delete: _Optional[_Union[DeleteRequest, _Mapping]] = ...) -> None: ...

class BatchWriteRequest(_message.Message):
    __slots__ = ("writes",)
    WRITES_FIELD_NUMBER: _ClassVar[int]
    writes: _containers.RepeatedCompositeFieldContainer[Write]
    def __init__(self, writes: _Optional[_Iterable[_Union[Write, _Mapping]]] = ...) -> None: ...

class BatchWriteResponse(_message.Message):
    __slots__ = ("results",)
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[Result]
    def __init__(self, results: _Optional[_Iterable[_Union[Result, _Mapping]]] = ...) -> None: ...

class WriteAtomicallyRequest(_message.Message):
    __slots__ = ("writes",)
    WRITES_FIELD_NUMBER: _ClassVar[int]
    writes: _containers.RepeatedCompositeFieldContainer[Write]
    def __init__(self, writes: _Optional[_Iterable[_Union[Write, _Mapping]]] = ...) -> None: ...

class WriteAtomicallyResponse(_message.Message):
    __slots__ = ("skipped_indexes",)
    SKIPPED_INDEXES_FIELD_NUMBER: _ClassVar[int]
    skipped_indexes: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, skipped_indexes: _Optional[_Iterable[int]] = ...) -> None: ...

class BatchWriteAtomicallyRequest(_message.Message):
    __slots__ = ("atomic_writes",)
    ATOMIC_WRITES_FIELD_NUMBER: _ClassVar[int]
    atomic_writes: _containers.RepeatedCompositeFieldContainer[WriteAtomicallyRequest]
    def __init__(self, atomic_writes: _Optional[_Iterable[_Union[WriteAtomicallyRequest, _Mapping]]] = ...) -> None: ...

class DeleteRangeRequest(_message.Message):
    __slots__ = ("start", "end", "prefix")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    prefix: bytes
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., prefix: _Optional[bytes] = ...) -> None: ...

class DeleteRangeResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Snapshot(_message.Message):
    __slots__ = ("name", "prefix", "create_time", "expire_time", "bytes", "retained_bytes", "id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    CREATE_TIME_FIELD_NUMBER: _ClassVar[int]
    EXPIRE_TIME_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    RETAINED_BYTES_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    prefix: bytes
    create_time: int
    expire_time: int
    bytes: int
    retained_bytes: int
    id: int
    def __init__(self, name: _Optional[str] = ..., prefix: _Optional[bytes] = ..., create_time: _Optional[int] = ..., expire_time: _Optional[int] = ..., bytes: _Optional[int] = ..., retained_bytes: _Optional[int] = ..., id: _Optional[int] = ...) -> None: ...

class CreateSnapshotRequest(_message.Message):
    __slots__ = ("name", "ttl_seconds", "prefix")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TTL_SECONDS_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    name: str
    ttl_seconds: int
    prefix: bytes
    def __init__(self, name: _Optional[str] = ..., ttl_seconds: _Optional[int] = ..., prefix: _Optional[bytes] = ...) -> None: ...

class CreateSnapshotResponse(_message.Message):
    __slots__ = ("snapshot",)
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    snapshot: Snapshot
    def __init__(self, snapshot: _Optional[_Union[Snapshot, _Mapping]] = ...) -> None: ...

class ListSnapshotsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListSnapshotsResponse(_message.Message):
    __slots__ = ("snapshots",)
    SNAPSHOTS_FIELD_NUMBER: _ClassVar[int]
    snapshots: _containers.RepeatedCompositeFieldContainer[Snapshot]
    def __init__(self, snapshots: _Optional[_Iterable[_Union[Snapshot, _Mapping]]] = ...) -> None: ...

class DeleteSnapshotRequest(_message.Message):
    __slots__ = ("name",)
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class DeleteSnapshotResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class SnapshotGetRequest(_message.Message):
    __slots__ = ("snapshot", "snapshot_id", "key")
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    snapshot: str
    snapshot_id: int
    key: bytes
    def __init__(self, snapshot: _Optional[str] = ..., snapshot_id: _Optional[int] = ..., key: _Optional[bytes] = ...) -> None: ...

class SnapshotScanRequest(_message.Message):
    __slots__ = ("snapshot", "snapshot_id", "scan")
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    snapshot: str
    snapshot_id: int
    scan: ScanRequest
    def __init__(self, snapshot: _Optional[str] = ..., snapshot_id: _Optional[int] = ..., scan: _Optional[_Union[ScanRequest, _Mapping]] = ...) -> None: ...

class Feed(_message.Message):
    __slots__ = ("name", "prefix", "create_time", "active", "interrupted", "retained_bytes", "consumers")
    NAME_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    CREATE_TIME_FIELD_NUMBER: _ClassVar[int]
    ACTIVE_FIELD_NUMBER: _ClassVar[int]
    INTERRUPTED_FIELD_NUMBER: _ClassVar[int]
    RETAINED_BYTES_FIELD_NUMBER: _ClassVar[int]
    CONSUMERS_FIELD_NUMBER: _ClassVar[int]
    name: str
    prefix: bytes
    create_time: int
    active: bool
    interrupted: bool
    retained_bytes: int
    consumers: _containers.RepeatedCompositeFieldContainer[FeedConsumer]
    def __init__(self, name: _Optional[str] = ..., prefix: _Optional[bytes] = ..., create_time: _Optional[int] = ..., active: bool = ..., interrupted: bool = ..., retained_bytes: _Optional[int] = ..., consumers: _Optional[_Iterable[_Union[FeedConsumer, _Mapping]]] = ...) -> None: ...

class FeedConsumer(_message.Message):
    __slots__ = ("name", "part", "lag_seconds")
    NAME_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    LAG_SECONDS_FIELD_NUMBER: _ClassVar[int]
    name: str
    part: str
    lag_seconds: float
    def __init__(self, name: _Optional[str] = ..., part: _Optional[str] = ..., lag_seconds: _Optional[float] = ...) -> None: ...

class CreateFeedRequest(_message.Message):
    __slots__ = ("name", "prefix")
    NAME_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    name: str
    prefix: bytes
    def __init__(self, name: _Optional[str] = ..., prefix: _Optional[bytes] = ...) -> None: ...

class CreateFeedResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListFeedsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListFeedsResponse(_message.Message):
    __slots__ = ("feeds",)
    FEEDS_FIELD_NUMBER: _ClassVar[int]
    feeds: _containers.RepeatedCompositeFieldContainer[Feed]
    def __init__(self, feeds: _Optional[_Iterable[_Union[Feed, _Mapping]]] = ...) -> None: ...

class DeleteFeedRequest(_message.Message):
    __slots__ = ("name",)
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class DeleteFeedResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ReadFeedRequest(_message.Message):
    __slots__ = ("name", "cursor", "snapshot", "prefix", "part_index", "part_count", "follow", "consumer")
    NAME_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    PART_INDEX_FIELD_NUMBER: _ClassVar[int]
    PART_COUNT_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_FIELD_NUMBER: _ClassVar[int]
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    name: str
    cursor: str
    snapshot: str
    prefix: bytes
    part_index: int
    part_count: int
    follow: bool
    consumer: str
    def __init__(self, name: _Optional[str] = ..., cursor: _Optional[str] = ..., snapshot: _Optional[str] = ..., prefix: _Optional[bytes] = ..., part_index: _Optional[int] = ..., part_count: _Optional[int] = ..., follow: bool = ..., consumer: _Optional[str] = ...) -> None: ...

class ReadFeedResponse(_message.Message):
    __slots__ = ("changes", "cursor", "lag_seconds")
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LAG_SECONDS_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    cursor: str
    lag_seconds: float
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., cursor: _Optional[str] = ..., lag_seconds: _Optional[float] = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ("kind", "sequence", "key", "value", "start", "end")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        KIND_UNSPECIFIED: _ClassVar[Change.Kind]
        KIND_PUT: _ClassVar[Change.Kind]
        KIND_DELETE: _ClassVar[Change.Kind]
        KIND_SPAN_DELETED: _ClassVar[Change.Kind]
        KIND_SPAN_EXPIRED: _ClassVar[Change.Kind]
        KIND_SPAN_REPLACED: _ClassVar[Change.Kind]
    KIND_UNSPECIFIED: Change.Kind
    KIND_PUT: Change.Kind
    KIND_DELETE: Change.Kind
    KIND_SPAN_DELETED: Change.Kind
    KIND_SPAN_EXPIRED: Change.Kind
    KIND_SPAN_REPLACED: Change.Kind
    KIND_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    kind: Change.Kind
    sequence: int
    key: bytes
    value: bytes
    start: bytes
    end: bytes
    def __init__(self, kind: _Optional[_Union[Change.Kind, str]] = ..., sequence: _Optional[int] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., start: _Optional[bytes] = ..., end: _Optional[bytes] = ...) -> None: ...
