"""An export of all tenants fails if one of them is deleted while it runs.

The command is stopped with SIGSTOP once it has listed the tenants, which its temporary file shows.
The control deletes that tenant's item by id.
"""

import signal
import time

from harness.cluster import Cluster, finish_command
from harness.script import IS_CONTROL, SetupError, run_script
from harness.tenant_collection import NAME, PATH, create_collection, read_rows, write_rows

TENANTS = [f"tenant-{index:04}" for index in range(9_000)]


def find_violations():
    with Cluster() as cluster:
        create_collection(cluster)
        input_path, output_directory = cluster.root / "input.jsonl", cluster.root / "output"
        write_rows(input_path, [{"id": 1, "tenant": t, "vector": {"v1": [1, 0]}} for t in TENANTS])
        cluster.check_command(0, "import", NAME, input_path)
        output_directory.mkdir()
        output_path = output_directory / "items.jsonl"

        process = cluster.start_command(0, "export", NAME, output_path)
        while not any(output_directory.iterdir()) and process.poll() is None:
            time.sleep(0.001)
        process.send_signal(signal.SIGSTOP)
        try:
            if output_path.exists() or process.poll() is not None:
                raise SetupError("the export ended before SIGSTOP")
            selector = {"shard_key": TENANTS[-1]}
            if IS_CONTROL:
                cluster.call(0, "POST", f"{PATH}/points/delete", selector | {"points": [1]})
            else:
                cluster.call(0, "POST", f"{PATH}/shards/delete", selector)
        finally:
            process.send_signal(signal.SIGCONT)
        exit_status, output = finish_command(process, 120)
        if exit_status != 0:
            return [f"the export ended with {exit_status=}: {output}"]
        missing_tenants = set(TENANTS[:-1]) - {row["tenant"] for row in read_rows(output_path)}
        return [f"the export lacks {len(missing_tenants)} tenants"] if missing_tenants else []


run_script(find_violations)
