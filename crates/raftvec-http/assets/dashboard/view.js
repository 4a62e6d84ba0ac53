// Builds the page's sections from a ClusterModel.

import { renderCharts } from "./charts.js";
import {
  ABSENT,
  compareNames,
  createBadge,
  createElement,
  createSection,
  createTable,
  formatCount,
  formatLatency,
  formatMegabytes,
  formatRounded,
  formatSeconds,
  joinWords,
} from "./elements.js";
import { findLowestRecall, isServing, rankLoads, summarizeLatency } from "./model.js";
import { renderSummary } from "./summary.js";

const LEADER_MARK = "★";
const MAX_REFUSAL_ROW_COUNT = 20;

const TENANT_MOVE_STATES = ["pending", "copying", "committed", "aborted", "finished", "failed"];

function renderOutages({ outages }) {
  if (outages.length === 0) return [];
  const renderOutlook = ({ needs_operator }) =>
    needs_operator ? createBadge("failed", "needs an operator") : createBadge("degraded", "recovering by itself");
  const table = createTable("Groups that do not serve", outages, [
    ["Group", (outage) => (outage.collection ? describeReplica(outage) : "catalog")],
    ["State", renderOutlook],
    ["Cause and action", (outage) => outage.description],
  ]);
  return createSection("Outages", table);
}

function renderRefusals({ refusals, recentRefusals }) {
  const causeTable = createTable("Refusals by cause", refusals, [
    ["Cause", ({ cause }) => cause],
    ["Most answered by", ({ nodeName }) => nodeName ?? ABSENT],
    ["By replicas/s", ({ replicaRate }) => formatRounded(replicaRate), "number"],
    ["To clients of nodes/s", ({ clientRate }) => formatRounded(clientRate), "number"],
    ["To clients of proxies/s", ({ proxyRate }) => formatRounded(proxyRate), "number"],
  ]);
  const tenantTable = createTable("Refusals by tenant", recentRefusals.slice(0, MAX_REFUSAL_ROW_COUNT), [
    ["Cause", ({ cause }) => cause],
    ["Collection", ({ collection }) => collection || ABSENT],
    ["Tenant", ({ tenant }) => tenant || ABSENT],
    ["By replicas", ({ replicaCount }) => formatCount(replicaCount), "number"],
    ["To clients", ({ clientCount }) => formatCount(clientCount), "number"],
    ["Latest", ({ idle_ms }) => `${formatSeconds(idle_ms)} ago`, "number"],
    ["Message", ({ message }) => message],
  ]);
  const tables = [refusals.length > 0 && causeTable, recentRefusals.length > 0 && tenantTable].filter(Boolean);
  return tables.length > 0 ? createSection("Refused requests", ...tables) : [];
}

function renderProgress({ recovery, waiting_for }) {
  if (!recovery?.total_bytes) return waiting_for;
  const { completed_bytes: value, total_bytes: max } = recovery;
  return [
    createElement("progress", { value, max, title: waiting_for }),
    `${formatMegabytes(value)} of ${formatMegabytes(max)} MB`,
  ];
}

function renderRecoveries({ nodes, replicas }) {
  const catalogReplicas = nodes
    .filter((node) => node.catalog_replica)
    .map((node) => ({ ...node.catalog_replica, nodeName: node.name }));
  const recovering = [...catalogReplicas, ...replicas].filter((replica) => !isServing(replica));
  if (recovering.length === 0) return [];
  recovering.sort((left, right) => compareNames(left.nodeName, right.nodeName));
  const table = createTable("Recovering replicas", recovering, [
    ["Node", (replica) => replica.nodeName],
    ["Replica", (replica) => (replica.collection ? describeReplica(replica) : "catalog")],
    ["Phase", (replica) => createBadge(getReplicaState(replica), replica.phase)],
    ["Source", ({ recovery }) => recovery?.source ?? ABSENT],
    ["Progress", renderProgress],
    ["Elapsed", ({ recovery }) => formatSeconds(recovery?.elapsed_ms), "number"],
    ["Remaining", ({ recovery }) => formatSeconds(recovery?.estimated_remaining_ms), "number"],
  ]);
  return createSection("Recoveries", table);
}

