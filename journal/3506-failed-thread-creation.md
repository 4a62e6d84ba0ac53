# Nodes aborted when a thread could not start

## How it showed

An independent test of the core lowered `RLIMIT_NPROC` of three running nodes, as `pids.max` would. All aborted under ordinary upserts.

## Cause and fix

| Place | Cause | Fix |
|---|---|---|
| A save | `Scope::spawn` panics. | The save runs on the calling thread. |
| A lane of the scheduler | It asserted that its first thread starts, and gave up its last one when idle. | It keeps the last thread, and refuses jobs with `OVERLOADED` if it has never had one. |
| The runtimes of backups (read only) | tokio's `spawn_blocking` panics if its pool is empty and cannot grow. Dropping the runtime after a failed start panics too. | The runtime is driven by a thread of its own pool, so the pool is never empty. |

My first fix only refused the jobs. That could refuse the second poll of a large write which had been proposed, and `OVERLOADED` promises no effect. Hence the last thread stays.

## Cost and what remains

Each of the two lanes keeps one idle thread after its first job. While tokio's pool has no idle thread and cannot start one, its tasks wait until a later task can.

## Tests

`work_runs_on_the_calling_thread_if_no_other_can_start`, `jobs_are_refused_only_while_no_thread_can_start` and `thread_that_cannot_start_is_an_error`. I did not run them without the fixes.
