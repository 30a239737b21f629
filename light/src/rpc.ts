import { demand } from "./bytes.js";

const PATIENCE_MILLIS = 30_000;
const MAX_ANSWER_BYTES = 64 << 20;

/** Gives a call's result, or throws. Nothing that it gives is believed. */
export type Rpc = (method: string, ...params: unknown[]) => Promise<any>;

/** A node serves HTTP at its WebSocket's address too. */
export function overHttp(url: string): Rpc {
  return async (method, ...params) => {
    const response = await fetch(url.replace(/^ws/, "http"), {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
      signal: AbortSignal.timeout(PATIENCE_MILLIS),
    });
    demand(response.ok && response.body, `${method} got HTTP ${response.status}`);
    const { result, error } = await new Response(response.body.pipeThrough(bounded())).json();
    demand(!error, `${method} got ${JSON.stringify(error)?.slice(0, 300)}`);
    return result;
  };
}

function bounded(): TransformStream<Uint8Array, Uint8Array> {
  let bytes = 0;
  return new TransformStream({
    transform(chunk, next) {
      demand((bytes += chunk.length) <= MAX_ANSWER_BYTES, "an answer is too long");
      next.enqueue(chunk);
    },
  });
}
