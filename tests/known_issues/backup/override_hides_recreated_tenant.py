"""After a rollback to between an explicit tenant's deletion and its creation, its later rows get 404.

Random writes and moves, disk rollbacks of single-replica shards, and force-rejoin, compared with a model.
The model also reports the items of a tenant that stays deleted as lost, although the recovery must drop them.
Options: --seed=N (default 3), --kills, --generations, --running-moves. `--control` has no explicit tenants.
"""

import json
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import xxhash
from operator_cluster import Cluster, run_check, wait_until

SEED = next((int(word[7:]) for word in sys.argv if word.startswith("--seed=")), 3)
IS_EXPLICIT = "--control" not in sys.argv
HAS_KILLS, HAS_GENERATIONS, HAS_RUNNING_MOVES = (
    f"--{name}" in sys.argv for name in ("kills", "generations", "running-moves")
)
C, R, SHARD_COUNT, PHASE_COUNT = "/collections/c", "/raftvec/collections/c", 5, 4
rng = random.Random(SEED)
HASHES = [xxhash.xxh3_64_intdigest(index.to_bytes(8, "little")) for index in range(8000)]


class Tenant:
    def __init__(self, name, id_count):
        self.name, self.id_count, self.items, self.layout, self.is_deleted = (
            name,
            id_count,
            {},
            None,
            False,
        )
        self.is_excluded = False
        self.home = xxhash.xxh3_64_intdigest(name.encode()) % SHARD_COUNT
        self.rng, self.history, self.states, self.counter = (
            random.Random(f"{SEED}{name}"),
            [],
            [],
            0,
        )


