// Sends a validator's RPC port what a web page open on the same machine could: requests with a
// foreign Origin, or with a foreign Host after DNS rebinding. It then keeps asking for answers of
// many megabytes.
//
// Must hold: none is served, and not even a local page gets the signing history (spec R4).

import { readFileSync } from "node:fs";
import { stringToHex } from "@polkadot/util";
import { post, rpcRequest, Session } from "../harness/rpc.js";
import type { Attack, Scene } from "../harness/scene.js";

const FOREIGN_ORIGIN = { origin: "https://evil.example", "content-type": "text/plain" };
const PAGES = {
  "a foreign Origin": FOREIGN_ORIGIN,
  "the Origin of a sandboxed frame": { origin: "null" },
  "an Origin that only starts like localhost": { origin: "http://localhost.evil.example" },
  "a foreign Host": { host: "evil.example" },
  "a Host that only starts like an address": { host: "127.0.0.1.evil.example" },
};

export const rpcFromAWebPage: Attack = {
  name: "rpc-from-a-web-page",
  summary: "A web page on the validator's machine calls its RPC",
  async run(scene: Scene) {
    const { url } = scene.target;
    scene.mustHappen(await scene.target.ask("system_name"), "an ordinary call was not answered");
    for (const [page, headers] of Object.entries(PAGES)) {
      const { result } = await post(url, rpcRequest("system_name"), { headers });
      const session = await Session.open(url, { headers }).catch(() => undefined);
      session?.close();
      scene.mustHold(!result && !session, `served ${page}`);
    }
    const headers = { origin: "http://localhost:3000" };
    const history = rpcRequest("tessera_signingHistory");
    const address = readFileSync(`${scene.target.settings.home}/data/operator-address`, "utf8");
    const operators = `http://${address.trim()}`;
    scene.mustHappen((await post(operators, history)).result, "the operator was not answered");
    for (const listener of [url, operators]) {
      const { result } = await post(listener, history, { headers });
      scene.mustHold(!result, "gave a page its signing history");
    }

    const query = rpcRequest("state_queryStorageAt", [Array(300).fill(stringToHex(":code"))]);
    let [asked, served] = [0, 0];
    await scene.keepUp(6, 20, async () => {
      asked++;
      if ((await post(url, query, { headers: FOREIGN_ORIGIN })).result) served++;
    });
    scene.mustHold(served === 0, `answered ${served} large queries from a page`);
    return `posed as ${Object.keys(PAGES).length} kinds of page, and sent ${asked} large queries`;
  },
};
