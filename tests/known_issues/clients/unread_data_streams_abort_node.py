"""DataStream clients that send and never read abort a full node.

Promise: docs/limits.md, the response to a read counts until it has been sent.
Trigger: 32 connections with 4 streams, which send small reads until the window closes.
The control sends 64 calls on each stream, ends it, and reads the replies.
Suspected cause: the receive windows (4 MiB for each stream, 16 MiB for each connection) and the
error replies in the outbox have no reservation.
"""

from harness import IS_CONTROL, load_grpc_api
from memory_harness import check_full_node, frame_message


def send_requests(cluster, connect):
    api = load_grpc_api()
    get = api.Get(ids=[api.ItemId(number=2)])
    read = api.ReadRequest(target=api.Target(collection="c"), get=get)
    request = api.DataRequest(read=read).SerializeToString()
    calls = [api.Call(id=call_id, request=request) for call_id in range(1, 200_001)]
    batches = [
        api.CallBatch(calls=calls[start : start + 2000]) for start in range(0, 200_000, 2000)
    ]
    messages = [frame_message(batch) for batch in batches]
    if IS_CONTROL:
        messages = [frame_message(api.CallBatch(calls=calls[:64]))]
    for _ in range(32):
        connection = connect(cluster.ports[0] + 1)
        for _ in range(4):
            stream_id = connection.open_stream(
                "POST", "/raftvec.v1.DataStream/Exchange", True, True
            )
            for message in messages[:1] if IS_CONTROL else messages:
                is_final = IS_CONTROL and message is messages[0]
                if not connection.send_data(stream_id, message, is_final, 0.3):
                    break
            while IS_CONTROL and connection.ended_count <= stream_id // 2:
                assert connection.receive_frames(20), f"{stream_id=} did not end"


check_full_node(send_requests)
