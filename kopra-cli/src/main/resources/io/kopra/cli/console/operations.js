/** The row of figures on moves, upgrades, procedures and backups. */

/** @import { State } from "./state.js" */
import { createBar, formatCount, formatDuration, formatNumber, getElement, inflectNoun, updateChildren } from "./dom.js";
import { getNodeName } from "./state.js";
import { createFigure } from "./summary.js";

/** The threshold of the alert KopraBackupOverdue. */
const MAX_BACKUP_AGE_SECONDS = 26 * 3_600;

/** @param {State} state */
export function renderOperations(state) {
  const { procedure_version: procedureVersion, last_backup_age_seconds: backupAgeSeconds } = state.cluster;
  updateChildren(getElement("operations"),
    createMoveFigure(state),
    createReleaseFigure(state),
    createFigure("Procedures", "", procedureVersion === 0 ? ["none", "deployed"] : [String(procedureVersion), "active version"], ""),
    backupAgeSeconds === null
      ? createFigure("Last backup", "", ["none", "recorded"], "")
      : createFigure("Last backup", backupAgeSeconds > MAX_BACKUP_AGE_SECONDS ? "warning" : "", [formatDuration(1_000 * backupAgeSeconds), "ago"], ""));
}

/** @param {State} state */
function createMoveFigure({ cluster, peak_pending_move_count: peakCount }) {
  if (cluster.pending_move_count + cluster.copying_shard_count + cluster.backfill_group_count === 0) {
    return createFigure("Moves", "", ["none", ""], "");
  }
  const figure = createFigure("Moves", "warning", [formatNumber(cluster.pending_move_count), `${inflectNoun(cluster.pending_move_count, "shard")} to go`],
    `copying ${formatCount(cluster.copying_shard_count, "shard")}; rows of ${formatCount(cluster.backfill_group_count, "group")} left`);
  if (peakCount > 0) {
    figure.append(createBar(1 - cluster.pending_move_count / peakCount));
  }
  return figure;
}

/** @param {State} state */
function createReleaseFigure({ cluster }) {
  // The members of a node have one release.
  const nodes = [...Map.groupBy(cluster.nodes.filter((node) => node.is_live), getNodeName).values()].map(([member]) => member);
  const releases = [...new Set(nodes.map((node) => node.release))].sort((first, second) => second.localeCompare(first, "en", { numeric: true }));
  /** @param {string} release */
  const countNodes = (release) => nodes.filter((node) => node.release === release).length;
  const versionNote = `cluster version ${cluster.cluster_version}`;
  if (releases.length > 1) {
    const otherCounts = releases.slice(1).map((release) => `; ${countNodes(release)} run ${release}`).join("");
    return createFigure("Upgrade", "warning", [`${countNodes(releases[0])} of ${nodes.length}`, `run ${releases[0]}${otherCounts}`], versionNote);
  }
  return nodes.length > 0 && nodes.every((node) => node.highest_cluster_version > cluster.cluster_version)
    ? createFigure("Upgrade", "warning", [releases[0], "on every live node"], `${versionNote}, until kopra upgrade finalize`)
    : createFigure("Release", "", [releases[0] ?? "unknown", ""], versionNote);
}
