/** @import { Sample, State, Traffic } from "./state.js" */
/** @import { Series } from "./chart.js" */
import { Chart } from "./chart.js";
import { formatDuration, formatError, formatTime, getElement, updateChildren } from "./dom.js";
import { formatGroupLink, refreshGroup, showSelectedGroup } from "./group.js";
import { renderHealth, renderUnknownHealth } from "./health.js";
import { renderOperations } from "./operations.js";
import { renderSiteMap } from "./site-map.js";
import { fetchState } from "./state.js";
import { renderSummary } from "./summary.js";
import { renderHottestGroups, renderNodes } from "./tables.js";

const REFRESH_INTERVAL_MS = 1_000;
const STALE_AGE_MS = 7_000;

const chartParent = getElement("charts");
const throughputChart = new Chart(chartParent, "Throughput", "requests/s", 10);
const siteThroughputChart = new Chart(chartParent, "Throughput by site", "requests/s", 10);
const commitLatencyChart = new Chart(chartParent, "Commit latency by site", "p99, ms", 10);
const readLatencyChart = new Chart(chartParent, "Read latency by site", "p99, ms", 1);
const catchUpChart = new Chart(chartParent, "Catch-up", "replicas behind and changes unread", 10);
const queueChart = new Chart(chartParent, "Queue lag", "seconds", 1);

/** @type {number | null} */
let shownTimeMs = null;
/** When the shown state was polled, on the browser's clock, which may differ from the console's. */
let localPollTimeMs = 0;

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
    createTotalSeries("Reads", "series-1", ({ traffic }) => traffic.reads.per_second),
    createTotalSeries("Commits", "series-0", ({ traffic }) => traffic.commits.per_second),
    createTotalSeries("Failures", "critical", ({ traffic }) => traffic.failures_per_second),
  ]);
  siteThroughputChart.setData(history, createSiteSeries((traffic) => traffic.reads.per_second + traffic.commits.per_second));
  commitLatencyChart.setData(history, createSiteSeries((traffic) => traffic.commits.p99_ms));
  readLatencyChart.setData(history, createSiteSeries((traffic) => traffic.reads.p99_ms));
  catchUpChart.setData(history, [createTotalSeries("Backlog", "series-0", (sample) => sample.lagging_group_count)]);
  queueChart.setData(history, [createTotalSeries("Oldest message", "series-0", (sample) => sample.oldest_message_age_ms / 1_000)]);
}

/**
 * Returns a series of the cluster's totals, with a gap where the nodes that answer have nothing and the others are unknown.
 * @param {string} name
 * @param {string} className
 * @param {(sample: Sample) => number} getTotal
 * @returns {Series}
 */
function createTotalSeries(name, className, getTotal) {
  return { name, className, getValue: (sample) => sample.is_partial && getTotal(sample) === 0 ? null : getTotal(sample) };
}

function renderAge() {
  if (shownTimeMs !== null) {
    const ageMs = Date.now() - localPollTimeMs;
    getElement("data-age").textContent = `Data is ${formatDuration(1_000 * Math.max(1, Math.ceil(ageMs / 1_000)))} old`;
    getElement("data-age").className = ageMs > STALE_AGE_MS ? "warning" : "unknown";
    if (ageMs > STALE_AGE_MS) {
      renderUnknownHealth();
    }
  }
}

async function refreshState() {
  const banner = getElement("connection-error");
  try {
    const { state, ageMs } = await fetchState();
    const { cluster } = state;
    updateChildren(getElement("viewpoint"), new Text(`Seen from site ${state.viewpoint_site}`));
    updateChildren(getElement("cluster-name"), new Text(`Cluster ${cluster.cluster_id} · shard map version ${cluster.shard_map_version}`));
    renderHealth(state);
    renderSummary(state);
    renderOperations(state);
    renderSiteMap(state);
    renderCharts(state);
    renderNodes(state);
    renderHottestGroups(state);
    shownTimeMs = state.time_ms;
    localPollTimeMs = Date.now() - ageMs;
    renderAge();
    banner.hidden = true;
  } catch (error) {
    const ageText = shownTimeMs === null ? "" : ` It shows the state at ${formatTime(shownTimeMs)}.`;
    banner.textContent = `This page cannot be updated: ${formatError(error)}.${ageText}`;
    banner.hidden = false;
    renderUnknownHealth();
  }
}

/**
 * A link to the group that is already open causes no `hashchange` event.
 * @param {string} link
 */
function showIfSelected(link) {
  if (link === location.hash) {
    showSelectedGroup();
  }
}

/** @param {() => Promise<void>} refresh */
async function scheduleRefresh(refresh) {
  await refresh();
  setTimeout(() => scheduleRefresh(refresh), REFRESH_INTERVAL_MS);
}

getElement("group-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const link = formatGroupLink(/** @type {HTMLInputElement} */ (getElement("group-id")).value);
  showIfSelected(link);
  location.hash = link;
});
getElement("hottest-table").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLAnchorElement) {
    showIfSelected(target.hash);
  }
});
addEventListener("hashchange", showSelectedGroup);
showSelectedGroup();
setInterval(renderAge, REFRESH_INTERVAL_MS);
scheduleRefresh(refreshState);
scheduleRefresh(refreshGroup);
