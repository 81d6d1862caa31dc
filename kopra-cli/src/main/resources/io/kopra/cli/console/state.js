/** The console's HTTP API. The types are those of ConsoleState.java and GroupDescription.java. */

/**
 * @typedef {{per_second: number, p50_ms: number | null, p99_ms: number | null}} Operation
 * @typedef {{reads: Operation, commits: Operation, failures_per_second: number}} Traffic
 * @typedef {{time_ms: number, is_partial: boolean, traffic: Traffic, traffic_by_site: Record<string, Traffic | undefined>,
 *   lagging_group_count: number, oldest_message_age_ms: number}} Sample
 * @typedef {{name: string, is_witness_only: boolean, node_count: number, live_node_count: number}} Site
 * @typedef {{name: string, site: string, address: string, state: string, is_live: boolean, is_voting: boolean,
 *   release: string, highest_cluster_version: number, shard_count: number, lagging_group_count: number, unread_change_count: number, problems: string[],
 *   peers: {has_grant: boolean}[]}} NodeSummary
 * @typedef {{cluster_id: string, shard_map_version: number, node_count: number, live_node_count: number,
 *   fault_tolerance: number, unavailable_shard_count: number, lagging_group_count: number,
 *   dead_letter_count: number, is_fully_replicated: boolean, outbox_group_count: number, oldest_message_age_ms: number, sites: Site[],
 *   pending_move_count: number, copying_shard_count: number, backfill_group_count: number, cluster_version: number,
 *   procedure_version: number, last_backup_age_seconds: number | null, is_restoring: boolean, nodes: NodeSummary[]}} Cluster
 * @typedef {{site: string, peer_site: string, round_trip_ms: number | null, pair_count: number,
 *   silent_count: number, relayed_count: number, lease_count: number}} SiteLink
 * @typedef {{group_id: string, node: string, requests_per_second: number}} HotGroup
 * @typedef {"UNKNOWN" | "SUSPECTED" | "REPORTED_VOTING" | "NOT_VOTING" | "COPYING" | "VOTING"} VoterState
 * @typedef {{states_by_node: Record<string, VoterState>, fault_tolerance: number, shard_count: number,
 *   refusing_shard_count: number, unknown_shard_count: number}} Availability
 * @typedef {{time_ms: number, viewpoint_site: string, cluster: Cluster, availability: Availability,
 *   links: SiteLink[], hottest_groups: HotGroup[], unread_change_count: number,
 *   peak_lagging_group_count: number, peak_pending_move_count: number, catch_up: {groups_per_second: number, seconds_left: number | null},
 *   history: Sample[]}} State
 * @typedef {{site: string, node: string, role: string, commit_position: number | null, last_position: number | null,
 *   stable_position: number | null, waiting_request_count: number, outbox_message_count: number}} Replica
 * @typedef {{group_id: string, shard: number, position: number, has_majority: boolean, is_known_empty: boolean,
 *   home_site: string, full_sites: string[], reader_sites: string[], leader_site: string | null, is_leader_known: boolean, is_deleted: boolean,
 *   requests_per_second: number, conflicts_per_second: number, problems: string[], replicas: Replica[]}} Group
 */

const REQUEST_TIMEOUT_MS = 10_000;
const FORBIDDEN_STATUS = 403;

/** @returns {Promise<{state: State, ageMs: number}>} */
export async function fetchState() {
  const response = await fetchResponse("api/state");
  return { state: await response.json(), ageMs: 1_000 * Number(response.headers.get("Age")) };
}

/**
 * @param {State} state
 * @param {VoterState[]} voterStates
 */
export function listNodesInState({ cluster, availability }, ...voterStates) {
  return cluster.nodes.filter((node) => voterStates.includes(availability.states_by_node[node.name]));
}

/**
 * Returns the name of the node that runs `member`. The members of node a1 are a1, a1+1, and so on.
 * @param {NodeSummary} member
 */
export function getNodeName(member) {
  return member.name.split("+")[0];
}

/**
 * Counts the nodes of `members` whose members are all in one of `voterStates`.
 * @param {State} state
 * @param {NodeSummary[]} members
 * @param {VoterState[]} voterStates
 */
export function countNodesInState({ availability }, members, ...voterStates) {
  return [...Map.groupBy(members, getNodeName).values()]
    .filter((siblings) => siblings.every((member) => voterStates.includes(availability.states_by_node[member.name]))).length;
}

/**
 * Returns whether a node that may have clients does not answer, so that totals are lower bounds.
 * @param {State} state
 */
export function hasUnmeasuredNodes(state) {
  return listNodesInState(state, "UNKNOWN", "SUSPECTED", "REPORTED_VOTING").length > 0;
}

/**
 * @param {string} groupId
 * @returns {Promise<Group>}
 */
export async function fetchGroup(groupId) {
  return (await fetchResponse(`api/group?id=${encodeURIComponent(groupId)}`)).json();
}

/** @param {string} path */
async function fetchResponse(path) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(path, { signal }).catch(() => {
    throw new Error(signal.aborted
      ? `kopra console has not answered within ${REQUEST_TIMEOUT_MS / 1_000} s`
      : `kopra console is not reachable at ${location.host}`);
  });
  // The same path has served this page, so its token was valid then.
  if (response.status === FORBIDDEN_STATUS) {
    throw new Error("kopra console has restarted with a new access token; open the address that it has printed");
  }
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response;
}
