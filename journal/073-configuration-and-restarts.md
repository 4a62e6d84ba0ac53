# 073: Configuration, rolling restarts and packaging

## One definition for each option

A layered configuration library needs a second, serde-derived structure whose defaults and checks
repeat clap's. An environment file needs no code, but ignores a misspelled name. We chose TOML whose
values become the flags' defaults, and derive the variables from the flags. A new flag then has all
three forms, and an unknown key is an error.

This had one side effect. The commands and the nodes share `RAFTVEC_TLS_DIR`, so an operator's shell
would have given production credentials to the nodes of `raftvec dev`. Local clusters no longer pass
inherited `RAFTVEC_` variables to their nodes.

## Rolling restart

The Rust client retries on other replicas. An HTTP client behind a load balancer does not, and a node
that closes its port at SIGTERM refuses the requests that arrive before the next probe. The node now
fails `/readyz` first and serves for `--shutdown-delay-ms`. The default is 0, because only the operator
knows the probe interval; the example configuration sets 5 s.

The test restarts three nodes in turn under eight clients that never repeat a call, half of them behind
a model load balancer. Eight consecutive runs on a saturated machine, each with 1,900 to 2,800 writes
and as many queries, had no failed request or stale answer.

## Alerts

`promtool check rules` accepts a rule that can never fire. The tests therefore feed each alert one
faulty series among healthy ones and expect exactly that alert, and compare the metric names with a
running node's. Writing the alerts showed that a full disk and a catalog without a leader had no metric,
so both were added.

## The example's dependencies

ONNX Runtime would have been the smallest, but no ONNX copy of all-mpnet-base-v2 was available where CI
runs. The example uses sentence-transformers, as its readers do. CI takes PyTorch's CPU build from
conda-forge, which installed in 17 s and takes 2.1 GB. The test took 44 s with the model downloads.

## Packaging

`raftvec demo` passed outside the checkout, both from the 15 MB archive and after
`cargo install --locked --offline --git` on a local URL. That install does not see `.cargo/config.toml`,
whose flag only the simulation needs. The quick start's commands ran unchanged with the installed binary.

## Not verified

The unit passes `systemd-analyze verify`, but has not run under systemd, which was not process 1 on any
available machine.
