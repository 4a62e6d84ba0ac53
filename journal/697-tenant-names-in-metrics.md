# 697: `/metrics` named tenants

**Found by** the independent test of the clients. `raftvec_tenant_read_cpu_cores` had a `tenant` label, which
docs/security.md rules out.

**Fix.** The gauge is removed. Correcting the page instead was rejected: a metrics store has other readers, and keeps a
name after the tenant's purge. `cluster status` still lists the busiest tenants.

**Test.** `test_metrics_name_no_tenant`.
