// The tiles at the top of the page.

import { ABSENT, createElement, formatLatency, formatRounded } from "./elements.js";
import { findLowestRecall, summarizeLatency, sumValues } from "./model.js";

const MIN_RECALL = 0.95;
const MAX_REFUSED_SHARE = 0.01;

const formatBytes = (byteCount) =>
  byteCount < 1e9 ? `${formatRounded(byteCount / 1e6)} MB` : `${formatRounded(byteCount / 1e9)} GB`;

function createTile(label, value, detail, state = "") {
  return createElement(
    "div",
    { role: "group", ariaLabel: label },
    label,
    createElement("strong", { className: state }, value),
    createElement("span", { className: "secondary" }, detail),
  );
}

function renderLatencyTile(label, latency) {
  const detail = latency && `median ${formatLatency(latency.p50Ms)}, ${formatRounded(latency.rate)}/s`;
  return createTile(label, formatLatency(latency?.p99Ms), detail ?? "no recent requests");
}

function renderRefusalTile({ refusalRate, requestRate, refusals, recentRefusals, history }) {
  if (history.length < 2) return createTile("Refusals", ABSENT, "not measured yet");
  // A client that backs off may have no refusal within the window of the rates.
  const rows = [...refusals, ...recentRefusals.filter((row) => row.clientCount > 0)];
  if (rows.length === 0) return createTile("Refusals", "0/s", "none recently", "healthy");
  const faultRate = sumValues(refusals.filter((row) => !row.isCallerFault).map((row) => row.rate));
  const state = faultRate / (faultRate + requestRate) >= MAX_REFUSED_SHARE ? "failed" : "degraded";
  const causes = new Set(rows.map(({ cause }) => cause));
  return createTile("Refusals", `${formatRounded(refusalRate)}/s`, [...causes].join(", "), state);
}

/** `nodes` is sorted with the fullest first. */
function renderCapacityTile(label, nodes, isFull, refusal, formatValue) {
  if (nodes.length === 0) return createTile(label, ABSENT, "no node reports it");
  const fullCount = nodes.filter(isFull).length;
  // A node refuses a write that does not fit long before it counts as full.
  const problem = fullCount > 0 ? `${fullCount} full: growth may be refused` : refusal && `writes get ${refusal.cause}`;
  const detail = problem ?? `the least, on ${nodes[0].name}`;
  return createTile(label, formatValue(nodes[0]), detail, problem ? "failed" : "healthy");
}

function renderCapacityTiles({ nodes: allNodes, refusals, recentRefusals }) {
  const findRefusal = (cause) => [...refusals, ...recentRefusals].find((row) => row.cause === cause);
  const nodes = allNodes.filter((node) => node.memory);
  const getFreeMemory = ({ memory }) => Math.max(0, memory.growth_limit_bytes - memory.used_bytes);
  const sortNodes = (getBytes) => nodes.toSorted((left, right) => getBytes(left) - getBytes(right));
  return [
    ["Free memory", getFreeMemory, (node) => node.memory.is_full, "MEMORY_FULL"],
    ["Free disk", (node) => node.free_disk_bytes, (node) => node.is_disk_full, "DISK_FULL"],
  ].map(([label, getBytes, isFull, cause]) =>
    renderCapacityTile(label, sortNodes(getBytes), isFull, findRefusal(cause), (node) => formatBytes(getBytes(node))),
  );
}

export function renderSummary(model) {
  const { nodes, replicas, collections, catalogLeader } = model;
  const reachableCount = nodes.filter((node) => node.reachable).length;
  const shards = collections.flatMap((collection) => collection.shards);
  const countShards = (state) => shards.filter((shard) => shard.state === state).length;
  const recall = findLowestRecall(replicas);
  return createElement("div", { className: "summary" }, [
    createTile(
      "Reachable nodes",
      `${reachableCount} of ${nodes.length}`,
      catalogLeader ? `${catalogLeader.name} leads the catalog` : "the catalog has no leader",
      reachableCount === nodes.length && catalogLeader ? "healthy" : "degraded",
    ),
    createTile(
      "Healthy shards",
      `${countShards("healthy")} of ${shards.length}`,
      `${countShards("failed")} without a majority`,
      ["failed", "degraded"].find(countShards) ?? "healthy",
    ),
    renderRefusalTile(model),
    ...renderCapacityTiles(model),
    renderLatencyTile("Read p99", summarizeLatency(replicas, "read")),
    renderLatencyTile("Write p99", summarizeLatency(replicas, "write")),
    createTile(
      "Measured recall",
      recall?.toFixed(3) ?? ABSENT,
      recall === null ? "no graph is calibrated" : "lowest of all graphs",
      recall !== null && recall < MIN_RECALL ? "failed" : "",
    ),
  ]);
}