const describeReplica = (replica) => `${replica.collection} shard ${replica.shard_index}`;

const getReplicaState = ({ phase }) =>
  ({ serving: "healthy", failed: "failed", down: "failed" })[phase] ?? "degraded";

function renderReplica(replica) {
  const suffix = isServing(replica) ? replica.is_leader && LEADER_MARK : replica.phase;
  const text = joinWords(replica.nodeName, replica.is_read_replica && "(read)", suffix);
  return createBadge(getReplicaState(replica), text, replica.waiting_for);
}

function renderNode(node) {
  const { name, reachable, draining, waiting_for, http_address, replicas, memory } = node;
  if (!reachable) return createBadge("failed", `${name} down`, http_address);
  const conditions = joinWords(
    waiting_for && "joining",
    !replicas.every(isServing) && "recovering",
    draining && "draining",
  );
  const shortages = joinWords(node.is_disk_full && "disk full", memory?.is_full && "memory full");
  const usage = memory && `memory ${formatMegabytes(memory.used_bytes)} of ${formatMegabytes(memory.limit_bytes)} MB`;
  const details = [joinWords(http_address, waiting_for), usage, ...replicas.map(describeReplica)];
  const state = shortages ? "failed" : conditions ? "degraded" : "healthy";
  return createBadge(state, joinWords(name, conditions, shortages), details.filter(Boolean).join("\n"));
}

/** For rows that have `replicas`. */
const LOAD_COLUMNS = [
  ["Reads/s", (row) => formatRounded(summarizeLatency(row.replicas, "read")?.rate ?? 0), "number"],
  ["Read p99", (row) => formatLatency(summarizeLatency(row.replicas, "read")?.p99Ms), "number"],
  ["Write p99", (row) => formatLatency(summarizeLatency(row.replicas, "write")?.p99Ms), "number"],
];

function renderRacks(model) {
  const sortByName = (rows) => rows.toSorted((left, right) => compareNames(left.name, right.name));
  const racks = [...Map.groupBy(model.nodes, (node) => node.rack)].map(([name, nodes]) => ({
    name,
    nodes,
    replicas: nodes.flatMap((node) => node.replicas),
  }));
  const table = createTable("Nodes by rack", sortByName(racks), [
    ["Rack", (rack) => rack.name],
    ["Nodes", (rack) => sortByName(rack.nodes).map(renderNode)],
    ...LOAD_COLUMNS,
  ]);
  return createSection("Racks", table);
}

function renderLoads({ replicas }) {
  const listTenantLoads = ({ collection, busiest_tenants = {} }) =>
    Object.entries(busiest_tenants)
      .filter(([tenant]) => tenant)
      .map(([tenant, load]) => [`${tenant} in ${collection}`, load]);
  const rankings = [
    ["Node", rankLoads(replicas.map((replica) => [replica.nodeName, replica.load]))],
    ["Shard", rankLoads(replicas.map((replica) => [describeReplica(replica), replica.load]))],
    ["Tenant", rankLoads(replicas.flatMap(listTenantLoads))],
  ].filter(([, rows]) => rows.length > 0);
  const tables = rankings.map(([kind, rows]) =>
    createTable(`Busiest ${kind.toLowerCase()}s`, rows, [
      [kind, (row) => row.name],
      ["Read cores", (row) => row.cores.toFixed(2), "number"],
      ["Reads/s", (row) => formatRounded(row.rate), "number"],
    ]),
  );
  return tables.length > 0 ? createSection("Load", ...tables) : [];
}

