/** The look-up of one group. */

/** @import { Group } from "./state.js" */
import { createElement, createTable, formatError, formatNumber, formatTotal, getElement, updateChildren } from "./dom.js";
import { fetchGroup } from "./state.js";

/** @type {Record<string, string | undefined>} */
const ROLE_CLASSES = { leader: "series-0", full: "good", unreachable: "critical" };

/** @param {string} groupId */
export function formatGroupLink(groupId) {
  return `#group=${encodeURIComponent(groupId)}`;
}

function getSelectedGroupId() {
  // A fragment is no form, so a plus sign stands for itself.
  return new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("group");
}

/** Opens the panel for the group in the page's address, or closes it if there is none. */
export async function showSelectedGroup() {
  const groupId = getSelectedGroupId();
  getElement("group").hidden = groupId === null;
  if (groupId !== null) {
    getElement("group-title").textContent = `Group ${groupId}`;
    getElement("group-details").replaceChildren(createElement("p", "note", "Asking the voters…"));
    getElement("group").focus();
    await refreshGroup();
  }
}

export async function refreshGroup() {
  const groupId = getSelectedGroupId();
  if (groupId === null) {
    return;
  }
  const elements = await fetchGroup(groupId).then(createDetails, (error) => [createElement("p", "problem", formatError(error))]);
  if (groupId === getSelectedGroupId()) {
    updateChildren(getElement("group-details"), ...elements);
  }
}

/** @param {Group} group */
function createDetails(group) {
  // One element for any number of problems, so that the table keeps its index and with it its scroll position.
  const problems = createElement("div", "", ...group.problems.map((problem) => createElement("p", "problem", problem)));
  if (group.position === 0) {
    const text = group.is_known_empty
      ? "Nothing has been committed to this group."
      : "The voters that answer cannot tell whether anything has been committed to this group.";
    return [createElement("p", "", text), problems];
  }
  const isPartial = group.replicas.some((replica) => replica.role === "unreachable");
  const facts = [
    ["Position", formatNumber(group.position) + (group.has_majority ? "" : " or later")],
    ["Shard", String(group.shard)],
    ["Home", group.home_site],
    ["Leader", group.leader_site ?? (group.is_leader_known ? "none until the next write" : "unknown")],
    ["Full replicas", group.full_sites.join(", ")],
    ["Readers", group.reader_sites.join(", ")],
    ["Requests/s", formatTotal(group.requests_per_second, isPartial)],
    ["Conflicts/s", formatTotal(group.conflicts_per_second, isPartial)],
    ["Deleted", !group.has_majority ? "unknown" : group.is_deleted ? "yes" : "no"],
  ].map(([name, value]) => createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)));
  const table = createTable(group.replicas, [
    ["Site", "", (replica) => replica.site],
    ["Node", "", (replica) => replica.node],
    ["Role", "", (replica) => createElement("span", `badge ${ROLE_CLASSES[replica.role] ?? "unknown"}`, replica.role)],
    ["Committed", "number", (replica) => formatNumber(replica.commit_position)],
    ["Accepted", "number", (replica) => formatNumber(replica.last_position)],
    ["Stable", "number", (replica) => formatNumber(replica.stable_position)],
    ["Waiting requests", "number", (replica) => formatNumber(replica.role === "unreachable" ? null : replica.waiting_request_count)],
    ["Outbox", "number", (replica) => formatNumber(replica.role === "unreachable" ? null : replica.outbox_message_count)],
  ]);
  const note = createElement("p", "note", "A witness may stay behind while the full replicas answer promptly.");
  return [createElement("dl", "", ...facts), problems, createElement("div", "scrollable", table), note];
}
