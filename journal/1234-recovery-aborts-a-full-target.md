# 1234: The recovery of many lost moves aborts a full target (open)

**Found by** the independent test of the recovery fixes. 0.2.0 has no such recovery.

**Symptom.** The imports of 64 tenants took 77 MiB on a target whose growth limit was 21 MiB. With an `RLIMIT_DATA` of 400 MiB the node aborted in
every run, also before the change of journal 1162. With 450 MiB or more it did not.

**Cause.** Not confirmed. The tenants' imports probably pass their memory checks together.

**Not fixed.** No fix was tried.

**Expected failure.** `backup/override_recovery_aborts_full_target.py`.
