// Tests the status page in Chromium against four processes of the binary that SALTMARSH names.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { promisify } from "node:util";
import { launchBrowser } from "./browser.js";

const TIMEOUT_MS = 60_000;
// On a busy machine, a killed process can keep its connections until the proposal timeout.
const MAX_EXIT_DELAY_MS = 200;
const TOKEN_SCOPES = {
  operator: '"operator"',
  participant: "{ participant = 0 }",
  payee: "{ participant = 1 }",
  other: "{ participant = 2 }",
};
const directory = mkdtempSync(join(tmpdir(), "saltmarsh-status-page-"));
const validators = new Map();
let browser, page, pageErrors, url;

function getConfigFile(index) {
  return join(directory, "validators", String(index), "node.toml");
}

async function generateNetwork() {
  const options = ["devnet", "--followers", "1", "--output-directory", directory];
  const devnet = spawn(process.env.SALTMARSH, options, { stdio: ["ignore", "pipe", "inherit"] });
  createInterface(devnet.stdout).on("line", (line) => {
    if (line.startsWith("status page")) {
      url = line.split(" ").at(-1);
      devnet.kill("SIGINT");
    }
  });
  assert.deepEqual(await once(devnet, "close"), [0, null]);
}

function requireTokens(index) {
  const tokensFile = join(directory, "tokens.toml");
  const entries = Object.entries(TOKEN_SCOPES).map(([token, scope]) => {
    const digest = createHash("sha256").update(token).digest("hex");
    return `[[token]]\nname = "${token}"\nsha256 = "${digest}"\nscope = ${scope}\n`;
  });
  writeFileSync(tokensFile, entries.join(""));
  const config = readFileSync(getConfigFile(index), "utf8");
  writeFileSync(
    getConfigFile(index),
    config.replace("[api]", `[api]\naccess_tokens_file = "${tokensFile}"`),
  );
}

function startValidators(...indexes) {
  for (const index of indexes.filter((index) => !validators.has(index))) {
    const child = spawn(process.env.SALTMARSH, ["node", "--config", getConfigFile(index)], {
      stdio: "ignore",
    });
    validators.set(index, { child, exit: once(child, "exit") });
  }
}

async function killValidators(...indexes) {
  for (const index of indexes) {
    validators.get(index).child.kill("SIGKILL");
    await validators.get(index).exit;
    validators.delete(index);
  }
}

async function submitToken(token) {
  await page.getByLabel("Access token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

function runTransfer(...options) {
  const command = "transfer --from 0 --to 300 --json".split(" ");
  const env = { ...process.env, SALTMARSH_STATE_DIRECTORY: join(directory, "state") };
  return JSON.parse(
    execFileSync(process.env.SALTMARSH, [...command, ...options], { cwd: directory, env }),
  );
}

async function submitLookup(text) {
  await page.getByLabel("Find a payment").fill(text);
  await page.keyboard.press("Enter");
}

function renameValidators(getName) {
  return page.route("**/v1/status/validators*", async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    for (const validator of json.validators ?? []) validator.name = getName(validator.id);
    await route.fulfill({ response, json });
  });
}

function waitForText(selector, hasText) {
  return page.locator(selector, { hasText }).waitFor();
}

async function waitForParticipation(isExpected) {
  const deadline = Date.now() + TIMEOUT_MS;
  const headers = { Authorization: "Bearer operator" };
  for (;;) {
    const response = await fetch(`${url}/v1/status/validators`, { headers }).catch(() => undefined);
    const participation = await response?.json();
    if (participation && (await isExpected(participation))) return participation;
    assert.ok(Date.now() < deadline, JSON.stringify(participation));
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}

before(async () => {
  await generateNetwork();
  requireTokens(0);
  browser = await launchBrowser();
});

beforeEach(async () => {
  startValidators(0, 1, 2, 3);
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await fetch(`${url}/health/ready`).catch(() => undefined))?.ok) {
    assert.ok(Date.now() < deadline, "validator 0 did not become ready");
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
  page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  pageErrors = [];
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) pageErrors.push(message.text());
  });
  page.on("request", (request) => {
    if (!request.url().startsWith(url)) pageErrors.push(`external request to ${request.url()}`);
  });
  await page.goto(url);
});

afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
  assert.deepEqual(pageErrors, []);
});

after(async () => {
  await browser?.close();
  await killValidators(...validators.keys());
  rmSync(directory, { recursive: true });
});

test("shows nothing without a valid token, and no metrics with a participant's", async () => {
  await submitToken("mistyped");
  await waitForText("#notice", "not valid");
  assert.ok(await page.locator("#dashboard").isHidden());
  await submitToken("participant");
  await waitForText("#disk-detail", "operator's token");
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Access token").waitFor();
});

