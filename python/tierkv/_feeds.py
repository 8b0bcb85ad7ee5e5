"""Change feeds."""

import enum
from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta, timezone
from typing import NamedTuple

from tierkv import errors
from tierkv._transport import Transport
from tierkv._writes import encode_text
from tierkv.v1 import tierkv_pb2 as pb


class ChangeKind(enum.IntEnum):
    """The last three concern the keys from Change.start up to Change.end. After SPAN_REPLACED, a copy must read them again."""

    PUT = pb.Change.KIND_PUT
    DELETE = pb.Change.KIND_DELETE
    SPAN_DELETED = pb.Change.KIND_SPAN_DELETED
    SPAN_EXPIRED = pb.Change.KIND_SPAN_EXPIRED
    SPAN_REPLACED = pb.Change.KIND_SPAN_REPLACED


# It has the fields kind, sequence, key, value, start and end. A conversion would take longer than the transfer.
Change = pb.Change


class ChangeBatch(NamedTuple):
    """Store cursor once changes are processed. It is at most a second behind them."""

    changes: Sequence[Change]
    cursor: str
    lag: timedelta


class FeedConsumer(NamedTuple):
    """A consumer that has read in the last 30 s. part is I/N, where I starts at 1."""

    name: str
    part: str
    lag: timedelta


class FeedInfo(NamedTuple):
    """retained_bytes is the size of the changes in the bucket, which all feeds share, or -1 if that is unknown."""

    name: str
    prefix: bytes
    create_time: datetime
    is_active: bool
    is_interrupted: bool
    retained_bytes: int
    consumers: list[FeedConsumer]


class FeedCalls:
    """The calls of Client for feeds."""

    _transport: Transport
    _timeout: float

    def create_feed(self, name: str, *, prefix: bytes | str = b"") -> None:
        """Returns once every later change under prefix will be recorded. Repeating it finishes an interrupted call."""
        self._transport.call_method("CreateFeed", pb.CreateFeedRequest(name=name, prefix=encode_text(prefix)), self._timeout, is_write=True)

    def list_feeds(self) -> list[FeedInfo]:
        """Returns the feeds, oldest first."""
        return [_convert_feed(feed) for feed in self._transport.call_method("ListFeeds", pb.ListFeedsRequest(), self._timeout, is_write=False).feeds]

    def delete_feed(self, name: str) -> None:
        """Raises NotFoundError if no feed has the name."""
        self._transport.call_method("DeleteFeed", pb.DeleteFeedRequest(name=name), self._timeout, is_write=True)

    def read_feed(
        self,
        name: str,
        *,
        cursor: str | None = None,
        snapshot: str | None = None,
        prefix: bytes | str = b"",
        part_index: int = 0,
        part_count: int = 1,
        follow: bool = False,
        consumer: str = "default",
    ) -> Iterator[ChangeBatch]:
        """Yields every change after cursor, in order for each key, or raises FeedGapError. A batch comes at least once a second, and can be empty.

        Without a cursor, it starts right after snapshot, or else at the feed's creation.
        Without follow, it ends after the changes that were acknowledged before the call, or raises UnavailableError after 30 s without progress.
        If its node fails, it continues on another from the last cursor, so some changes can be repeated.
        """
        if not 0 <= part_index < part_count < 1 << 31:
            raise errors.InvalidArgumentError(f"part_index must be from 0 to part_count - 1, not {part_index} of {part_count}")
        request = pb.ReadFeedRequest(
            name=name,
            cursor=cursor,
            snapshot=snapshot,
            prefix=encode_text(prefix),
            part_index=part_index,
            part_count=part_count,
            follow=follow,
            consumer=consumer,
        )
        return self._iterate_batches(request)

    def _iterate_batches(self, request: pb.ReadFeedRequest) -> Iterator[ChangeBatch]:
        cursor, lag = "", timedelta()
        decode = pb.ReadFeedResponse.FromString
        for response in self._transport.stream_method("ReadFeed", request, decode, lambda response: bool(response.changes), self._timeout):
            if response.cursor:
                cursor, lag = response.cursor, timedelta(seconds=response.lag_seconds)
                request.cursor = cursor
            yield ChangeBatch(response.changes, cursor, lag)


def _convert_feed(feed: pb.Feed) -> FeedInfo:
    consumers = [FeedConsumer(consumer.name, consumer.part, timedelta(seconds=consumer.lag_seconds)) for consumer in feed.consumers]
    create_time = datetime.fromtimestamp(feed.create_time, timezone.utc)
    return FeedInfo(feed.name, feed.prefix, create_time, feed.active, feed.interrupted, feed.retained_bytes, consumers)
