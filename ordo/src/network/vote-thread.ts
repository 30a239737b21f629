/** The thread that checks votes. It answers each job with how many of its first votes are valid. */

import "../globals.js";
import { parentPort, receiveMessageOnPort } from "node:worker_threads";
import { FULL_BATCH } from "../core/batches.js";
import { Check } from "../core/checks.js";
import type { Key } from "../core/codec/block.js";
import { fromHex } from "../core/codec/scale.js";
import { SIGNATURE_BYTES } from "../core/crypto.js";
import { beat } from "../watchdog.js";

/** Bytes are given as Latin-1 text, since a buffer would be copied with all that it is a part of. */
export interface Job {
  readonly message: string;
  readonly keys: Key[];
  readonly signatures: string;
}

const LENGTH = SIGNATURE_BYTES.ed25519;

function checksOf(job: Job): Check[] {
  const [message, all] = [job.message, job.signatures].map((it) => Buffer.from(it, "latin1"));
  return job.keys.map((key, place) => {
    return new Check([fromHex(key), message, all.subarray(LENGTH * place, LENGTH * (place + 1))]);
  });
}

function countValid(checks: Check[]): number {
  const forged = checks.findIndex(({ isValid }) => !isValid);
  return forged < 0 ? checks.length : forged;
}

beat();
parentPort!.on("message", (first: Job) => {
  // The jobs that wait share a batch.
  const jobs = [checksOf(first)];
  for (let count = first.keys.length; count < FULL_BATCH; count += jobs.at(-1)!.length) {
    const next = receiveMessageOnPort(parentPort!);
    if (!next) break;
    jobs.push(checksOf(next.message));
  }
  parentPort!.postMessage(jobs.map(countValid));
});
