/** The look-up of one group. */

/** @import { Group } from "./state.js" */
import { createElement, createTable, formatError, formatNumber, getElement, updateChildren } from "./dom.js";
import { fetchGroup } from "./state.js";

/** @type {Record<string, string | undefined>} */
const ROLE_CLASSES = { leader: "series-0", full: "good", unreachable: "critical" };

/** @type {string | null} */
let selectedGroupId = null;

/** @param {string | null} groupId null closes the panel */
export async function selectGroup(groupId) {
  selectedGroupId = groupId;
  getElement("group").hidden = groupId === null;
  if (groupId !== null) {
    getElement("group-title").textContent = `Group ${groupId}`;
    updateChildren(getElement("group-details"), createElement("p", "note", "Asking the voters…"));
    getElement("group").scrollIntoView({ block: "nearest" });
    await refreshGroup();
  }
}

export async function refreshGroup() {
  const groupId = selectedGroupId;
  if (groupId === null) {
    return;
  }
  const elements = await fetchGroup(groupId).then(createDetails, (error) => [createElement("p", "problem", formatError(error))]);
  if (groupId === selectedGroupId) {
    updateChildren(getElement("group-details"), ...elements);
  }
}

/** @param {Group} group */
function createDetails(group) {
  const problems = group.problems.map((problem) => createElement("p", "problem", problem));
  if (group.position === 0) {
    const text = group.is_known_empty
      ? "Nothing has been committed to this group."
      : "The voters that answer cannot tell whether anything has been committed to this group.";
    return [createElement("p", "", text), ...problems];
  }
  const facts = [
    ["Position", formatNumber(group.position) + (group.has_majority ? "" : " or later")],
    ["Shard", String(group.shard)],
    ["Home", group.home_site],
    ["Leader", group.leader_site ?? (group.has_majority ? "none until the next write" : "unknown")],
    ["Full replicas", group.full_sites.join(", ")],
    ["Readers", group.reader_sites.join(", ")],
  ].map(([name, value]) => createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)));
  const table = createTable(group.replicas, [
    ["Site", "", (replica) => replica.site],
    ["Node", "", (replica) => replica.node],
    ["Role", "", (replica) => createElement("span", `badge ${ROLE_CLASSES[replica.role] ?? "unknown"}`, replica.role)],
    ["Committed", "number", (replica) => formatNumber(replica.commit_position)],
    ["Accepted", "number", (replica) => formatNumber(replica.last_position)],
    ["Stable", "number", (replica) => formatNumber(replica.stable_position)],
    ["Waiting requests", "number", (replica) => formatNumber(replica.waiting_request_count)],
    ["Outbox", "number", (replica) => formatNumber(replica.outbox_message_count)],
  ]);
  const note = createElement("p", "note", "A witness may stay behind while the full replicas answer promptly.");
  return [createElement("dl", "", ...facts), ...problems, createElement("div", "scrollable", table), note];
}
