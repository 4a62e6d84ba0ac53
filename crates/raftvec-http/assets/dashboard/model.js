// Derives what the page shows from responses of GET /raftvec/cluster.

const LATENCY_WINDOW_MS = 10_000;
export const HISTORY_DURATION_MS = 300_000;
const RECENT_MOVE_COUNT = 10;
const BUSIEST_COUNT = 5;
const OPERATIONS = ["read", "write"];
const REFUSAL_FIELDS = ["replica", "http", "grpc", "proxy"].map((origin) => `${origin}_refusal_counts`);
const RECENT_REFUSAL_MS = 60_000;
/** Refusals that no node's state has caused. */
const CALLER_CAUSES = ["RATE_LIMITED", "INVALID_ARGUMENT", "PERMISSION_DENIED", "UNAUTHENTICATED"];
const COUNTER_FIELDS = [...REFUSAL_FIELDS, ...OPERATIONS.map((operation) => `${operation}_latency_counts`)];

export const sumValues = (values) => values.reduce((total, value) => total + value, 0);

const getReplicaKey = (nodeId, collection, shardIndex) => `${nodeId}/${shardIndex}/${collection}`;

/** Returns the request rate and latency percentiles of some replicas, or null without requests. */
export function summarizeLatency(replicas, operation) {
  const buckets = replicas.flatMap((replica) => replica.rates[operation] ?? []);
  const rate = sumValues(buckets.map((bucket) => bucket.rate));
  if (rate === 0) return null;
  buckets.sort((left, right) => left.boundMs - right.boundMs);
  const findPercentile = (fraction) => {
    let cumulativeRate = 0;
    return buckets.find((bucket) => (cumulativeRate += bucket.rate) >= fraction * rate).boundMs;
  };
  return { rate, p50Ms: findPercentile(0.5), p99Ms: findPercentile(0.99) };
}

/** Returns the lowest measured recall of some replicas, or null if none has a graph. */
export function findLowestRecall(replicas) {
  const recalls = replicas.flatMap((replica) => replica.measured_recall ?? []);
  return recalls.length > 0 ? Math.min(...recalls) : null;
}

/** Sums pairs of a name and a ReadLoad by name, and returns the sums with the most CPU. */
export function rankLoads(loads) {
  const busyLoads = loads.filter(([, load]) => load?.reads_per_s > 0);
  const sums = [...Map.groupBy(busyLoads, ([name]) => name)].map(([name, pairs]) => ({
    name,
    cores: sumValues(pairs.map(([, load]) => load.cpu_cores)),
    rate: sumValues(pairs.map(([, load]) => load.reads_per_s)),
  }));
  return sums.sort((left, right) => right.cores - left.cores).slice(0, BUSIEST_COUNT);
}

export const isServing = (replica) => replica.phase === "serving";

function getShardState(replicas) {
  const servingCount = replicas.filter(isServing).length;
  if (2 * servingCount <= replicas.length) return "failed";
  return servingCount < replicas.length ? "degraded" : "healthy";
}

export class ClusterModel {
  /** Recent statuses by replica key, oldest first. */
  #samples = new Map();
  /** Recent statuses by node id, oldest first. */
  #nodeSamples = new Map();
  /** The cluster's latency and load after each status, oldest first. */
  history = [];

