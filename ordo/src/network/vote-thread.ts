/** The thread that checks votes. It answers each job with how many of its first votes are valid. */

import { parentPort } from "node:worker_threads";
import type { Key } from "../core/codec/block.js";
import { SIGNATURE_BYTES } from "../core/crypto.js";
import { signedPart } from "../core/curve/members.js";
import { beat } from "../watchdog.js";

/** Bytes are given as Latin-1 text, since a buffer would be copied with all that it is a part of. */
export interface Job {
  readonly message: string;
  readonly keys: Key[];
  readonly signatures: string;
}

const LENGTH = SIGNATURE_BYTES.ed25519;

beat();
parentPort!.on("message", (job: Job) => {
  const [message, all] = [job.message, job.signatures].map((it) => Buffer.from(it, "latin1"));
  const votes = job.keys.map((key, place) => {
    return { key, signature: all.subarray(LENGTH * place, LENGTH * (place + 1)) };
  });
  parentPort!.postMessage(signedPart(votes, () => message).length);
});
