/** The tables of nodes and of the hottest groups. */

/** @import { NodeSummary, State, VoterState } from "./state.js" */
import { createBar, createElement, createTable, formatNumber, formatTotal, getElement, updateChildren } from "./dom.js";
import { formatGroupLink } from "./group.js";
import { hasUnmeasuredNodes } from "./state.js";

const MAX_LISTED_NODES = 100;

/** @type {Record<VoterState, [className: string, label: string]>} */
const STATE_BADGES = {
  UNKNOWN: ["unknown", "unknown"],
  SUSPECTED: ["critical", "unreachable"],
  REPORTED_VOTING: ["warning", "reported voting"],
  NOT_VOTING: ["critical", "not voting"],
  COPYING: ["warning", "copying"],
  VOTING: ["good", "running"],
};

/** @type {string[]} */
let listedGroupIds = [];
let hasPointer = false;
getElement("hottest-table").addEventListener("pointerenter", () => hasPointer = true);
getElement("hottest-table").addEventListener("pointerleave", () => hasPointer = false);

/** @param {State} state */
export function renderNodes({ cluster: { nodes }, availability }) {
  /** @param {NodeSummary} node */
  const createBadge = (node) => {
    const [className, label] = STATE_BADGES[availability.states_by_node[node.name]];
    return createElement("span", `badge ${className}`, node.is_live && node.state !== "running" ? node.state : label);
  };
  const listedNodes = nodes.toSorted((first, second) => Number(first.is_voting) - Number(second.is_voting)).slice(0, MAX_LISTED_NODES);
  getElement("node-note").textContent = nodes.length > MAX_LISTED_NODES ? `first ${MAX_LISTED_NODES} of ${nodes.length}` : "";
  updateChildren(getElement("node-table"), createTable(listedNodes, [
    ["Node", "", (node) => node.name],
    ["Site", "", (node) => node.site],
    ["Address", "", (node) => node.address],
    ["Release", "", (node) => node.release || "–"],
    ["State", "", createBadge],
    ["Shards", "number", (node) => formatNumber(node.state === "running" ? node.shard_count : null)],
    ["Leases", "number", (node) => node.state === "running" ? `${node.peers.filter((peer) => peer.has_grant).length} of ${node.peers.length}` : "–"],
    ["Behind", "number", (node) => formatNumber(node.is_voting ? node.lagging_group_count - node.unread_change_count : null)],
    ["Problems", "wrapped", (node) => node.problems.join("; ")],
  ]));
}

/**
 * Keeps the rows in their order while the pointer or the keyboard is on them, so that a link does not change its target.
 * @param {State} state
 */
export function renderHottestGroups(state) {
  const groups = state.hottest_groups;
  const isPartial = hasUnmeasuredNodes(state);
  const container = getElement("hottest-table");
  const isInUse = listedGroupIds.length > 0 && (hasPointer || container.querySelector(":focus-visible") !== null);
  const groupsById = new Map(groups.map((group) => [group.group_id, group]));
  listedGroupIds = isInUse ? listedGroupIds : [...groupsById.keys()];
  getElement("hottest-note").textContent = isInUse ? "order paused" : "sampled";
  /** @param {string} groupId */
  const createGroupCell = (groupId) => {
    const group = groupsById.get(groupId);
    return createElement("div", "",
      Object.assign(createElement("a", "", groupId), { href: formatGroupLink(groupId) }),
      createBar(group === undefined ? 0 : group.requests_per_second / groups[0].requests_per_second));
  };
  updateChildren(container, listedGroupIds.length === 0
    ? createElement("p", "note", isPartial ? "Unknown: some nodes do not answer, and no other reports a busy group." : "No group is busy enough to stand out in the sample.")
    : createTable(listedGroupIds, [
      ["Group", "wrapped", createGroupCell],
      [isPartial ? "Busiest that answers" : "Busiest node", "", (groupId) => groupsById.get(groupId)?.node ?? "–"],
      ["Requests/s", "number", (groupId) => groupsById.has(groupId) ? formatTotal(groupsById.get(groupId)?.requests_per_second, isPartial) : "–"],
    ]));
}
