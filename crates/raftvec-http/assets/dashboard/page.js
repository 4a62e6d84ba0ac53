// Polls the node that served the page, and asks for an API key if the node needs one.

import { ClusterModel } from "./model.js";
import { renderCluster } from "./view.js";

const POLL_INTERVAL_MS = 2_000;
const REQUEST_TIMEOUT_MS = 15_000;
const API_KEY_NAME = "api-key";

const [main, form, errorMessage, updateTime] = ["main", "form", "#error", "#updated"].map(
  (selector) => document.querySelector(selector),
);
const model = new ClusterModel();
const coverages = new Map();
const pendingCollections = new Set();

async function fetchResult(path) {
  const apiKey = sessionStorage.getItem(API_KEY_NAME);
  const response = await fetch(`raftvec/${path}`, {
    headers: apiKey ? { [API_KEY_NAME]: apiKey } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const { result, status } = await response.json();
  if (!response.ok) throw Object.assign(new Error(status.error), { status: response.status });
  return result;
}

/** A shard without a majority delays this until its timeout, so the status does not wait for it. */
async function refreshCoverage({ name }) {
  if (pendingCollections.has(name)) return;
  pendingCollections.add(name);
  const path = `collections/${encodeURIComponent(name)}/generations`;
  coverages.set(name, await fetchResult(path).catch((error) => error));
  pendingCollections.delete(name);
}

async function refreshStatus() {
  const status = await fetchResult("cluster");
  const renderPage = () => main.replaceChildren(...renderCluster(model, coverages));
  model.applyStatus(status, performance.now());
  renderPage();
  Promise.all(model.collections.map(refreshCoverage)).then(renderPage);
  updateTime.textContent = `Cluster ${status.cluster_id} at ${new Date().toLocaleTimeString()}`;
}

async function promptForApiKey() {
  form.hidden = false;
  form.elements.key.focus();
  await new Promise((resolve) => form.addEventListener("submit", resolve, { once: true }));
  sessionStorage.setItem(API_KEY_NAME, form.elements.key.value.trim());
  form.reset();
  form.hidden = true;
}

form.addEventListener("submit", (event) => event.preventDefault());
while (true) {
  const error = await refreshStatus().catch((error) => error);
  errorMessage.hidden = !error;
  errorMessage.textContent = error ? `Cannot read the cluster's status: ${error.message}` : "";
  main.classList.toggle("stale", Boolean(error));
  if ([401, 403].includes(error?.status)) {
    await promptForApiKey();
  } else {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}
