// Usage: node screenshot.js URL OUTPUT_FILE

import { launchBrowser } from "./browser.js";

const [url, path] = process.argv.slice(2);
if (!path) throw new Error("usage: node screenshot.js URL OUTPUT_FILE");
const browser = await launchBrowser();
const page = await browser.newPage({
  viewport: { width: 1280, height: 800 },
  deviceScaleFactor: 1.5,
});
await page.goto(url);
await page.locator("#traffic", { hasText: "/s" }).waitFor();
await page.screenshot({ path, fullPage: true });
await browser.close();
