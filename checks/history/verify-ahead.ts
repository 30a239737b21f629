// Signatures are most of the checker's work, and need no state. So other threads verify those that it
// will probably meet. Nobody waits for them: what they have not found good is verified when it is met.

import { createPublicKey, verify } from "node:crypto";
import { availableParallelism } from "node:os";
import { parentPort, Worker, workerData } from "node:worker_threads";

/** Fewer are done before a thread has started. */
const SIGNATURES_IN_A_BATCH = 4096;
const MOST_THREADS = 6;

/** An entry is a verdict, the length of the rest, and then a claim: a signature, a key and a message. */
const [LENGTH_AT, CLAIM_AT] = [1, 5];
const [KEY_AT, MESSAGE_AT] = [64, 96];
const GOOD = 1;

export type Claim = { key: Buffer; message: Buffer; signature: Buffer };

const entries = new Map<string, Buffer>();

export function verifyAhead(claims: Iterable<Claim>): void {
  const threads: Worker[] = [];
  const count = Math.min(MOST_THREADS, availableParallelism());
  let [batch, sent] = [[] as Claim[], 0];
  for (const claim of claims) {
    if (batch.push(claim) < SIGNATURES_IN_A_BATCH) continue;
    const turn = sent++ % count;
    threads[turn] ??= new Worker(new URL(import.meta.url), { workerData: import.meta.url });
    threads[turn].unref();
    threads[turn].postMessage(share(batch));
    batch = [];
  }
}

export function passesOpenSsl(claim: Claim): boolean {
  const entry = entries.get(idOf(claim));
  const bytes = bytesOf(claim);
  return (entry?.[0] === GOOD && bytes.equals(entry.subarray(CLAIM_AT))) || isGood(bytes);
}

function idOf({ signature }: Claim): string {
  return signature.toString("latin1", 0, 12);
}

function bytesOf({ key, message, signature }: Claim): Buffer {
  return Buffer.concat([signature, key, message]);
}

function isGood(claim: Buffer): boolean {
  const jwk = { kty: "OKP", crv: "Ed25519", x: claim.toString("base64url", KEY_AT, MESSAGE_AT) };
  const key = createPublicKey({ key: jwk, format: "jwk" });
  return verify(null, claim.subarray(MESSAGE_AT), key, claim.subarray(0, KEY_AT));
}

function share(batch: Claim[]): SharedArrayBuffer {
  const claims = batch.map(bytesOf);
  const shared = new SharedArrayBuffer(claims.reduce((sum, one) => sum + CLAIM_AT + one.length, 0));
  let at = 0;
  claims.forEach((claim, index) => {
    const entry = Buffer.from(shared, at, CLAIM_AT + claim.length);
    entry.writeUInt32LE(claim.length, LENGTH_AT);
    entry.set(claim, CLAIM_AT);
    entries.set(idOf(batch[index]), entry);
    at += entry.length;
  });
  return shared;
}

if (workerData === import.meta.url) {
  parentPort!.on("message", (shared: SharedArrayBuffer) => {
    for (let rest = Buffer.from(shared); rest.length > 0;) {
      const end = CLAIM_AT + rest.readUInt32LE(LENGTH_AT);
      if (isGood(rest.subarray(CLAIM_AT, end))) rest[0] = GOOD;
      rest = rest.subarray(end);
    }
  });
}
