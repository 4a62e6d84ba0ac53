"""A recovery point that is completed after one bit of a reused object has changed cannot be restored.

Points verify each part only once in a period, which is about a minute for this shard. The control
damages no object.
"""

from harness.backup_support import BUCKET, S3Server, count_items, upsert_items
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script, wait_until

URL, TENANT_COUNT, ITEM_COUNT = f"s3://{BUCKET}/points", 24, 100
START_COMMAND = ["continuous-backup", "start", "passages", URL, "--interval-s=1"]


def wait_for_points(server, point_count):
    expected_count = len(server.list_backup_ids("points")) + point_count
    wait_until(
        lambda: len(server.list_backup_ids("points")) >= expected_count,
        description=f"{point_count} more recovery points",
    )


def find_violations():
    with S3Server() as server, Cluster() as cluster:
        cluster.create_collection("passages", sharding_method="custom")
        for index in range(TENANT_COUNT):
            payload = {"text": "x" * 30_000}
            upsert_items(cluster, "passages", f"tenant-{index}", range(ITEM_COUNT), payload)
        cluster.check_command(0, *START_COMMAND)
        wait_for_points(server, 3)
        if not IS_CONTROL:
            objects = server.client.list_objects_v2(Bucket=BUCKET, Prefix="points/")["Contents"]
            key = max(objects, key=lambda entry: entry["Size"])["Key"]
            content = bytearray(server.read_object(key))
            content[len(content) // 2] ^= 1
            server.client.put_object(Bucket=BUCKET, Key=key, Body=bytes(content))
        # The first of them may have started before the damage.
        wait_for_points(server, 2)
        cluster.check_command(0, "continuous-backup", "stop", URL)

        exit_status, output = cluster.run_command(0, "restore", URL, "--collection=restored")
        if exit_status == 0 and count_items(cluster, "restored", "tenant-0") == ITEM_COUNT:
            return []
        return [f"the restore of the newest point ended with {exit_status=}: {output}"]


run_script(find_violations)
