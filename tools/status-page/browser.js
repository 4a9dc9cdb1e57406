import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

/** Starts the browser that CHROMIUM names, by default `chromium` on PATH. */
export function launchBrowser() {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}
