import { demand } from "./bytes.js";

const PATIENCE_MILLIS = 30_000;
/** The largest body (X9) in hex, with room to spare. */
const MAX_ANSWER_BYTES = 40 << 20;
/** A value takes far more memory than bytes. The longest list is a body's, of 65,535 (E5). */
const MAX_ANSWER_VALUES = 250_000;
const [COMMA, BRACKET, BRACE] = new TextEncoder().encode(",[{");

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
  let values = 0;
  return new TransformStream({
    transform(chunk, next) {
      demand((bytes += chunk.length) <= MAX_ANSWER_BYTES, "an answer is too long");
      for (const byte of chunk) {
        if (byte === COMMA || byte === BRACKET || byte === BRACE) values++;
      }
      demand(values <= MAX_ANSWER_VALUES, "an answer has too many values");
      next.enqueue(chunk);
    },
  });
}
