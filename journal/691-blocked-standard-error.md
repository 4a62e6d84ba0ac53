# 691: A node hung when nothing read its standard error

**Found by** the independent test of other systems' bug reports. With a full pipe, each thread that logged blocked. The
node stopped answering, and ignored SIGTERM.

**Fix.** One thread writes the log. A purely asynchronous writer, such as `tracing-appender`, was rejected: a node aborts
on several errors, and would lose the line that says why. A caller therefore waits up to 500 ms for its line. After a
timeout, callers only queue lines until the queue is empty. Panic messages and the final error take the same path,
since either would otherwise block the exit.

**Cost.** Two thread switches for each line; not measured. Past 4,096 unwritten lines, lines are dropped.

**Test.** `node_serves_and_stops_while_its_standard_error_is_a_full_pipe`.
