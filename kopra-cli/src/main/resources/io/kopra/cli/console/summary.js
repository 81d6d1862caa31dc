/** The row of figures. A total that lacks some nodes' part is shown as a lower bound, or as unknown. */

/** @import { State } from "./state.js" */
import { UNKNOWN, createBar, createElement, formatCount, formatDuration, formatNumber, formatTotal, getElement, inflectNoun, updateChildren } from "./dom.js";
import { countNodesInState, hasUnmeasuredNodes, listNodesInState } from "./state.js";

const QUEUE_LAG_WARNING_MS = 10_000;

/** @param {State} state */
export function renderSummary(state) {
  const { cluster } = state;
  const traffic = state.history.at(-1)?.traffic;
  const isPartial = hasUnmeasuredNodes(state);
  const isTrafficPartial = isPartial || (state.history.at(-1)?.is_partial ?? false);
  const votingCount = countNodesInState(state, cluster.nodes, "VOTING", "REPORTED_VOTING");
  const hasUnknownNodes = listNodesInState(state, "UNKNOWN").length > 0;
  const commits = traffic?.commits;
  updateChildren(getElement("summary"),
    createToleranceFigure(state, hasUnknownNodes),
    createFigure("Voting nodes", votingCount < cluster.node_count ? "warning" : "",
      [formatTotal(votingCount, hasUnknownNodes), `of ${cluster.node_count}`], `${cluster.live_node_count} answering`),
    createFigure("Throughput", "", [formatTotal(traffic && traffic.reads.per_second + traffic.commits.per_second, isTrafficPartial), "requests/s"],
      `failures/s: ${formatTotal(traffic?.failures_per_second, isTrafficPartial)}`),
    createFigure("Commit latency", "", [commits?.p50_ms == null && isTrafficPartial ? UNKNOWN : formatNumber(commits?.p50_ms), "ms p50"],
      commits?.p99_ms == null ? "no commit seen" : `${formatNumber(commits.p99_ms)} ms p99`),
    createCatchUpFigure(state),
    createFigure("Queue lag", cluster.oldest_message_age_ms > QUEUE_LAG_WARNING_MS ? "warning" : "",
      [formatTotal(cluster.oldest_message_age_ms, isPartial, formatDuration), "oldest"],
      `sending groups: ${formatTotal(cluster.outbox_group_count, isPartial)}`));
}

/**
 * @param {State} state
 * @param {boolean} hasUnknownNodes
 */
function createToleranceFigure({ availability, cluster: { sites } }, hasUnknownNodes) {
  const title = "Fault tolerance";
  const unit = `of ${formatCount(sites.length, "site")}`;
  if (availability.refusing_shard_count > 0) {
    return createFigure(title, "critical", ["0", unit], "the majority is lost");
  }
  return createFigure(title, availability.fault_tolerance < Math.floor(sites.length / 2) ? "warning" : "good",
    [formatTotal(availability.fault_tolerance, hasUnknownNodes), unit],
    availability.unknown_shard_count > 0
      ? `no majority of ${formatCount(availability.unknown_shard_count, "shard")} is reachable from here`
      : "can still fail without an outage");
}

/** @param {State} state */
function createCatchUpFigure(state) {
  const { cluster, unread_change_count: changeCount } = state;
  const backlogCount = cluster.lagging_group_count;
  const { groups_per_second: rate, seconds_left: secondsLeft } = state.catch_up;
  // A node learns what it lacks only from its peers' change lists.
  const isCopying = listNodesInState(state, "COPYING").length > 0;
  const isPartial = changeCount > 0 || isCopying || cluster.nodes.some((node) => !node.is_voting);
  /** @type {[string, string]} */
  const value = [formatTotal(backlogCount - changeCount, isPartial), `${inflectNoun(backlogCount - changeCount, "replica")} behind`];
  if (isCopying) {
    return createFigure("Catch-up", "warning", value, "shards are still being copied");
  }
  if (backlogCount === 0) {
    const note = cluster.is_fully_replicated ? "fully replicated" : "not fully replicated";
    return createFigure("Catch-up", "", value, isPartial ? "some nodes cannot report it" : note);
  }
  const changeNote = changeCount === 0 ? "" : `${formatCount(changeCount, "change")} unread; `;
  const rateNote = secondsLeft === null ? "not falling" : `${formatNumber(rate)}/s, about ${formatDuration(1_000 * secondsLeft)} left`;
  const figure = createFigure("Catch-up", "warning", value, changeNote + rateNote);
  figure.append(createBar(1 - backlogCount / state.peak_lagging_group_count));
  return figure;
}

/**
 * @param {string} title
 * @param {string} className
 * @param {[value: string, unit: string]} value
 * @param {string} note
 */
export function createFigure(title, className, [value, unit], note) {
  return createElement("div", value === UNKNOWN ? "unknown" : className,
    createElement("h2", "", title),
    createElement("div", "value", value, createElement("small", "", value === UNKNOWN ? "" : unit)),
    createElement("div", "note", note));
}