function renderMoves({ moves, replicas, isBalancingPaused }) {
  const leaders = replicas.filter((replica) => replica.is_leader);
  const tenantMoves = leaders.flatMap(({ collection, tenant_moves = [] }) =>
    tenant_moves.map((move) => ({ ...move, collection })),
  );
  const replicaTable = createTable("Moves of replicas", moves, [
    ["Replica", (move) => (move.collection ? describeReplica(move) : "catalog")],
    ["Role", (move) => (move.is_read_replica ? "read replica" : "voter")],
    ["From", (move) => move.sourceName ?? ABSENT],
    ["To", (move) => move.targetName ?? ABSENT],
    ["Reason", (move) => move.reason],
    ["Started", (move) => (move.isRunning ? "in progress" : `${formatSeconds(move.age_ms)} ago`)],
  ]);
  const tenantTable = createTable("Moves of tenants", tenantMoves, [
    ["Tenant", (move) => `${move.tenant || "all items"} in ${move.collection}`],
    ["From shards", (move) => move.source_shard_indexes.join(", ")],
    ["To shards", (move) => move.target_shard_indexes.join(", ")],
    ["Reason", (move) => move.reason],
    ["State", (move) => joinWords(TENANT_MOVE_STATES[move.state], move.error)],
  ]);
  const parts = [
    isBalancingPaused && createBadge("degraded", "balancing is paused"),
    moves.length > 0 && replicaTable,
    tenantMoves.length > 0 && tenantTable,
  ].filter(Boolean);
  return parts.length > 0 ? createSection("Moves", ...parts) : [];
}

function describeActivation({ name, active }, tenants = []) {
  const count = tenants.filter((tenant) => tenant.generations[name]?.active).length;
  if (active) return "active";
  return count > 0 ? `active for ${formatCount(count)} of ${formatCount(tenants.length)} tenants` : "inactive";
}

/** `coverage` is the result of a collection's generations route, an Error, or not yet known. */
function renderCoverage(coverage) {
  if (!coverage?.generations) {
    const text = coverage ? `Coverage is unavailable: ${coverage.message}` : "Loading coverage";
    return createElement("p", { className: "secondary" }, text);
  }
  const renderBar = ({ missing_count }) => [
    createElement("progress", { value: 1 - missing_count / Math.max(coverage.item_count, 1) }),
    `${formatCount(coverage.item_count - missing_count)} of ${formatCount(coverage.item_count)} items`,
  ];
  const generations = Object.entries(coverage.generations).map(([name, row]) => ({ name, ...row }));
  return createTable("Generations", generations, [
    ["Generation", ({ name }) => name || "(unnamed)"],
    ["State", (generation) => describeActivation(generation, coverage.tenants)],
    ["Vectors", ({ size, distance }) => `${size}-d, ${distance}`],
    ["Coverage", renderBar],
    ["Missing", ({ missing_count }) => formatCount(missing_count), "number"],
  ]);
}

function renderCollection({ name, shards }, coverage) {
  const formatMaximum = ({ replicas }, field) => {
    const servingReplicas = replicas.filter(isServing);
    return servingReplicas.length > 0 ? formatCount(Math.max(...servingReplicas.map((replica) => replica[field]))) : ABSENT;
  };
  const renderIndex = ({ state, index }) =>
    createBadge(state, joinWords(String(index), state === "failed" && "no majority"));
  const table = createTable("Shards", shards, [
    ["Shard", renderIndex],
    [`Replicas (${LEADER_MARK} leader)`, (shard) => shard.replicas.map(renderReplica)],
    ["Items", (shard) => formatMaximum(shard, "item_count"), "number"],
    ["Unlinked", (shard) => formatMaximum(shard, "unlinked_count"), "number"],
    ["Recall", (shard) => findLowestRecall(shard.replicas)?.toFixed(3) ?? ABSENT, "number"],
    ...LOAD_COLUMNS,
  ]);
  return createSection(`Collection ${name}`, renderCoverage(coverage), table);
}

/** Returns the children of the page's main element. `coverages` is keyed by collection name. */
export function renderCluster(model, coverages) {
  const collections = model.collections.map((row) => renderCollection(row, coverages.get(row.name)));
  const renderers = [
    renderSummary,
    renderOutages,
    renderRefusals,
    renderCharts,
    renderRacks,
    renderRecoveries,
    renderLoads,
    renderMoves,
  ];
  // Each section has a fixed parent, so one that appears does not displace the others' elements.
  return [...renderers.map((render) => createElement("div", {}, render(model))), ...collections];
}

/** Links to the dashboards of the other nodes that were reachable last. */
export function renderOtherNodes({ nodes = [], responder }) {
  const others = nodes.filter((node) => node.reachable && node !== responder);
  const createLink = ({ name, http_address }) =>
    createElement("a", { href: `${location.protocol}//${http_address}/dashboard` }, name);
  return others.length > 0 ? ["Open another node:", ...others.map(createLink)] : [];
}
