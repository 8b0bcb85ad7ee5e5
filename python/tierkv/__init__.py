"""The Python client of tierkv. docs/python.md describes it."""

from tierkv._client import Client
from tierkv._feeds import Change, ChangeBatch, ChangeKind, FeedConsumer, FeedInfo
from tierkv._reads import Snapshot, SnapshotInfo
from tierkv._writes import Delete, Put, Write
from tierkv.errors import (
    BatchError,
    ConditionFailedError,
    DiskLimitError,
    Error,
    FeedGapError,
    InvalidArgumentError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    UnauthenticatedError,
    UnavailableError,
    UpgradeNotFinalizedError,
)

__all__ = [
    "BatchError",
    "Change",
    "ChangeBatch",
    "ChangeKind",
    "Client",
    "ConditionFailedError",
    "Delete",
    "DiskLimitError",
    "Error",
    "FeedConsumer",
    "FeedGapError",
    "FeedInfo",
    "InvalidArgumentError",
    "NotFoundError",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "Put",
    "Snapshot",
    "SnapshotInfo",
    "UnauthenticatedError",
    "UnavailableError",
    "UpgradeNotFinalizedError",
    "Write",
]
