# Audit log and the write-keys right

## Problem

The right that an ingest user needs for puts also allowed a range deletion of the whole prefix, and no log said who had sent one.

## Options

| Where to record | Result |
|---|---|
| At apply, in the range | Knows the outcome, but not the user: gRPC and RESP calls are forwarded under the node's certificate. Misses denials. |
| In the system range | Queryable, but each deletion would need a second quorum, and the state that every node copies would grow. |
| At the listener, in the node's log (chosen) | Knows the user and the denials. Written before execution, so a crash loses no record; it therefore lacks the outcome. |

Methods are audited unless their verb is on a list of reads, so a new method is recorded by default. Arguments are recorded only for listed methods, since `backup.write_object` carries values.
Without TLS a forwarded deletion looks like a client's and would be recorded twice, so nodes mark their streams with a header. With TLS only the certificate counts.

Taking range deletion out of `write` would have broken existing users, or needed a migration of users, backups and scripts. `write-keys` is a new, narrower right instead.
