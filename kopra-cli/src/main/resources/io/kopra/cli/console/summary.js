/** @import { Cluster, State } from "./state.js" */
import { createBar, createElement, formatDuration, formatNumber, getElement, updateChildren } from "./dom.js";

const QUEUE_LAG_WARNING_MS = 10_000;

/**
 * Renders the page's header and the row of figures below it.
 * @param {State} state
 */
export function renderSummary(state) {
  const { cluster } = state;
  const [healthClass, healthLabel] = classifyHealth(cluster);
  const traffic = state.history.at(-1)?.traffic;
  const votingCount = cluster.nodes.filter((node) => node.is_voting).length;
  updateChildren(getElement("health"), createElement("span", `badge ${healthClass}`, healthLabel));
  getElement("cluster-name").textContent = `Cluster ${cluster.cluster_id} · shard map version ${cluster.shard_map_version}`;
  updateChildren(getElement("summary"),
    createFigure("Fault tolerance", healthClass, [String(cluster.fault_tolerance), `of ${cluster.sites.length} sites`],
      cluster.unavailable_shard_count > 0
        ? `${formatNumber(cluster.unavailable_shard_count)} shards have no majority`
        : "can still fail without an outage"),
    createFigure("Voting nodes", votingCount < cluster.node_count ? "warning" : "", [String(votingCount), `of ${cluster.node_count}`],
      `${cluster.live_node_count} answering`),
    createFigure("Throughput", "", [formatNumber(traffic && traffic.reads.per_second + traffic.commits.per_second), "requests/s"],
      `${formatNumber(traffic?.failures_per_second)} failures/s`),
    createFigure("Commit latency", "", [formatNumber(traffic?.commits.p50_ms), "ms p50"],
      `${formatNumber(traffic?.commits.p99_ms)} ms p99`),
    createCatchUpFigure(state),
    createFigure("Queue lag", cluster.oldest_message_age_ms > QUEUE_LAG_WARNING_MS ? "warning" : "",
      [formatDuration(cluster.oldest_message_age_ms), "oldest message"],
      `groups with queued messages: ${formatNumber(cluster.outbox_group_count)}`));
}

/**
 * @param {Cluster} cluster
 * @returns {[className: string, label: string]}
 */
function classifyHealth(cluster) {
  if (cluster.unavailable_shard_count > 0) {
    return ["critical", "Unavailable"];
  }
  const isDegraded = cluster.fault_tolerance < Math.floor(cluster.sites.length / 2);
  return isDegraded ? ["warning", "Degraded"] : ["good", "Healthy"];
}

/** @param {State} state */
function createCatchUpFigure(state) {
  const laggingCount = state.cluster.lagging_group_count;
  const { groups_per_second: rate, seconds_left: secondsLeft } = state.catch_up;
  /** @type {[string, string]} */
  const value = [formatNumber(laggingCount), "lagging groups"];
  if (laggingCount === 0) {
    return createFigure("Catch-up", "", value, state.cluster.is_fully_replicated ? "fully replicated" : "not fully replicated");
  }
  const note = secondsLeft === null ? "not falling" : `${formatNumber(rate)}/s, about ${formatDuration(1_000 * secondsLeft)} left`;
  const figure = createFigure("Catch-up", "warning", value, note);
  figure.append(createBar(1 - laggingCount / state.peak_lagging_group_count));
  return figure;
}

/**
 * @param {string} title
 * @param {string} className
 * @param {[value: string, unit: string]} value
 * @param {string} note
 */
function createFigure(title, className, [value, unit], note) {
  return createElement("div", className,
    createElement("h2", "", title),
    createElement("div", "value", value, createElement("small", "", unit)),
    createElement("div", "note", note));
}