  /** Replaces `nodes`, `replicas`, `collections` and `moves` with those of a new status. */
  applyStatus(status, timeMs) {
    const replicasByKey = new Map();
    const samples = new Map();
    this.nodes = status.nodes.map(({ node, replicas, ...nodeStatus }) => ({
      ...node,
      ...nodeStatus,
      replicas: replicas.map((replica) => {
        const key = getReplicaKey(node.id, replica.collection, replica.shard_index);
        samples.set(key, appendSample(this.#samples.get(key) ?? [], { status: replica, timeMs }));
        const rates = computeRates(samples.get(key));
        replicasByKey.set(key, { ...replica, nodeName: node.name, rates });
        return replicasByKey.get(key);
      }),
    }));
    this.#samples = samples;
    this.replicas = [...replicasByKey.values()];

    const nodesById = new Map(this.nodes.map((node) => [node.id, node]));
    const findReplica = (nodeId, collection, shardIndex) =>
      replicasByKey.get(getReplicaKey(nodeId, collection, shardIndex)) ?? {
        nodeName: nodesById.get(nodeId)?.name,
        phase: nodesById.get(nodeId)?.reachable ? "starting" : "down",
        rates: {},
      };
    this.collections = status.collections.map(({ spec, shards }) => ({
      name: spec.name,
      hasTenants: spec.multi_tenant,
      shards: shards.map(({ node_ids, read_replica_node_ids = [] }, index) => {
        const listReplicas = (nodeIds) => nodeIds.map((nodeId) => findReplica(nodeId, spec.name, index));
        const voters = listReplicas(node_ids);
        const replicas = [...voters, ...listReplicas(read_replica_node_ids)];
        return { index, replicas, state: getShardState(voters) };
      }),
    }));
    this.catalogLeader = nodesById.get(status.catalog_leader_node_id);
    this.responder = nodesById.get(status.responder_node_id);
    this.outages = status.outages;
    this.#updateRefusals(timeMs);
    this.recentRefusals = summarizeRefusalDetails(this.nodes);
    this.#updateHistory(timeMs);
    this.isBalancingPaused = status.is_balancing_paused;
    const recentMoves = this.nodes.flatMap((node) => node.recent_moves ?? []);
    recentMoves.sort((left, right) => left.age_ms - right.age_ms);
    this.moves = [...status.moves, ...recentMoves.slice(0, RECENT_MOVE_COUNT)].map((move, index) => ({
      ...move,
      isRunning: index < status.moves.length,
      sourceName: nodesById.get(move.source_node_id)?.name,
      targetName: nodesById.get(move.target_node_id)?.name,
    }));
  }

  /** A client's refusal is often a replica's too, so a cause's rate is the greater of the two. */
  #updateRefusals(timeMs) {
    const nodes = this.nodes.filter((node) => node.reachable);
    const getSamples = (node) => appendSample(this.#nodeSamples.get(node.id) ?? [], { status: node, timeMs });
    this.#nodeSamples = new Map(nodes.map((node) => [node.id, getSamples(node)]));
    const listRates = (field) =>
      nodes.flatMap(({ id, name }) =>
        listCounterRates(this.#nodeSamples.get(id), field).map(([cause, rate]) => ({ cause, rate, field, name })),
      );
    const rates = REFUSAL_FIELDS.flatMap(listRates).filter(({ rate }) => rate > 0);
    this.refusals = [...Map.groupBy(rates, ({ cause }) => cause)].map(([cause, rows]) => {
      const sumRates = (field) => sumValues(rows.filter((row) => row.field === field).map((row) => row.rate));
      const [replicaRate, httpRate, grpcRate, proxyRate] = REFUSAL_FIELDS.map(sumRates);
      const rate = Math.max(replicaRate, httpRate + grpcRate + proxyRate);
      const nodeRows = rows.filter((row) => row.field !== "proxy_refusal_counts");
      const isCallerFault = CALLER_CAUSES.includes(cause);
      const nodeName = isCallerFault ? undefined : nodeRows.toSorted((left, right) => right.rate - left.rate)[0]?.name;
      return { cause, isCallerFault, nodeName, rate, replicaRate, clientRate: httpRate + grpcRate, proxyRate };
    });
    this.refusalRate = sumValues(this.refusals.map((row) => row.rate));
  }

  #updateHistory(timeMs) {
    const [read, write] = OPERATIONS.map((operation) => summarizeLatency(this.replicas, operation));
    const [readRate, writeRate] = [read?.rate ?? 0, write?.rate ?? 0];
    this.requestRate = readRate + writeRate;
    this.history = [
      ...this.history.filter((sample) => timeMs - sample.timeMs < HISTORY_DURATION_MS),
      { timeMs, readRate, writeRate, refusalRate: this.refusalRate, readP99Ms: read?.p99Ms, writeP99Ms: write?.p99Ms },
    ];
  }
}

/** Merges the nodes' recent refusals by cause, collection and tenant, with the most frequent first. */
function summarizeRefusalDetails(nodes) {
  const details = nodes.flatMap((node) => node.refusal_details).filter(({ idle_ms }) => idle_ms < RECENT_REFUSAL_MS);
  const groups = Map.groupBy(details, ({ cause, collection, tenant }) => JSON.stringify([cause, collection, tenant]));
  const summaries = [...groups.values()].map((rows) => {
    const sumCounts = (isReplica) =>
      sumValues(rows.filter(({ origin }) => (origin === "replica") === isReplica).map(({ count }) => count));
    const latest = rows.toSorted((left, right) => left.idle_ms - right.idle_ms)[0];
    return { ...latest, replicaCount: sumCounts(true), clientCount: sumCounts(false) };
  });
  return summaries.sort((left, right) => right.clientCount - left.clientCount || right.replicaCount - left.replicaCount);
}

/** Keeps the previous sample whatever its age, because a background tab polls rarely. */
function appendSample(samples, sample) {
  const hasDecreased = (field) =>
    Object.entries(samples.at(-1)?.status[field] ?? {}).some(([key, count]) => (sample.status[field][key] ?? 0) < count);
  // A restart resets the counts, so all of them are newer than the previous sample.
  if (COUNTER_FIELDS.some(hasDecreased)) {
    const status = Object.fromEntries(COUNTER_FIELDS.map((field) => [field, {}]));
    return [{ status, timeMs: samples.at(-1).timeMs }, sample];
  }
  const isKept = ({ timeMs }, index) =>
    index === samples.length - 1 || sample.timeMs - timeMs < LATENCY_WINDOW_MS;
  return [...samples.filter(isKept), sample];
}

/** Returns each key of a map of counters in the samples' statuses, with its increase per second. */
function listCounterRates(samples, field) {
  const [first, last] = [samples[0], samples.at(-1)];
  if (first === last) return [];
  const durationS = (last.timeMs - first.timeMs) / 1000;
  const computeRate = (key, count) => (count - (first.status[field][key] ?? 0)) / durationS;
  return Object.entries(last.status[field]).map(([key, count]) => [key, computeRate(key, count)]);
}

/** Returns the requests per second in each latency bucket, by operation. */
function computeRates(samples) {
  const listBuckets = (field) =>
    listCounterRates(samples, field).map(([boundUs, rate]) => ({ boundMs: boundUs / 1000, rate }));
  return Object.fromEntries(
    OPERATIONS.map((operation) => [operation, listBuckets(`${operation}_latency_counts`)]),
  );
}
