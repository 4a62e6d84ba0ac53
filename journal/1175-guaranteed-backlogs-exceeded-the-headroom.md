# 1175: The guaranteed backlogs of many connections aborted a full node

**Found by** the independent test of memory limits. A full node with an `RLIMIT_DATA` of 1 GiB accepted about 1,600 gRPC
connections, and aborted when each left the responses to ten `Ping` calls unread.

**Cause.** Connections could take half of the headroom (journal 1172), and each then got a backlog of 128 KiB at any usage (journal 1171).

**Fix.** That of journal 1174: excess connections are closed before the limit. It also ends the abort by unread refusals on
900 HTTP/2 connections that journal 1171 left open, so that script is deleted.

**Cost.** The control of that script, whose 900 connections read their responses, now loses its excess connections too.

**Open.** One gRPC connection that never reads its socket still aborts a full node (`unread_socket_aborts_node.py`).

**Test.** `guaranteed_backlogs_stay_within_the_resource_limit`.
