/** Tests the console in Chromium against five sites. The tests share one page, and run in order. */
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { rm } from "node:fs/promises";
import { get } from "node:http";
import { createInterface } from "node:readline";
import { after, before, describe, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const LAUNCHER = fileURLToPath(new URL("../../../../kopra", import.meta.url));
const OUTPUT_DIRECTORY = fileURLToPath(new URL("../../../target/browser", import.meta.url));
const CLUSTER_DIRECTORY = `${OUTPUT_DIRECTORY}/cluster`;
const CONFIG_FILE = `${CLUSTER_DIRECTORY}/client.yaml`;
const HTML_GROUP_ID = `<img src=x onerror="alert(1)"> & <b>a+b</b>?#%`;
const TIMEOUT_MS = 120_000;

/** @type {import("playwright-core").Browser | undefined} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** @type {import("node:child_process").ChildProcess[]} */
const processes = [];
/** @type {string[]} */
const pageErrors = [];
let consoleUrl = "";

/** @param {string[]} commandArguments */
async function runClusterCommand(...commandArguments) {
  await promisify(execFile)(LAUNCHER, ["cluster", ...commandArguments, "--directory", CLUSTER_DIRECTORY]);
}

/** @param {string[]} commandArguments */
function startCommand(...commandArguments) {
  const child = spawn(LAUNCHER, [...commandArguments, "--config", CONFIG_FILE], { stdio: ["ignore", "pipe", "ignore"] });
  processes.push(child);
  return child;
}

/**
 * @param {string} selector
 * @param {string | RegExp} expectedText
 */
async function waitForText(selector, expectedText) {
  await page.locator(selector, { hasText: expectedText }).first().waitFor();
}

/**
 * @param {string} selector
 * @param {number} expectedCount
 */
async function waitForCount(selector, expectedCount) {
  await page.locator(selector).nth(expectedCount - 1).waitFor({ state: "attached" });
  await page.locator(selector).nth(expectedCount).waitFor({ state: "detached" });
}

/** Waits for longer than the two seconds in which the hottest groups change. */
async function waitForRefreshes() {
  for (let index = 0; index < 4; index++) {
    await page.waitForResponse("**/api/state");
  }
}

/** @param {string} groupId */
async function lookUpGroup(groupId) {
  await page.getByLabel("Group id").fill(groupId);
  await page.getByRole("button", { name: "Look up" }).click();
}

/** @param {string} name */
async function saveScreenshot(name) {
  await page.screenshot({ path: `${OUTPUT_DIRECTORY}/${name}.png`, fullPage: true });
}

/** @param {string} host */
async function fetchStatusCode(host) {
  const [response] = await once(get(`${consoleUrl}api/state`, { headers: { host } }), "response");
  response.resume();
  return response.statusCode;
}

describe("console", () => {
  before(async () => {
    await rm(OUTPUT_DIRECTORY, { recursive: true, force: true });
    await runClusterCommand("start", "--node-memory", "512");
    for await (const line of createInterface(startCommand("console").stdout)) {
      consoleUrl = line.replace("Console: ", "");
      break;
    }
    startCommand("bench", "mail", "--groups", "200", "--rate", "100", "--duration", "900");
    browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-gpu", "--disable-quic"] });
    page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => pageErrors.push(error.message));
    page.on("dialog", (dialog) => pageErrors.push(`Dialog: ${dialog.message()}`));
    page.on("console", (message) => pageErrors.push(message.text()));
    await page.goto(consoleUrl);
  });

  after(async () => {
    processes.forEach((child) => child.kill("SIGKILL"));
    await browser?.close();
    await runClusterCommand("stop");
    await rm(CLUSTER_DIRECTORY, { recursive: true });
  });

  test("shows five sites, their round trips and live traffic", async () => {
    await waitForText("#health", "Healthy");
    await waitForText("#verdict", "Writes are accepted for all groups.");
    await waitForText("#viewpoint", "Seen from site a");
    await waitForText("#data-age", /Data is \d s old/);
    await waitForText("#summary .value", /^2of 5 sites/);
    await waitForText("#summary .value", /^[1-9]\d+requests\/s/);
    await waitForText("#summary .value", /^[1-9]\d+ms p50/);
    await waitForCount("#site-map .link.leased", 10);
    await waitForText("#site-map .link text", /^3\d ms$/);
    await waitForText("#site-map .link text", /^9\d ms$/);
    await page.locator("#hottest td a").first().waitFor();
    await page.locator(".plot path[d*=L]").first().waitFor({ state: "attached" });
    await saveScreenshot("healthy");
    assert.deepEqual(pageErrors, []);
  });

  test("shows the release, and a move with its progress", async () => {
    await waitForText("#operations > div", /^Release\d\.\d\.\dcluster version \d$/);
    await waitForText("#operations > div", "Movesnone");
    await waitForText("#operations > div", "Last backupnone");
    for (const { releases, highestVersion, expectedText } of [
      { releases: ["9.0", "9.1", "9.1", "9.0", "9.0"], highestVersion: 0, expectedText: "2 of 5run 9.1; 3 run 9.0" },
      { releases: ["9.1", "9.1", "9.1", "9.1", "9.1"], highestVersion: 99, expectedText: "kopra upgrade finalize" },
    ]) {
      await page.route("**/api/state", async (route) => {
        const state = await (await route.fetch()).json();
        releases.forEach((release, index) => Object.assign(state.cluster.nodes[index], { release, highest_cluster_version: highestVersion }));
        Object.assign(state.cluster, { pending_move_count: 30, copying_shard_count: 4, backfill_group_count: 7, last_backup_age_seconds: 7_200 });
        await route.fulfill({ json: { ...state, peak_pending_move_count: 40 } });
      });
      await waitForText("#operations > div", expectedText);
      await waitForText("#operations > div", "Moves30shards to gocopying 4 shards; rows of 7 groups left");
      await waitForText("#operations > div", "Last backup2");
      assert.equal(await page.locator("#operations progress").first().getAttribute("value"), "0.25");
      await saveScreenshot("move-and-upgrade");
      await page.unrouteAll({ behavior: "wait" });
    }
  });

  test("shows a group id that contains HTML as text", async () => {
    assert.deepEqual(await once(startCommand("put", HTML_GROUP_ID, "key", "value", "--timeout", "60"), "exit"), [0, null]);
    // The benchmark chooses its own group ids, so this one is added to the real response.
    await page.route("**/api/state", async (route) => {
      const state = await (await route.fetch()).json();
      state.hottest_groups = [{ group_id: HTML_GROUP_ID, node: "a1", requests_per_second: 99 }];
      await route.fulfill({ json: state });
    });
    await page.getByRole("link", { name: HTML_GROUP_ID }).click();
    await waitForText("#group-details td", "leader");

    assert.equal(await page.locator("#group-title").textContent(), `Group ${HTML_GROUP_ID}`);
    assert.equal(await page.locator("main img, #group b, #hottest b").count(), 0);
    assert.deepEqual(pageErrors, []);
    await saveScreenshot("group");
    await page.unrouteAll({ behavior: "wait" });
  });

  test("explains a group that is unknown or invalid", async () => {
    await lookUpGroup("nobody");
    await waitForText("#group-details", "Nothing has been committed");
    await lookUpGroup("x".repeat(300));
    await waitForText("#group-details", "256");
    await page.getByRole("link", { name: "Close" }).click();
    await page.locator("#group").waitFor({ state: "hidden" });
  });

  test("keeps a look-up in the page's address", async () => {
    await lookUpGroup(HTML_GROUP_ID);
    await page.reload();
    await waitForText("#group-details td", "leader");
    assert.equal(await page.locator("#group-title").textContent(), `Group ${HTML_GROUP_ID}`);
    await page.goBack();
    await page.locator("#group").waitFor({ state: "hidden" });
  });

  test("reads a plus sign in a group's link as itself", async () => {
    await page.goto(`${consoleUrl}#group=mail/bob+tag@example.com`);
    await waitForText("#group-title", "Group mail/bob+tag@example.com");
    await page.getByRole("link", { name: "Close" }).click();
  });

  test("counts a node with several members once", async () => {
    let siblingState = "VOTING";
    await page.route("**/api/state", async (route) => {
      const state = await (await route.fetch()).json();
      state.cluster.nodes.push({ ...state.cluster.nodes[2], name: "c1+1" });
      state.availability.states_by_node["c1+1"] = siblingState;
      await route.fulfill({ json: state });
    });
    await waitForText("#node-table", "c1+1");
    await waitForText("#summary .value", /^5of 5$/);
    siblingState = "SUSPECTED";
    await waitForText("#summary .warning .value", /^4of 5$/);
    await waitForText("#site-map .site.warning", "Partly voting");
    await page.unrouteAll({ behavior: "wait" });
  });

  test("keeps the keyboard focus and a slow click across refreshes", async () => {
    const link = page.locator("#hottest td a").first();
    await link.waitFor();
    await page.getByRole("button", { name: "Look up" }).focus();
    await page.keyboard.press("Tab");
    const focusedGroupId = await page.locator("#hottest a:focus").textContent();
    await waitForRefreshes();
    await page.keyboard.press("Enter");
    await waitForText("#group-title", new RegExp(`^Group ${focusedGroupId}$`));
    await page.getByRole("link", { name: "Close" }).click();

    await link.hover();
    const pressedGroupId = await link.textContent();
    await page.mouse.down();
    await waitForRefreshes();
    await page.mouse.up();
    await waitForText("#group-title", new RegExp(`^Group ${pressedGroupId}$`));
    await page.getByRole("link", { name: "Close" }).click();
  });

  test("explains a group whose transactions conflict", async () => {
    const benchmark = startCommand("bench", "calendar", "--form", "optimistic", "--rate", "200", "--duration", "900");
    await page.locator("#hottest tr", { has: page.locator("td.number", { hasText: /^\d{3}$/ }) }).getByRole("link").first().click();
    await waitForText("#group-details", "Optimistic transactions conflict");
    await waitForText("#group-details dl > div", /^Conflicts\/s[1-9]/);
    await saveScreenshot("conflicts");
    benchmark.kill("SIGKILL");
    await page.getByRole("link", { name: "Close" }).click();
  });

  test("reports failing requests and a catch-up while every node votes", async () => {
    let failureRate = 104;
    await page.route("**/api/state", async (route) => {
      const state = await (await route.fetch()).json();
      state.history.at(-1).traffic.failures_per_second = failureRate;
      state.cluster.lagging_group_count = state.peak_lagging_group_count = 31_899;
      state.unread_change_count = 30_000;
      await route.fulfill({ json: state });
    });
    await waitForText("#health", "Requests failing");
    failureRate = 0;
    await waitForText("#health", "Catching up");
    await waitForText("#summary .value", "≥ 1,899replicas behind");
    await saveScreenshot("catch-up");
    await page.unrouteAll({ behavior: "wait" });
  });

  test("shows the open group again when it is looked up", async () => {
    await lookUpGroup(HTML_GROUP_ID);
    await page.locator("#group:focus").waitFor();
    await lookUpGroup(HTML_GROUP_ID);
    await page.locator("#group:focus").waitFor();
    await page.getByRole("link", { name: "Close" }).click();
  });

  test("names single nodes that copy or do not vote, and gives no verdict on old data", async () => {
    let ageSeconds = 0;
    await page.route("**/api/state", async (route) => {
      const state = await (await route.fetch()).json();
      state.cluster.nodes.push({ ...state.cluster.nodes[0], name: "a2" });
      Object.assign(state.availability.states_by_node, { a2: "NOT_VOTING", c1: "COPYING" });
      await route.fulfill({ json: state, headers: { Age: String(ageSeconds) } });
    });
    await waitForText("#verdict", "Some nodes (a2) do not vote.");
    await waitForText("#node-table .badge", "copying");
    await waitForText("#summary .value", /^4of 5$/);
    await waitForText("#summary .note", "shards are still being copied");
    ageSeconds = 14;
    await waitForText("#verdict", "The data is out of date");
    assert.equal(await page.locator("#health").textContent(), "");
    await page.unrouteAll({ behavior: "wait" });
  });

  test("counts the site that relays all other links as a single point of failure", async () => {
    await runClusterCommand("partition", "b,c", "d,e");
    await waitForCount("#site-map .link.degraded", 4);
    await waitForText("#summary .value", /^0of 5 sites/);
    await waitForText("#node-table", "no direct link to d1,e1");
    await runClusterCommand("heal");
    await waitForText("#health", "Healthy");
  });

  test("refuses writes, wrong tokens, foreign host names and inline markup", async () => {
    assert.equal(await fetchStatusCode("localhost:8080"), 200);
    assert.equal(await fetchStatusCode("localhost.example"), 403);
    assert.equal((await fetch(`${consoleUrl}api/state`, { method: "POST" })).status, 405);
    for (const path of ["/", "/api/state", `/${randomUUID()}/api/state`]) {
      assert.equal((await fetch(new URL(path, consoleUrl))).status, 403);
    }
    assert.equal((await fetch(`${consoleUrl}ConsoleServer.class`)).status, 404);
    await assert.rejects(page.evaluate(() => document.body.insertAdjacentHTML("beforeend", "<b></b>")), /TrustedHTML/);
  });

  test("shows a relayed link, a site that is cut off, and the recovery", async () => {
    await runClusterCommand("partition", "b", "d");
    await waitForText("#site-map .link.degraded text", "relayed");
    await runClusterCommand("partition", "c", "a,b,d,e");
    await waitForCount("#site-map .link.down", 4);
    await waitForText("#site-map .site.critical .site-name", "c");
    await waitForText("#summary .value", /^1of 5 sites/);
    await waitForText("#health", "Degraded");
    await waitForText("#summary .note", /^failures\/s: (unknown|≥ )/);
    await saveScreenshot("site-cut");
    await runClusterCommand("heal");
    await waitForText("#health", "Healthy");
    await waitForCount("#site-map .link.leased", 10);
  });

  test("says that an unreachable leader and its rates are unknown", async () => {
    assert.deepEqual(await once(startCommand("put", "led-at-e", "key", "value", "--site", "e", "--timeout", "60"), "exit"), [0, null]);
    await runClusterCommand("partition", "a", "e");
    await lookUpGroup("led-at-e");
    await waitForText("#group-details td", "unreachable");
    await waitForText("#group-details dl > div", "Leaderunknown");
    await waitForText("#group-details dl > div", "Requests/sunknown");
    await waitForText("#hottest-table", /≥ \d|^Unknown/);
    await page.getByRole("link", { name: "Close" }).click();
    await runClusterCommand("heal");
    await waitForText("#health", "Healthy");
  });

  test("does not call the cluster unavailable when its own site is cut off", async () => {
    await runClusterCommand("partition", "a", "c,d,e");
    await waitForText("#verdict", "sites c, d and e do not answer the console, but their peers report that they vote");
    await waitForText("#verdict", "Writes are accepted for all groups.");
    // The loss of b, which relays a's links, and of one more site would leave no majority.
    await waitForText("#summary .value", /^1of 5 sites/);
    await saveScreenshot("partial-view");
    await runClusterCommand("partition", "a", "b,c,d,e");
    await waitForText("#verdict", "Writes from site a are refused for all groups. Whether other sites accept them is unknown.");
    await waitForCount("#site-map .site.unknown", 4);
    // A message or a lagging replica that site a had at the cut gives a positive lower bound, never an exact total.
    await waitForText("#summary > div", /^Queue lag(unknown|≥ [1-9])/);
    await waitForText("#summary > div", /^Catch-up(unknown|≥ [1-9])/);
    await saveScreenshot("own-site-cut");
    /** @type {{cluster: Record<string, unknown> & {nodes: Record<string, unknown>[]}}} */
    const { cluster } = await (await fetch(`${consoleUrl}api/state`)).json();
    assert.deepEqual(
      cluster.nodes.filter((node) => node.is_live).map((node) => [node.name, node.oldest_message_age_ms, node.lagging_group_count]),
      [["a1", cluster.oldest_message_age_ms, cluster.lagging_group_count]]);
    for (const { ageMs, laggingCount, unreadCount, queueText, catchUpText } of [
      { ageMs: 143_799, laggingCount: 3, unreadCount: 1, queueText: "≥ 2.4 min", catchUpText: "≥ 2replicas" },
      { ageMs: 143_799, laggingCount: 3, unreadCount: 0, queueText: "≥ 2.4 min", catchUpText: "≥ 3replicas" },
      { ageMs: 0, laggingCount: 0, unreadCount: 0, queueText: "unknown", catchUpText: "unknown" },
    ]) {
      await page.route("**/api/state", async (route) => {
        const state = await (await route.fetch()).json();
        Object.assign(state.cluster, { oldest_message_age_ms: ageMs, lagging_group_count: laggingCount });
        await route.fulfill({ json: { ...state, unread_change_count: unreadCount } });
      });
      await waitForText("#summary > div", `Queue lag${queueText}`);
      await waitForText("#summary > div", `Catch-up${catchUpText}`);
      await page.unrouteAll({ behavior: "wait" });
    }
    await runClusterCommand("heal");
    await waitForText("#health", "Healthy");
  });

  test("shows the loss of a majority", async () => {
    await runClusterCommand("kill", "c", "d", "e");
    await waitForText("#health", "No majority reachable");
    await waitForText("#node-table .badge", "not voting");
    await waitForText("#summary > div", "Throughputunknown");
    await waitForText("#summary .note", /^failures\/s: ≥ [1-9]/);
    await waitForText("#summary .note", "no majority of 4,096 shards");
    await lookUpGroup("nobody");
    await waitForText("#group-details", "cannot tell whether anything has been committed");
    await lookUpGroup(HTML_GROUP_ID);
    await waitForText("#group-details", "1 or later");
    await waitForText("#group-details", "no majority");
    await waitForText("#group-details dl > div", "Leaderunknown");
    await waitForText("#group-details dl > div", "Deletedunknown");
    await waitForText("#group-details", "a1: Writes and current reads are refused: only sites [a, b] are reachable");
    assert.doesNotMatch(await page.locator("#group-details").innerText(), /finishConnect/);
    // The two live sites suspect each other by now, but the link between them works.
    await waitForCount("#site-map .link.down", 6);
    await page.emulateMedia({ colorScheme: "dark" });
    await saveScreenshot("no-majority");
  });

  test("fits a narrow window, and keeps the tables' scroll positions", async () => {
    await page.setViewportSize({ width: 400, height: 800 });
    await saveScreenshot("narrow");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 400);
    await page.locator(".scrollable").evaluateAll((tables) => tables.forEach((table) => table.scrollLeft = 100));
    await waitForRefreshes();
    assert.deepEqual(await page.locator(".scrollable").evaluateAll((tables) => tables.map((table) => table.scrollLeft)), [100, 100]);
  });

  test("says that it is stale once the console has stopped", async () => {
    processes[0].kill("SIGINT");
    await waitForText("#connection-error", "cannot be updated: kopra console is not reachable");
    assert.equal(await page.locator("#health").textContent(), "");
  });

  test("says that the console has restarted", async () => {
    startCommand("console", "--port", new URL(consoleUrl).port);
    await waitForText("#connection-error", "kopra console has restarted");
  });
});