test("shows live blocks, latency, votes, traffic and disk use", async () => {
  await submitToken("operator");
  await waitForText("#voting", "4 of 4");
  const height = await page.locator("#height").textContent();
  await page.locator("#height", { hasNotText: new RegExp(`^${height}$`) }).waitFor();
  await waitForText("#latency", /^[\d,]+ ms$/);
  await waitForText("#traffic", /^[\d.]+ kB\/s$/);
  await waitForText("#disk", /^[\d.]+ [kM]B$/);
  await page.locator("#blocks tr").nth(5).waitFor();
  await page.setViewportSize({ width: 375, height: 700 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
});

test("looks up a reference, a batch and a block within the token's scope", async () => {
  const reference = "8a562c67-ca16-48ba-b074-65581be6f001";
  const { batch_id: batchId, height } = runTransfer("--amount", "123405", "--reference", reference);
  const cases = {
    participant: [
      [` ${reference.toUpperCase()} `, "1,234.05 EUR"],
      [`0:${batchId}`, "1 settled"],
      [`${height}`, `Block ${height} is final`],
      ["1,000,000", "above the finalized height"],
      ["../status", "may see: 0."],
      [batchId, "1 settled"],
    ],
    payee: [
      [`0:${batchId}`, "another participant"],
      [reference, "from 0 to 300"],
      [batchId, "batches with this ID that your token may see: 0."],
    ],
    other: [[reference, "may see: 0."]],
  };
  await page.setViewportSize({ width: 375, height: 700 });
  for (const [token, lookups] of Object.entries(cases)) {
    await submitToken(token);
    for (const [text, expected] of lookups) {
      await submitLookup(text);
      await waitForText("#lookup-result", expected);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
    }
    await page.getByRole("button", { name: "Sign out" }).click();
  }
});

test("shows a hold as open, accepted, rejected or expired", async () => {
  const runCommand = (...options) =>
    promisify(execFile)(process.env.SALTMARSH, [...options, "--json"], {
      cwd: directory,
      env: { ...process.env, SALTMARSH_STATE_DIRECTORY: join(directory, "state") },
    });
  const runAsPayee = (...options) => runCommand(...options, "--config", "participants/1.toml");
  const waitForOutcome = async (reference, expected) => {
    const deadline = Date.now() + TIMEOUT_MS;
    for (;;) {
      await submitLookup(reference);
      await waitForText("#lookup-result", "Final transfers");
      const text = await page.locator("#lookup-result").textContent();
      assert.doesNotMatch(text, /rejected \(h/);
      if (text.includes(expected)) return;
      assert.ok(Date.now() < deadline, text);
    }
  };
  await submitToken("participant");
  for (const [reference, timeoutS, action, exitCode, expected] of [
    ["HOLD-1", 50, ["accept"], 0, "hold, accepted and paid"],
    ["HOLD-2", 50, ["reject", "--reason", "AC04"], 3, "hold, rejected by the payee (AC04)"],
    ["HOLD-3", 15, [], 3, "hold, expired unpaid"],
  ]) {
    const command = `transfer --from 0 --to 300 --amount 1 --hold --deadline-in-s ${timeoutS}`;
    const payment = runCommand(...command.split(" "), "--reference", reference).catch(
      (error) => error,
    );
    await waitForOutcome(reference, "hold, open until");
    if (action.length > 0) {
      const [hold] = JSON.parse((await runAsPayee("hold", "list")).stdout).holds;
      await submitLookup(`0:${hold.batch_id}`);
      await waitForText("#lookup-result", "1 held");
      await runAsPayee("hold", ...action, hold.cursor).catch((error) => error);
    }
    assert.equal((await payment).code ?? 0, exitCode);
    await waitForOutcome(reference, expected);
  }
});

test("finds text references, and a number as both a reference and a height", async () => {
  await submitToken("operator");
  const references = [
    ["1", "001.0"],
    ["INV-17/a&b", "INV-17/a&b"],
    ["Mu\u0308ller \uff11", "M\u00fcller 1"],
    ["1,000,000", "1,000,000"],
    ["0".repeat(31).concat("7"), "0".repeat(31).concat("7")],
    ["8a562c67ca1648bab07465581be6f002", "{8A562C67-CA16-48BA-B074-65581BE6F002}"],
  ];
  for (const [index, [reference, query]] of references.entries()) {
    runTransfer("--amount", `70${index}`, "--reference", reference);
    await submitLookup(query);
    await waitForText("#lookup-result", `7.0${index} EUR`);
  }
  await submitLookup("1");
  await waitForText("#lookup-result", "Block 1 is final");
  await waitForText("#lookup-result", "7.00 EUR");
});

test("shows the sign-in on a phone's screen, and then repeats the query", async () => {
  runTransfer("--amount", "801", "--reference", "INV-18");
  // Without a token, a validator on loopback grants the scope `metrics`.
  await page.route("**/v1/status**", (route) =>
    route.continue({ headers: { authorization: "Bearer operator" } }),
  );
  await page.setViewportSize({ width: 375, height: 500 });
  await page.reload();
  await page.locator("#validators tr").first().waitFor();
  await page.locator("#lookup").evaluate((form) => form.scrollIntoView());
  await submitLookup("INV-18");
  await waitForText("#lookup-result", "Sign in");
  const { y, height } = await page.locator("#sign-in").boundingBox();
  assert.ok(y >= 0 && y + height <= 500, `the form is at ${y}`);
  await submitToken("participant");
  await waitForText("#lookup-result", "8.01 EUR");
});

test("counts the transfers, and marks its own validator", async () => {
  await submitToken("operator");
  await waitForText("#height-detail", /transfers in total: \d+$/);
  const count = Number((await page.locator("#height-detail").textContent()).split(" ").at(-1));
  runTransfer("--amount", "1");
  await waitForText("#height-detail", new RegExp(`transfers in total: ${count + 1}$`));
  await waitForText("#validators td", /^validator-0 \(this validator\)$/);
  assert.equal(await page.locator("#validators td", { hasText: "this validator" }).count(), 1);
});

test("shows a follower as ready, and claims nothing about votes", async () => {
  const configFile = join(directory, "followers", "0", "node.toml");
  const follower = spawn(process.env.SALTMARSH, ["follow", "--config", configFile], {
    stdio: "ignore",
  });
  const exit = once(follower, "exit");
  const followerPage = await browser.newPage();
  try {
    const [, address] = readFileSync(configFile, "utf8").match(
      /\[api\].*?listen_address = "(.*?)"/s,
    );
    const deadline = Date.now() + TIMEOUT_MS;
    while (!(await fetch(`http://${address}/health/ready`).catch(() => undefined))?.ok) {
      assert.ok(Date.now() < deadline, "the follower did not become ready");
      await new Promise((resolve) => setTimeout(resolve, 100));
    }
    await followerPage.goto(`http://${address}`);
    await followerPage.locator("h1", { hasText: /^Follower$/ }).waitFor();
    for (let count = 0; count < 2; count++) await followerPage.waitForResponse("**/v1/status");
    await followerPage.locator("#readiness", { hasText: /^Ready$/i }).waitFor();
    assert.equal(await followerPage.locator("#validators tr").count(), 4);
    const text = await followerPage.locator("body").innerText();
    assert.doesNotMatch(text, /this validator|disconnected|not voting|at risk/i);
  } finally {
    await followerPage.close();
    follower.kill("SIGKILL");
    await exit;
  }
});

test("shows markup in a validator's name as text", async () => {
  const name = '<b id="markup">Smith & "Sons"</b>';
  await renameValidators((id) => (id === 0 ? name : `validator-${id}`));
  await submitToken("operator");
  await waitForText("#validators td", name);
  await waitForText("h1", name);
  assert.equal(await page.locator("#markup").count(), 0);
});

test("counts the failed terms of 40 s at 20 blocks per second", async () => {
  const blocks = Array.from({ length: 1000 }, (_, index) => ({
    height: index + 1,
    term: Math.floor(index / 100),
    failed_term_count: { 100: 5, 300: 2 }[index] ?? 0,
    timestamp_ms: 50 * index,
    finalized_at_ms: 50 * index + 10,
    receipt_count: 1,
    payload_size: 100,
  }));
  await page.route("**/v1/status/blocks*", (route) => {
    const fromHeight = Number(new URL(route.request().url()).searchParams.get("from_height"));
    return route.fulfill({ json: { blocks: blocks.filter(({ height }) => height >= fromHeight) } });
  });
  await submitToken("operator");
  for (let count = 0; count < 3; count++) await page.waitForResponse("**/v1/status/blocks*");
  await waitForText("#failed", /^2$/);
  await waitForText("#failed-detail", "in the last 40 seconds");
  await waitForText("#throughput", /^20$/);
  assert.equal(await page.locator("#receipt-chart rect.after-failure").count(), 1);
});

test("states who failed, when and why, and separately who leads now", async () => {
  await submitToken("operator");
  // The page is that of validator 0, which cannot show its own failure before it has restarted.
  let leader, term;
  const deadline = Date.now() + TIMEOUT_MS;
  for (;;) {
    await waitForText("section:not(.stale) #voting", "4 of 4");
    await waitForText("#leader", /^validator-\d$/);
    // Before the first final block, validators wait for a disconnected leader until the timeout.
    ({ leader, term } = await waitForParticipation(
      async (status) =>
        status.finalized_height > 0 &&
        (await page.locator("#leader").textContent()) === `validator-${status.leader}`,
    ));
    const killedAtMs = Date.now();
    await killValidators(leader);
    const exitDelayMs = Date.now() - killedAtMs;
    if (leader === 0) {
      await waitForText("#readiness", "unreachable");
      startValidators(0);
      await waitForText("#failures", "validator-0 (this validator) lost term");
      continue;
    }
    const status = await waitForParticipation((status) => status.term > term);
    const cause = status.failed_terms.find((failure) => failure.term === term)?.cause;
    if (cause === "leader_not_live" || exitDelayMs <= MAX_EXIT_DELAY_MS) break;
    assert.ok(Date.now() < deadline, `the exit took ${exitDelayMs} ms, and the cause is ${cause}`);
    await waitForText("#voting", "3 of 4");
    startValidators(leader);
  }
  const failure = `validator-${leader} lost term ${term} because it was disconnected, silent or behind`;
  const sentences = `^[\\d-]+ [\\d:]+ UTC: ${failure}\\.$`;
  await waitForText("#failures li:first-child", new RegExp(sentences));
  await waitForText("#leader", new RegExp(`^validator-[^${leader}]$`));
});

test("shows whole names and addresses on a phone, and keeps a selection", async () => {
  await renameValidators((id) => `Example Bank Frankfurt am Main Settlement Operations ${id}`);
  await page.setViewportSize({ width: 375, height: 700 });
  await submitToken("operator");
  await waitForText("#voting", "4 of 4");
  const cell = page.locator("#validators td", { hasText: url });
  await cell.selectText();
  for (let count = 0; count < 3; count++) await page.waitForResponse("**/v1/status/validators*");
  assert.equal(await page.evaluate(() => getSelection().toString()), url);
  const clippedTexts = await page
    .locator("#validators td")
    .evaluateAll((cells) =>
      cells
        .filter(
          (cell) => cell.scrollWidth > cell.clientWidth || cell.getBoundingClientRect().right > 375,
        )
        .map((cell) => cell.textContent),
    );
  assert.deepEqual(clippedTexts, []);
});

test("shows a low rate, and no latency of blocks from catch-up", async () => {
  const blocks = Array.from({ length: 100 }, (_, index) => ({
    height: index + 1,
    term: index + 1,
    failed_term_count: 0,
    timestamp_ms: 1000 * index,
    finalized_at_ms: 1000 * Math.max(index, 59) + 10,
    is_catch_up: index < 59,
    receipt_count: index === 70 ? 15 : 0,
    payload_size: 100,
  }));
  await page.route("**/v1/status/blocks*", (route) => route.fulfill({ json: { blocks } }));
  await submitToken("operator");
  await waitForText("#throughput", /^0.38$/);
  await waitForText("#latency", /^10 ms$/);
});

test("dims only the figures of a failing source, and states their age", async () => {
  await submitToken("operator");
  await waitForText("#disk", /B$/);
  await page.route("**/metrics", (route) => route.fulfill({ status: 502, body: "<html>" }));
  await waitForText("section:has(#disk) .age", /^Last updated \d+ seconds ago$/);
  const height = await page.locator("#height").textContent();
  await page.locator("#height", { hasNotText: new RegExp(`^${height}$`) }).waitFor();
  assert.equal(await page.locator(".stale").count(), 2);
});

test("reports a quorum at risk, a stall, an outage and the recovery", async () => {
  await submitToken("operator");
  await killValidators(3);
  await waitForText("#legend", "1 disconnected");
  await waitForText("#readiness", "quorum at risk");
  await killValidators(2);
  await waitForText("#readiness", "stalled");
  await waitForText("#voting-detail", "2 of 4 connected, 3 needed");
  await waitForText("#notice", "Not voting: validator-2, validator-3.");
  await waitForText("#throughput-detail", "no block for");
  await waitForText("section:has(#latency).stale .age", "From before the stall");
  await waitForText("section:not(.stale) #throughput", /^0$/);
  await killValidators(0);
  await waitForText("#notice", /^The node does not answer.$/);
  startValidators(0);
  await waitForText("#readiness", "recovering");
  await waitForText("section:has(#height) .age", "Last updated");
  await page.reload();
  await waitForText("#notice", "Not voting: validator-0, validator-2, validator-3.");
  await waitForText("section:not(.stale) #legend", "2 disconnected");
  await waitForText("section:has(#height) .age", "Not available");
  startValidators(2, 3);
  await waitForText("section:not(.stale) #voting", "4 of 4");
});

test("names a connected validator that has restarted during a stall", async () => {
  await submitToken("operator");
  await waitForText("#voting", "4 of 4");
  await page.locator("#blocks tr").nth(5).waitFor();
  await killValidators(1, 2, 3);
  await waitForText("#legend", "3 disconnected");
  startValidators(1);
  await waitForText("#legend", "1 not voting");
  await waitForText("#notice", "Not voting: validator-1, validator-2, validator-3.");
});
