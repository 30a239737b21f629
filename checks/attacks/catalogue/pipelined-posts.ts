// A client, such as a proxy for many wallets, sends payments over HTTP without waiting for the
// responses. Behind each, whose answer waits for the disk, comes a call that is answered at once.
//
// Must hold: the responses come in the order of the requests (spec R1).

import { isDeepStrictEqual } from "node:util";
import { rpcRequest } from "../harness/rpc.js";
import type { Attack, Scene } from "../harness/scene.js";
import { waitFor } from "../harness/time.js";
import { call, TSR } from "../protocol/transactions.js";

const PAYMENTS = 10;
const PATIENCE_MILLIS = 60_000;

export const pipelinedPosts: Attack = {
  name: "pipelined-posts",
  summary: "A client sends HTTP requests without waiting for the responses",
  async run(scene: Scene) {
    const [sender] = scene.network.takeAccounts(1);
    const requests = Array.from({ length: PAYMENTS }, (_, nonce) => {
      const transfer = call.transfer(scene.random.bytes(32), TSR);
      const payment = sender.transaction(scene.network.genesis, nonce, transfer);
      return [
        rpcRequest("author_submitExtrinsic", [payment], 2 * nonce),
        rpcRequest("system_name", [], 2 * nonce + 1),
      ];
    }).flat();

    let heard = "";
    const socket = scene.rpcSocket().on("data", (data) => (heard += data));
    socket.write(requests.map((request) => toPost(JSON.stringify(request))).join(""));
    const ids = () => [...heard.matchAll(/"id":(\d+)\D/g)].map(([, id]) => Number(id));
    await waitFor(PATIENCE_MILLIS, () => socket.destroyed || ids().length === requests.length);
    const expected = requests.map(({ id }) => id);
    scene.mustHold(isDeepStrictEqual(ids(), expected), `responded in the order ${ids()}`);
    return `sent ${requests.length} requests at once`;
  },
};

function toPost(body: string): string {
  return `POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: ${body.length}\r\n\r\n${body}`;
}
