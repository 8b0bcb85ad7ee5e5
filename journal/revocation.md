# Revocation

**Problem.** A node that could not reach the system leader served a deleted user without limit, and a deleted user's certificate had the rights of the next user of that name.

| Option for stale users | Verdict |
|---|---|
| Fail the command until every node acknowledges | No revocation could succeed while a node is down, and the cut-off node would still serve. |
| Pass the state between nodes | Fixes a cut link, but not a partition that holds a majority of some data range. |
| A lease from the system range | Bounds every case, but a cut link would stop a healthy node. |
| A lease that other nodes pass on, with its age | Chosen (`statesync`). |

A node cannot tell a partition from a system range without quorum, so one number bounds both the revocation and the outage that users survive. Five minutes is a judgement, not a measurement.
It is a flag because a cluster setting cannot be changed during that outage. The lease is not stored, since that would need the wall clock.

For reused names, refusing the name would break scripts that recreate users, and a list of serial numbers is impossible because certificates are issued offline.
The system state keeps each deletion's time. `notBefore` is backdated by an hour, so `cert create` also writes the exact time into the subject.
