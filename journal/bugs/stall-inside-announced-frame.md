# A stream that stopped inside a large frame was never suspected

Found by a model-run check of the servers, as a regression of the [announcement of large frames](large-put-on-a-slow-link.md).

**Symptom.** A proxy stopped passing requests 64 KiB into a forwarded `SET` of 256 KiB. That and all later writes of the forwarding node ended as unknown, although a relay was available.

**Cause.** After an announcement the node sent heartbeats without any sign of progress. The timeout of an attempt only sends it again on the same stream.

**Fix.** An announcement yields a heartbeat only if the connection has read bytes since the previous one. The same cut now delays writes once, by 0.6 s.

**Rejected.** An expiry by the frame's size would hide a stall for 8 s at 4 MiB.

**Cost.** One atomic addition for each read of a gRPC connection. A link that delivers nothing for 500 ms counts as stalled, as it does for small frames.

**Tests.** `TestStallInsideLargeFrameIsDetected`, `TestHeartbeatsAfterAnnouncementNeedInput`.
