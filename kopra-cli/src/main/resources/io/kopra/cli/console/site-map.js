/** @import { Site, SiteLink, State, VoterState } from "./state.js" */
import { createSvgElement, formatNumber, getElement, updateChildren } from "./dom.js";
import { countNodesInState, listNodesInState } from "./state.js";

/** @typedef {{x: number, y: number}} Point */

const CENTER = { x: 260, y: 236 };
const RADIUS = { x: 206, y: 194 };
const SITE_SIZE = { x: 116, y: 70 };
const LINK_LABEL_SIZE = { x: 68, y: 22 };
const MAX_SITE_NAME_LENGTH = 11;

/**
 * Draws the sites on an ellipse, with a line for each pair.
 * @param {State} state
 */
export function renderSiteMap(state) {
  const sites = state.cluster.sites;
  const points = sites.map((_, index) => computePoint(index, sites.length));
  const links = sites.flatMap((site, index) => sites.slice(0, index).map((peerSite, peerIndex) => {
    const names = [site.name, peerSite.name];
    const directions = state.links.filter((link) => link.site !== link.peer_site && names.includes(link.site) && names.includes(link.peer_site));
    return createLink(points[index], points[peerIndex], directions);
  }));
  updateChildren(getElement("site-map"), ...links, ...sites.map((site, index) => createSite(site, points[index], state)));
}

/**
 * @param {number} index
 * @param {number} siteCount
 * @returns {Point}
 */
function computePoint(index, siteCount) {
  const angle = (2 * Math.PI * index) / siteCount;
  return siteCount === 1 ? CENTER : { x: CENTER.x + RADIUS.x * Math.sin(angle), y: CENTER.y - RADIUS.y * Math.cos(angle) };
}

/**
 * @param {SiteLink[]} directions none if no node of either site answers
 * @returns {[className: string, label: string]}
 */
function classifyLink(directions) {
  if (directions.length === 0) {
    return ["unknown", "unknown"];
  }
  if (directions.some((link) => link.silent_count === link.pair_count)) {
    return ["down", "down"];
  }
  if (directions.some((link) => link.relayed_count > 0)) {
    return ["degraded", "relayed"];
  }
  if (directions.some((link) => link.lease_count < link.pair_count)) {
    return ["degraded", "no lease"];
  }
  const roundTrips = directions.flatMap((link) => link.round_trip_ms ?? []);
  return ["leased", `${formatNumber(roundTrips.length === 0 ? null : Math.min(...roundTrips))} ms`];
}

/**
 * @param {Point} start
 * @param {Point} end
 * @param {SiteLink[]} directions
 */
function createLink(start, end, directions) {
  const [className, label] = classifyLink(directions);
  const middle = { x: (start.x + end.x) / 2, y: (start.y + end.y) / 2 };
  const tooltipLines = directions.map((link) =>
    `${link.site} to ${link.peer_site}: ${formatNumber(link.round_trip_ms)} ms; node pairs ${link.pair_count}, `
    + `leases ${link.lease_count}, relayed ${link.relayed_count}, silent ${link.silent_count}`);
  return createSvgElement("g", { class: `link ${className}` },
    createSvgElement("title", {}, tooltipLines.join("\n")),
    createSvgElement("line", { x1: start.x, y1: start.y, x2: end.x, y2: end.y }),
    createBox(middle, LINK_LABEL_SIZE),
    createSvgElement("text", middle, label));
}

/**
 * @param {Site} site
 * @param {State} state
 * @returns {[className: string, label: string]}
 */
function classifySite(site, state) {
  /** @param {VoterState[]} voterStates */
  const countMembers = (...voterStates) => listNodesInState(state, ...voterStates).filter((node) => node.site === site.name).length;
  const members = state.cluster.nodes.filter((member) => member.site === site.name);
  const votingCount = countMembers("VOTING", "REPORTED_VOTING");
  const links = state.links.filter((link) => link.site === site.name);
  if (!members.some((member) => member.is_live) && votingCount === 0) {
    return countMembers("UNKNOWN") > 0 ? ["unknown", "Unknown"] : ["critical", "Unreachable"];
  }
  if (countMembers("COPYING") > 0) {
    return ["warning", "Copying"];
  }
  if (votingCount === 0) {
    const isCutOff = links.length > 0 && links.every((link) => link.silent_count === link.pair_count);
    return ["critical", isCutOff ? "Cut off" : "Not voting"];
  }
  if (votingCount < members.length) {
    const nodeCount = countNodesInState(state, members, "VOTING", "REPORTED_VOTING");
    return ["warning", nodeCount === 0 ? "Partly voting" : `${nodeCount} of ${site.node_count} voting`];
  }
  return ["good", site.is_witness_only ? "Witness" : "Voting"];
}

/**
 * @param {Site} site
 * @param {Point} center
 * @param {State} state
 */
function createSite(site, center, state) {
  const [className, label] = classifySite(site, state);
  const traffic = state.history.at(-1)?.traffic_by_site[site.name];
  const requestRate = traffic && traffic.reads.per_second + traffic.commits.per_second;
  const name = site.name.length > MAX_SITE_NAME_LENGTH ? `${site.name.slice(0, MAX_SITE_NAME_LENGTH - 1)}…` : site.name;
  return createSvgElement("g", { class: `site ${className}` },
    createSvgElement("title", {}, `Site ${site.name}: ${site.live_node_count} of ${site.node_count} nodes answer`),
    createBox(center, SITE_SIZE),
    createSvgElement("text", { class: "site-name", x: center.x, y: center.y - 18 }, name),
    createSvgElement("text", { class: "site-state", x: center.x, y: center.y + 3 }, label),
    createSvgElement("text", { class: "site-detail", x: center.x, y: center.y + 20 },
      requestRate === undefined ? "traffic unknown" : `${formatNumber(requestRate)} requests/s`));
}

/**
 * @param {Point} center
 * @param {Point} size
 */
function createBox(center, size) {
  return createSvgElement("rect", { x: center.x - size.x / 2, y: center.y - size.y / 2, width: size.x, height: size.y, rx: 11 });
}
