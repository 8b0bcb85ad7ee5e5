"""One exception for each outcome in docs/api.md."""

from collections.abc import Sequence


class Error(Exception):
    """The base class. A failed write had no effect, unless its error is an OutcomeUnknownError or a BatchError."""


class NotFoundError(Error, LookupError):
    """The key has no value."""


class ConditionFailedError(Error):
    """The write's condition does not hold."""


class InvalidArgumentError(Error, ValueError):
    """The request is invalid or exceeds a limit."""


class UnavailableError(Error):
    """The request was not served before its timeout, or a read failed."""


class DiskLimitError(Error):
    """The write was refused because a disk is at its limit and uploads have stopped."""


class UnauthenticatedError(Error):
    """The credentials were rejected."""


class PermissionDeniedError(Error):
    """The user lacks a right."""


class UpgradeNotFinalizedError(Error):
    """The call needs `tierkv upgrade finalize`."""


class FeedGapError(Error):
    """Some changes after a feed's cursor no longer exist. The consumer must start again from a new snapshot."""


class OutcomeUnknownError(Error):
    """The write may have taken effect, or may do so later. Repeating it is a new write."""


class BatchError(Error):
    """Some items of a batch failed. For each item, `results` holds its Error, or what the call would have returned for it."""

    def __init__(self, results: Sequence[object]) -> None:
        super().__init__(results)
        self.results = results

    def __str__(self) -> str:
        errors = [result for result in self.results if isinstance(result, Error)]
        return f"{len(errors)} of {len(self.results)} items failed, the first with {errors[0]!r}"