def find_problems():
    with Cluster(SHARD_COUNT, rack_count=SHARD_COUNT) as cluster:
        call = cluster.call
        time.sleep(3)
        cluster.run_checked("cluster", "pause")
        call(
            "PUT",
            C,
            {
                "vectors": {"v1": {"size": 2, "distance": "Dot"}},
                "sharding_method": "custom",
                "shard_number": SHARD_COUNT,
                "replication_factor": 1,
            },
        )
        cluster.wait_ready()
        node_by_shard = {
            r.get("shard_index", 0): int(n["node"]["name"][1:])
            for n in cluster.get_status()["nodes"]
            for r in n["replicas"]
        }
        assert len(set(node_by_shard.values())) == SHARD_COUNT, node_by_shard
        if HAS_GENERATIONS:
            call("PUT", R + "/generations/v2", {"size": 3, "distance": "Dot"})
        if IS_EXPLICIT:
            call("PUT", R + "/tenant-policy", {"explicit": True})

        def list_layouts():
            return {t["name"]: t for t in call("GET", R + "/layouts?timeout=20")["tenants"]}

        def has_running_move():
            return any(
                t.get("move") and t["move"]["state"] not in ("finished", "failed")
                for t in list_layouts().values()
            )

        def wait_for_moves():
            wait_until(lambda: time.sleep(0.2) or not has_running_move(), 90)
            layouts = list_layouts()
            for t in tenants:
                if t.name in layouts:
                    t.layout = layouts[t.name]["shard_indexes"]

        def upsert_items(t, ids):
            t.counter += 1
            points = []
            for index in ids:
                vector = {"v1": [float(index), float(t.counter)]}
                if HAS_GENERATIONS and t.rng.random() < 0.7:
                    vector["v2"] = [float(index), float(t.counter), 1.0]
                points.append({"id": index, "vector": vector, "payload": {"counter": t.counter}})
            for start in range(0, len(points), 1000):
                call(
                    "PUT",
                    C + "/points?timeout=20",
                    {"shard_key": t.name, "points": points[start : start + 1000]},
                    node=t.rng.randrange(SHARD_COUNT),
                )
            t.items.update((p["id"], (p["payload"], p["vector"])) for p in points)

        def write_items(t):
            if t.layout is None or t.is_deleted:
                if t.rng.random() < 0.5:
                    return
                size = len(t.layout) if t.is_deleted else t.rng.choice([1, 1, 2, 3])
                if IS_EXPLICIT or (size > 1 and not t.is_deleted):
                    call(
                        "PUT",
                        C + "/shards?timeout=20",
                        {"shard_key": t.name, "shards_number": size},
                    )
                t.history.append(f"create{size}")
                t.is_deleted = False
                return upsert_items(t, range(t.id_count))
            if t.rng.random() < 0.07:
                call("DELETE", f"{R}/tenants/{t.name}?timeout=20")
                t.items, t.is_deleted = {}, True
                return t.history.append("delete")
            upsert_items(t, t.rng.sample(range(t.id_count), t.id_count // 5))
            ids = t.rng.sample(range(t.id_count), t.id_count // 6)
            call("POST", C + "/points/delete?timeout=20", {"shard_key": t.name, "points": ids})
            for index in ids:
                t.items.pop(index, None)

        def start_move(t, probability=0.6):
            if t.layout and t.rng.random() < probability:
                layout = t.rng.sample(range(SHARD_COUNT), t.rng.choice([1, 1, 2, 2, 3]))
                status, body = cluster.send(
                    0, "POST", R + "/move-tenant", {"shard_key": t.name, "shard_indexes": layout}
                )
                t.history.append(layout if status == 200 else f"{layout}:{status}")
                if status == 200:
                    t.layout = layout

        def copy_disk(shard_index, phase):
            node = node_by_shard[shard_index]
            cluster.pause_node(node)
            time.sleep(0.03)
            subprocess.run(
                [
                    "cp",
                    "-a",
                    "--sparse=always",
                    cluster.root / f"n{node}",
                    cluster.root / f"copy{node}",
                ],
                check=True,
            )
            cluster.resume_node(node)

        tenants, problems = [], []
        pool = ThreadPoolExecutor(4)
        for round_index in range(2):
            tenants += [
                Tenant(f"r{round_index}t{index}", 5000 if index < 2 else 60) for index in range(24)
            ]
            damaged = rng.sample(range(SHARD_COUNT), rng.choice([1, 2, 2, 3, 3, 4]))
            phases = {
                index: rng.randrange(PHASE_COUNT - 1) if index in damaged else PHASE_COUNT - 1
                for index in range(SHARD_COUNT)
            }
            for t in tenants:
                t.states = []
                t.history.append(f"round{round_index}:{t.layout}")
            for phase in range(PHASE_COUNT):
                list(pool.map(write_items, tenants))
                wait_for_moves()
                old_layouts = {t.name: t.layout for t in tenants}
                list(pool.map(start_move, tenants))
                copied = [index for index in damaged if phases[index] == phase]
                if HAS_RUNNING_MOVES:
                    for index in copied:
                        time.sleep(rng.random() * 0.15)
                        copy_disk(index, phase)
                wait_for_moves()
                if not HAS_RUNNING_MOVES:
                    list(pool.map(write_items, tenants))
                    wait_for_moves()
                    for index in copied:
                        copy_disk(index, phase)
                for t in tenants:
                    t.states.append((t.layout, dict(t.items), old_layouts[t.name]))
                    t.history.append(f"|{phase}|")
            print("seed", SEED, "round", round_index, "phases", phases, flush=True)
            for index in damaged:
                node = node_by_shard[index]
                cluster.kill_node(node)
                shutil.rmtree(cluster.root / f"n{node}")
                (cluster.root / f"copy{node}").rename(cluster.root / f"n{node}")
                cluster.start_node(node)
                time.sleep(3)
            entry = next(node_by_shard[i] for i in range(SHARD_COUNT) if i not in damaged)

            def list_outages():
                status, body = cluster.send(entry, "GET", "/raftvec/cluster")
                return json.loads(body)["result"]["outages"] if status == 200 else [None] * 99

            wait_until(lambda: len(list_outages()) == len(damaged), 30)
            is_done, acknowledged = threading.Event(), {t.name: {} for t in tenants}

            def write_concurrently(group):
                index = 10_000 * (round_index + 1)
                while not is_done.is_set():
                    for t in group:
                        index += 1
                        point = {"id": index, "vector": {"v1": [1.0, 1.0]}, "payload": {}}
                        if is_done.is_set():
                            break
                        if (
                            cluster.send(
                                entry,
                                "PUT",
                                C + "/points?timeout=1",
                                {"shard_key": t.name, "points": [point]},
                            )[0]
                            == 200
                        ):
                            acknowledged[t.name][index] = True
                        if index % 13 == 0 and not t.is_deleted and t.layout:
                            layout = rng.sample(range(SHARD_COUNT), rng.choice([1, 2]))
                            t.history.append(
                                (
                                    "concurrent",
                                    layout,
                                    cluster.send(
                                        entry,
                                        "POST",
                                        R + "/move-tenant?timeout=1",
                                        {"shard_key": t.name, "shard_indexes": layout},
                                    )[0],
                                )
                            )
                        time.sleep(0.01)

            threads = [
                threading.Thread(target=write_concurrently, args=([t],), daemon=True)
                for t in tenants[::4]
                if t.layout
            ]
            for thread in threads:
                thread.start()
            call(
                "POST",
                "/raftvec/cluster/force-rejoin",
                {"collection": "c", "accept_data_loss": True},
                node=entry,
            )
            if HAS_KILLS:
                for _ in range(3):
                    time.sleep(rng.random() * 0.8)
                    node = rng.choice([n for n in cluster.nodes if n != entry])
                    cluster.kill_node(node)
                    cluster.start_node(node)
                    try:
                        cluster.wait_ready([node], 8)
                    except AssertionError:
                        print("repeating the override", list_outages())
                        cluster.send(
                            entry,
                            "POST",
                            "/raftvec/cluster/force-rejoin",
                            {"collection": "c", "accept_data_loss": True},
                        )
            try:
                print(
                    "recovered after",
                    wait_until(lambda: cluster.send(entry, "GET", R + "/layouts")[0] == 200, 45),
                    flush=True,
                )
            except AssertionError:
                print(cluster.send(entry, "GET", R + "/layouts"), list_outages())
                subprocess.run(f"tail -qn3 {cluster.root}/n*.log | cut -c1-400", shell=True)
                return problems + ["the recovery does not finish"]
            time.sleep(1)
            is_done.set()
            for thread in threads:
                thread.join()
            wait_for_moves()
            layouts = list_layouts()
            for t in tenants:
                status, body = cluster.send(
                    entry, "POST", C + "/points/count", {"shard_key": t.name}
                )
                assert status in (200, 404), (t.name, body)
                points = (
                    cluster.read_items("c", t.name, node=rng.choice(cluster.nodes))
                    if status == 200
                    else {}
                )
                actual = {
                    index: (p["payload"], p["vector"])
                    for index, p in points.items()
                    if index < 10_000
                }
                if status == 200 and json.loads(body)["result"]["count"] != len(points):
                    problems.append(f"{t.name}: count {body} but {len(points)} points")
                lost_ids = [index for index in acknowledged[t.name] if index not in points]
                if lost_ids:
                    problems.append(
                        f"{t.name}: {len(lost_ids)} of {len(acknowledged[t.name])} later writes lost; home {t.home} {t.history}"
                    )
                errors = {}
                for index in range(t.id_count):
                    allowed = [None]
                    get_holder = lambda layout: (
                        layout[HASHES[index] % len(layout)] if layout else None
                    )
                    for phase, (layout, items, old_layout) in enumerate(t.states):
                        holder, old_holder = get_holder(layout), get_holder(old_layout)
                        if holder is None:
                            continue
                        if not HAS_RUNNING_MOVES or phase == PHASE_COUNT - 1:
                            if phases[holder] == phase:
                                allowed = [items.get(index)]
                        elif phases[holder] == phase and holder == old_holder:
                            allowed = [items.get(index)]
                        elif phase in (phases[holder], phases[old_holder]):
                            allowed.append(items.get(index))
                    if actual.get(index) not in allowed:
                        kind = (
                            "lost"
                            if index not in actual
                            else "revived"
                            if allowed == [None]
                            else "different"
                        )
                        errors[kind] = errors.get(kind, 0) + 1
                if errors:
                    problems.append(
                        f"{t.name}: {errors} status {status} home {t.home} phases {phases} now {layouts.get(t.name, {}).get('shard_indexes')} {t.history}"
                    )
                t.items, t.is_deleted = actual, False
                t.layout = layouts.get(t.name, {}).get("shard_indexes")
                if errors or not points or IS_EXPLICIT:
                    t.is_excluded = True
            print(
                "tenants",
                len(tenants),
                "later writes",
                sum(map(len, acknowledged.values())),
                flush=True,
            )
            tenants = [t for t in tenants if not t.is_excluded]
            for node in cluster.nodes:
                assert cluster.processes[node].poll() is None, node
        subprocess.run(
            f"grep -hE 'ERROR|panic' {cluster.root}/n*.log | cut -c28-250 | sort | uniq -c | sort -rn | head -4",
            shell=True,
        )
        return problems


run_check(find_problems)
