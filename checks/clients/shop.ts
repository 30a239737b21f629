// The till and the back office of docs/payments.md, word for word, in a project of their own.

import { type ChildProcess, spawn } from "node:child_process";
import { existsSync, mkdirSync, openSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import type { Node } from "../bugs/harness/node.js";
import { temporaryFolder } from "./folders.js";
import { Guide } from "./guide.js";
import { ROOT } from "./repository.js";

export const PAGE = "docs/payments.md";

export interface Deposit {
  id: string;
  block: { hash: string; number: number };
  transaction: string;
  from: string;
  to: string;
  amount: string;
}

export const socketOf = (node: Node) => node.url.replace("http", "ws");

export class Shop {
  readonly folder = temporaryFolder("tessera-shop-");

  constructor() {
    mkdirSync(`${this.folder}/node_modules`);
    symlinkSync(`${ROOT}light`, `${this.folder}/node_modules/tessera-light`);
    symlinkSync(`${ROOT}checks/node_modules/ws`, `${this.folder}/node_modules/ws`);
    const guide = new Guide(PAGE, "js");
    this.write("common.mjs", guide.block("function openBook"));
    this.write("till.mjs", guide.block("client.pay("));
    this.write("office.mjs", guide.block("client.feed("));
    guide.assertFollowed();
  }

  write(name: string, text: string): void {
    writeFileSync(`${this.folder}/${name}`, text);
  }

  /** What it says of its troubles goes to `office.log`. */
  startOffice(genesis: string, nodes: string[]): ChildProcess {
    const office = spawn(process.execPath, ["office.mjs", "1"], {
      cwd: this.folder,
      env: { ...process.env, GENESIS: genesis, NODES: nodes.join(",") },
      stdio: ["ignore", "ignore", openSync(`${this.folder}/office.log`, "a")],
    });
    process.on("exit", () => office.kill("SIGKILL"));
    return office;
  }

  /** The office's whole entries. */
  entries(): { next: string; deposits: Deposit[] }[] {
    const book = `${this.folder}/office.book`;
    const lines = existsSync(book) ? readFileSync(book, "utf8").split("\n").slice(0, -1) : [];
    return lines.map((line) => JSON.parse(line));
  }

  deposits(): Deposit[] {
    return this.entries().flatMap(({ deposits }) => deposits);
  }
}
