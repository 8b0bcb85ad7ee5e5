"""Converts gRPC statuses to exceptions."""

import grpc
from google.rpc.error_details_pb2 import ErrorInfo
from grpc_status import rpc_status

from tierkv import errors
from tierkv.v1 import tierkv_pb2 as pb

_ERROR_CLASSES: dict[grpc.StatusCode, type[errors.Error]] = {
    grpc.StatusCode.NOT_FOUND: errors.NotFoundError,
    grpc.StatusCode.FAILED_PRECONDITION: errors.ConditionFailedError,
    grpc.StatusCode.INVALID_ARGUMENT: errors.InvalidArgumentError,
    grpc.StatusCode.ABORTED: errors.UnavailableError,
    grpc.StatusCode.OUT_OF_RANGE: errors.FeedGapError,
    grpc.StatusCode.UNAUTHENTICATED: errors.UnauthenticatedError,
    grpc.StatusCode.PERMISSION_DENIED: errors.PermissionDeniedError,
    grpc.StatusCode.UNIMPLEMENTED: errors.UpgradeNotFinalizedError,
}
# No gRPC library or proxy produces these codes.
_NO_EFFECT_CODES = {grpc.StatusCode.NOT_FOUND, grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.FAILED_PRECONDITION, grpc.StatusCode.ABORTED}
# The channel's load balancer fails a call with these messages, before any server has accepted it.
_NOT_SENT_MESSAGES = ("connections to all backends failing", "failed to connect to all addresses")
_CODES_BY_NUMBER = {code.value[0]: code for code in grpc.StatusCode}


def convert_call_error(error: grpc.RpcError, is_write: bool) -> errors.Error:
    """Returns the exception for a failed call, whose status may come from a node, a proxy or the gRPC library."""
    was_sent = error.code() != grpc.StatusCode.UNAVAILABLE or not (error.details() or "").startswith(_NOT_SENT_MESSAGES)
    if is_write and was_sent and error.code() not in _NO_EFFECT_CODES and not _has_no_effect_detail(error):
        return errors.OutcomeUnknownError(error.details())
    return _get_error_class(error.code(), is_write, errors.UnavailableError)(error.details())


def convert_result_error(result: pb.Result, is_write: bool) -> errors.Error:
    """Returns the exception for a failed item of a batch, whose code always comes from a node."""
    default_class = errors.OutcomeUnknownError if is_write else errors.UnavailableError
    return _get_error_class(_CODES_BY_NUMBER.get(result.code), is_write, default_class)(result.message)


def _get_error_class(code: grpc.StatusCode, is_write: bool, default_class: type[errors.Error]) -> type[errors.Error]:
    if is_write and code == grpc.StatusCode.RESOURCE_EXHAUSTED:
        return errors.DiskLimitError
    return _ERROR_CLASSES.get(code, default_class)


def _has_no_effect_detail(error: grpc.RpcError) -> bool:
    status, info = rpc_status.from_call(error), ErrorInfo()
    return status is not None and any(detail.Unpack(info) and (info.domain, info.reason) == ("tierkv", "NO_EFFECT") for detail in status.details)
