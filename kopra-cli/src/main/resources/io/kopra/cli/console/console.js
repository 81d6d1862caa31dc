/** @import { HotGroup, NodeSummary, State, Traffic } from "./state.js" */
/** @import { Series } from "./chart.js" */
import { Chart } from "./chart.js";
import { createBar, createElement, createTable, formatError, formatNumber, formatTime, getElement, updateChildren } from "./dom.js";
import { refreshGroup, selectGroup } from "./group.js";
import { renderSiteMap } from "./site-map.js";
import { fetchState } from "./state.js";
import { renderSummary } from "./summary.js";

const REFRESH_INTERVAL_MS = 1_000;
const MAX_LISTED_NODES = 100;

const chartParent = getElement("charts");
const throughputChart = new Chart(chartParent, "Throughput", "requests/s", 10);
const siteThroughputChart = new Chart(chartParent, "Throughput by site", "requests/s", 10);
const commitLatencyChart = new Chart(chartParent, "Commit latency by site", "p99, ms", 10);
const readLatencyChart = new Chart(chartParent, "Read latency by site", "p99, ms", 1);
const catchUpChart = new Chart(chartParent, "Catch-up", "groups", 10);
const queueChart = new Chart(chartParent, "Queue lag", "seconds", 1);

/** @type {number | null} */
let shownTimeMs = null;

/** @param {State} state */
function renderCharts({ history, cluster }) {
  /**
   * @param {(traffic: Traffic) => number | null} getValue
   * @returns {Series[]}
   */
  const createSiteSeries = (getValue) => cluster.sites.map(({ name }, index) => ({
    name,
    className: `series-${index}`,
    getValue: ({ traffic_by_site: { [name]: traffic } }) => traffic && getValue(traffic),
  }));
  throughputChart.setData(history, [
    { name: "Reads", className: "series-1", getValue: ({ traffic }) => traffic.reads.per_second },
    { name: "Commits", className: "series-0", getValue: ({ traffic }) => traffic.commits.per_second },
    { name: "Failures", className: "critical", getValue: ({ traffic }) => traffic.failures_per_second },
  ]);
  siteThroughputChart.setData(history, createSiteSeries((traffic) => traffic.reads.per_second + traffic.commits.per_second));
  commitLatencyChart.setData(history, createSiteSeries((traffic) => traffic.commits.p99_ms));
  readLatencyChart.setData(history, createSiteSeries((traffic) => traffic.reads.p99_ms));
  catchUpChart.setData(history, [{ name: "Lagging groups", className: "series-0", getValue: (sample) => sample.lagging_group_count }]);
  queueChart.setData(history, [{ name: "Oldest message", className: "series-0", getValue: (sample) => sample.oldest_message_age_ms / 1_000 }]);
}

/** @param {NodeSummary[]} nodes */
function renderNodes(nodes) {
  const listedNodes = nodes.toSorted((first, second) => Number(first.is_voting) - Number(second.is_voting)).slice(0, MAX_LISTED_NODES);
  getElement("node-note").textContent = nodes.length > MAX_LISTED_NODES ? `first ${MAX_LISTED_NODES} of ${nodes.length}` : "";
  updateChildren(getElement("node-table"), createTable(listedNodes, [
    ["Node", "", (node) => node.name],
    ["Site", "", (node) => node.site],
    ["Address", "", (node) => node.address],
    ["State", "", (node) => createElement("span", `badge ${node.is_voting ? "good" : "critical"}`,
      node.state === "running" && !node.is_voting ? "not voting" : node.state)],
    ["Shards", "number", (node) => formatNumber(node.is_live ? node.shard_count : null)],
    ["Leases", "number", (node) => node.is_live ? `${node.peers.filter((peer) => peer.has_grant).length} of ${node.peers.length}` : "–"],
    ["Lagging", "number", (node) => formatNumber(node.is_live ? node.lagging_group_count : null)],
    ["Problems", "wrapped", (node) => node.problems.join("; ")],
  ]));
}

/** @param {HotGroup[]} groups */
function renderHottestGroups(groups) {
  /** @param {HotGroup} group */
  const createGroupCell = (group) => {
    const button = createElement("button", "", group.group_id);
    button.addEventListener("click", () => selectGroup(group.group_id));
    return createElement("div", "", button, createBar(group.requests_per_second / groups[0].requests_per_second));
  };
  updateChildren(getElement("hottest-table"), groups.length === 0
    ? createElement("p", "note", "No group is busy enough to stand out in the sample.")
    : createTable(groups, [
      ["Group", "wrapped", createGroupCell],
      ["Node", "", (group) => group.node],
      ["Requests/s", "number", (group) => formatNumber(group.requests_per_second)],
    ]));
}

async function refreshState() {
  const banner = getElement("connection-error");
  try {
    const state = await fetchState();
    renderSummary(state);
    renderSiteMap(state);
    renderCharts(state);
    renderNodes(state.cluster.nodes);
    renderHottestGroups(state.hottest_groups);
    shownTimeMs = state.time_ms;
    banner.hidden = true;
  } catch (error) {
    const ageText = shownTimeMs === null ? "" : ` It shows the state at ${formatTime(shownTimeMs)}.`;
    banner.textContent = `This page cannot be updated: ${formatError(error)}.${ageText}`;
    banner.hidden = false;
    getElement("health").replaceChildren();
  }
}

/** @param {() => Promise<void>} refresh */
async function scheduleRefresh(refresh) {
  await refresh();
  setTimeout(() => scheduleRefresh(refresh), REFRESH_INTERVAL_MS);
}

getElement("group-form").addEventListener("submit", (event) => {
  event.preventDefault();
  selectGroup(/** @type {HTMLInputElement} */ (getElement("group-id")).value);
});
getElement("group-close").addEventListener("click", () => selectGroup(null));
scheduleRefresh(refreshState);
scheduleRefresh(refreshGroup);
