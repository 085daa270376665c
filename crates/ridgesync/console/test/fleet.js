// Real ridgesync processes on loopback, for the browser tests.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

const BINARY = process.env.RIDGESYNC_BINARY ?? "ridgesync";
/** A device whose name starts with this is enrolled as an archive. */
const ARCHIVE_NAME = "hq";
/** A loopback address for this process alone. On 127.0.0.1, another process can take the ports of a stopped node. */
const HOST = `127.${128 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;

export class Device {
  api = `${HOST}:0`;
  listen = `${HOST}:0`;
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #process;

  /** @param {string} dataDirectory */
  constructor(dataDirectory) {
    this.dataDirectory = dataDirectory;
    this.token = readFileSync(join(dataDirectory, "api-token"), "utf8").trim();
  }

  /** Starts the node, on the same ports as before if it ran earlier. @param {string[]} extraOptions */
  async start(...extraOptions) {
    const options = ["--data-dir", this.dataDirectory, "--listen", this.listen, "--api", this.api, "--no-discovery"];
    const child = spawn(BINARY, ["node", ...options, ...extraOptions], { stdio: ["ignore", "pipe", "ignore"] });
    this.#process = child;
    for await (const line of createInterface(child.stdout)) return Object.assign(this, JSON.parse(line));
    throw new Error(`the node in ${this.dataDirectory} exited before it was ready`);
  }

  async kill() {
    if (this.#process?.kill("SIGKILL")) await once(this.#process, "exit");
  }

  /** Runs a command that takes the fleet directory and this node. @param {string[]} commandArguments */
  runFleetCommand(...commandArguments) {
    const options = ["--fleet-dir", join(this.dataDirectory, "../fleet"), "--data-dir", this.dataDirectory];
    execFileSync(BINARY, [...commandArguments, ...options], { stdio: "pipe" });
  }

  pause() {
    this.#process?.kill("SIGSTOP");
  }

  resume() {
    this.#process?.kill("SIGCONT");
  }

  /** @param {string} method @param {string} path @param {object} [body] */
  async request(method, path, body) {
    const headers = { Authorization: `Bearer ${this.token}` };
    const response = await fetch(`http://${this.api}${path}`, { method, headers, body: body && JSON.stringify(body) });
    const result = await response.json();
    assert.ok(response.ok, `${method} ${path}: ${JSON.stringify(result)}`);
    return result;
  }

  /** @param {string} name @returns {Promise<string>} */
  async createBoard(name) {
    return (await this.request("POST", "/v1/boards", { name })).id;
  }

  /** @returns {Promise<import("../assets/api.js").Board[]>} */
  async listBoards() {
    return (await this.request("GET", "/v1/boards")).boards;
  }

  /** @param {object[]} ops */
  commit(...ops) {
    return this.request("POST", "/v1/transactions", { ops });
  }

  /** @param {string} board */
  async readItems(board) {
    return (await this.request("POST", "/v1/read", { boards: [board] })).boards[board].items;
  }

  /** Submits the revocation of the device `name` to this one. @param {string} name */
  revokeDevice(name) {
    const options = ["--fleet-dir", join(this.dataDirectory, "../fleet"), "--data-dir", this.dataDirectory];
    execFileSync(BINARY, ["revoke", name, ...options], { stdio: "pipe" });
  }

  /** @param {Device} peer @param {string[]} join The boards to join first. */
  async syncWith(peer, join = []) {
    await this.request("PATCH", "/v1/replica-set", { join });
    assert.ok((await this.request("POST", "/v1/sync", { address: peer.listen })).complete);
  }
}

/**
 * Starts one device per name in a new fleet, and removes them all after the test.
 * @param {import("node:test").TestContext} context
 * @param {string[]} names
 */
export async function startDevices(context, ...names) {
  const directory = mkdtempSync(join(tmpdir(), "ridgesync-console-"));
  const fleetOption = ["--fleet-dir", join(directory, "fleet")];
  execFileSync(BINARY, ["init", ...fleetOption], { stdio: "pipe" });
  const devices = names.map((name, index) => {
    const dataDirectory = join(directory, `${name}-${index}`);
    execFileSync(
      BINARY,
      [
        "enroll",
        ...fleetOption,
        "--data-dir",
        dataDirectory,
        "--name",
        name,
        ...(name.startsWith(ARCHIVE_NAME) ? ["--archive"] : []),
      ],
      {
        stdio: "pipe",
      },
    );
    return new Device(dataDirectory);
  });
  context.after(async () => {
    await Promise.all(devices.map((device) => device.kill()));
    rmSync(directory, { recursive: true });
  });
  await Promise.all(devices.map((device) => device.start()));
  return devices;
}
