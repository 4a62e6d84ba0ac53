# 527: Idle connections kept a node from rejoining

**Found by** the independent test of the clients. Leaked keep-alive connections to two nodes kept the restarted third
from connecting.

**Cause.** All ports stopped accepting at the same number of descriptors, and no idle connection was ever closed.

**Fix.** The peer port accepts up to 85% of the descriptors, and the others 75%. A connection without a request is
shut down gracefully after 120 s.

**Cost.** A client reconnects after two idle minutes.

**Tests.** `peer_port_accepts_connections_after_idle_clients_have_used_their_share`, `idle_connection_is_closed`.
