# `recover range` revived an old retention rule

Found by a model-run check of delayed and stale commands.

**Symptom.** The survivor was down while a rule went from 20 s to `forever`. Seconds after the recovery, the old rule had removed all 30 keys.

**Cause.** The rebuilt system range took the survivor's rules as they were. Unlike a stale setting, a stale rule destroys data before the operator can look.

**Fix.** A rebuilt system range has its rules paused, as after `restore` and `recover cluster`. The command says so, `status` lists it, and the runbook ends with `retention resume`.
No survivor can know whether its rules are current, so the pause has no condition.

**Cost.** Nothing expires until the operator resumes the rules.

**Not covered.** A return to snapshots of all disks also brings back old rules. The nodes cannot tell it from a restart, so the runbook only says so.

**Test.** `TestRebuiltSystemRangePausesRetention` in `internal/operations/recovery`.
