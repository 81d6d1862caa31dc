/** The verdict on the cluster, as a badge and in words. */

/** @import { State, VoterState } from "./state.js" */
import { createElement, formatCount, formatNumber, getElement, updateChildren } from "./dom.js";
import { listNodesInState } from "./state.js";

const FAILURE_SAMPLE_COUNT = 3;
const MIN_REPORTED_FAILURES_PER_SECOND = 1;
const MAX_NAMED_NODES = 10;
const LIST_FORMAT = new Intl.ListFormat("en-GB");

/** @typedef {{className: string, label: string, text: string}} Finding */

/** @param {State} state */
export function renderHealth(state) {
  const { refusing_shard_count: refusingCount, unknown_shard_count: unknownCount } = state.availability;
  const findings = [...listMajorityFindings(state), ...listOtherFindings(state)];
  if (findings.length === 0) {
    findings.push({ className: "good", label: "Healthy", text: "Every node votes, and no replica is behind." });
  }
  if (state.cluster.dead_letter_count > 0) {
    findings.push({ ...findings[0], text: `Dead letters to replay or discard: ${formatNumber(state.cluster.dead_letter_count)}.` });
  }
  const { className, label } = findings[0];
  const headline = refusingCount > 0 ? `Writes are refused for ${describeShards(state, refusingCount)}.`
    : unknownCount > 0 ? `Writes from site ${state.viewpoint_site} are refused for ${describeShards(state, unknownCount)}. Whether other sites accept them is unknown.`
    : "Writes are accepted for all groups.";
  updateChildren(getElement("health"), createElement("span", `badge ${className}`, label));
  updateChildren(getElement("verdict"), createElement("div", `card ${className}`,
    createElement("h2", "", headline), ...findings.map((finding) => createElement("p", "", finding.text))));
}

/**
 * @param {State} state
 * @returns {Generator<Finding>}
 */
function* listMajorityFindings(state) {
  const { availability } = state;
  if (availability.refusing_shard_count > 0) {
    yield { className: "critical", label: "Unavailable", text: `There is no majority for ${formatCount(availability.refusing_shard_count, "shard")}.` };
  }
  if (availability.unknown_shard_count > 0) {
    yield {
      className: "critical",
      label: "No majority reachable",
      text: `${describeNodes(state, "UNKNOWN")} do not answer. If they run and reach each other, they accept writes from their own clients.`,
    };
  }
}

/**
 * Yields the most severe finding first.
 * @param {State} state
 * @returns {Generator<Finding>}
 */
function* listOtherFindings(state) {
  if (state.cluster.is_restoring) {
    yield { className: "warning", label: "Restoring", text: "A restore of the cluster is unfinished, so no message is delivered." };
  }
  const { cluster, history } = state;
  const className = "warning";
  if (listNodesInState(state, "SUSPECTED", "NOT_VOTING").length > 0) {
    yield { className, label: "Degraded", text: `${describeNodes(state, "SUSPECTED", "NOT_VOTING")} do not vote.` };
  }
  if (listNodesInState(state, "COPYING").length > 0) {
    yield { className, label: "Degraded", text: `${describeNodes(state, "COPYING")} do not vote in the shards that they are copying.` };
  }
  const failureRate = history.slice(-FAILURE_SAMPLE_COUNT).reduce((sum, sample) => sum + sample.traffic.failures_per_second, 0) / FAILURE_SAMPLE_COUNT;
  if (failureRate >= MIN_REPORTED_FAILURES_PER_SECOND) {
    yield { className, label: "Requests failing", text: "Requests fail for lack of a majority, a node, capacity or disk space." };
  }
  if (cluster.lagging_group_count > 0) {
    yield { className, label: "Catching up", text: "Some replicas are behind, so requests to their groups may be slower." };
  }
  if (listNodesInState(state, "REPORTED_VOTING").length > 0) {
    yield { className, label: "Partial view", text: `${describeNodes(state, "REPORTED_VOTING")} do not answer the console, but their peers report that they vote.` };
  } else if (!cluster.is_fully_replicated && cluster.lagging_group_count === 0 && state.availability.unknown_shard_count === 0) {
    yield { className, label: "Degraded", text: "The cluster is not fully replicated. The table of nodes says why." };
  }
}

/**
 * @param {State} state
 * @param {number} shardCount
 */
function describeShards({ availability }, shardCount) {
  return shardCount === availability.shard_count ? "all groups" : `${formatNumber(shardCount)} of ${formatNumber(availability.shard_count)} shards`;
}

/**
 * Names sites only if all their nodes are meant.
 * @param {State} state
 * @param {VoterState[]} voterStates
 */
function describeNodes(state, ...voterStates) {
  const nodes = listNodesInState(state, ...voterStates);
  const sites = new Set(nodes.map((node) => node.site));
  if (state.cluster.nodes.filter((node) => sites.has(node.site)).length === nodes.length) {
    return `Nodes in ${sites.size === 1 ? "site" : "sites"} ${LIST_FORMAT.format(sites)}`;
  }
  const names = nodes.slice(0, MAX_NAMED_NODES).map((node) => node.name);
  return `Some nodes (${LIST_FORMAT.format(nodes.length > names.length ? [...names, `${nodes.length - names.length} more`] : names)})`;
}

/** Replaces a verdict whose data is too old to support it. */
export function renderUnknownHealth() {
  getElement("health").replaceChildren();
  updateChildren(getElement("verdict"), createElement("div", "card warning",
    createElement("h2", "", "The data is out of date. Whether writes are accepted is unknown.")));
}
