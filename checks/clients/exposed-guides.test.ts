// The guides to nodes that face the public, run word for word against one network from `bin/lab up`.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { stringToHex } from "@polkadot/util";
import { blake2AsHex } from "@polkadot/util-crypto";
import { Checkout, Guide } from "./guide.js";
import { needs } from "./monitoring.js";
import { ROOT } from "./repository.js";
import { eventually } from "./shell.js";
import { keyOf } from "./wallet.js";

// Two of the three validators are no quorum, so all finality rests on the hidden one's votes.
const QUICK = "--kestrel 1 --ordo 2 --slot-millis 1000 --rate 2";

describe("a reader of the guides to exposed nodes", () => {
  const checkout = new Checkout();

  before(() => checkout.startNetwork("bin/lab up", QUICK));
  after(() => checkout.close());

  test(
    "serves each client by its own address through nginx",
    needs("/usr/sbin/nginx"),
    async (t) => {
      const guide = new Guide("docs/public-rpc.md");
      const terminal = checkout.terminal();
      t.after(() => terminal.close());
      await terminal.run(guide.block("rpc.proxies"));
      await terminal.run(guide.block("nginx.conf"));
      await terminal.repeat(guide.block("curl"), /"result":"0x/);
      guide.assertFollowed();
      assert.match(
        await terminal.run(`node ${ROOT}checks/dist/clients/through-proxy.js`),
        /as promised/,
      );
    },
  );

  test("starts an archive from a snapshot, which finds a payment from before it", async (t) => {
    const guide = new Guide("docs/archives.md");
    const terminal = checkout.terminal();
    t.after(() => terminal.close());
    const rpc = async (port: number, method: string, ...params: unknown[]) => {
      const call = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
      const shown = await terminal.repeat(
        `curl --silent 127.0.0.1:${port} --data '${call}'`,
        /"result":[^n]/,
      );
      return JSON.parse(/\{.*\}/.exec(shown)![0]).result;
    };
    const finalHash = async (port: number, number: number) => {
      await eventually(
        `block ${number} was final`,
        async () => (await rpc(port, "tessera_status")).finalized?.number >= number,
      );
      return rpc(port, "chain_getBlockHash", number);
    };
    let extrinsics: string[] = [];
    for (let number = 1; extrinsics.length < 2; number++) {
      ({ extrinsics } = (await rpc(9944, "chain_getBlock", await finalHash(9944, number))).block);
    }
    await terminal.run(`PAYMENT=${blake2AsHex(extrinsics[0])}`);
    assert.match(
      await terminal.run(guide.block("kestrel snapshot")),
      /gives the root.*Ready to run from #[1-9]/s,
    );
    await terminal.repeat(guide.block("findTransaction"), /"searchedFrom":1,.*"index":0/);
    guide.assertFollowed();

    const { partialFee } = await rpc(9975, "payment_queryInfo", extrinsics[0]);
    const terms = Object.values<string>(
      (await rpc(9975, "payment_queryFeeDetails", extrinsics[0])).inclusionFee,
    );
    assert.equal(
      terms.map(BigInt).reduce((sum, term) => sum + term),
      BigInt(partialFee),
    );
    const { currentBlock } = await rpc(9975, "system_syncState");
    const [from, to] = [
      await finalHash(9975, currentBlock),
      await finalHash(9975, currentBlock + 2),
    ];
    const [changing, steady] = [keyOf("system.number"), stringToHex(":stake")];
    const [first, ...later] = await rpc(9975, "state_queryStorage", [changing, steady], from, to);
    assert.deepEqual([first.changes.length, later.length], [2, 2]);
    assert.ok(
      later.every(({ changes }: any) => changes.length === 1 && changes[0][0] === changing),
    );
    assert.deepEqual(await rpc(9975, "state_getKeys", steady), [steady]);
  });

  test("hides a validator, which goes on voting through either sentry", async (t) => {
    const guide = new Guide("docs/sentries.md");
    const terminal = checkout.terminal();
    t.after(() => terminal.close());
    const finalizesMore = async () => {
      await terminal.run("LINES_SEEN=$(wc -l < hidden.log)");
      await terminal.repeat("tail -n +$LINES_SEEN hidden.log", /(Finalized.*){4}/s);
    };

    await terminal.repeat("cat runs/up/kestrel-0/*.log", /Finalized #[1-9]/);
    await terminal.run(guide.block("sentry$n.toml"));
    await terminal.run(guide.block("pinned_only"));
    await terminal.repeat(guide.block("kestrel peers"), /Connected: 2\n(.* pinned .*\n){2}/);
    guide.assertFollowed();
    await finalizesMore();

    await terminal.run("kestrel peers drop ${IDENTITY[1]} --config node.toml");
    await terminal.repeat(guide.block("kestrel peers"), /Connected: 1\n/);
    await finalizesMore();

    await terminal.run("kill -KILL ${SENTRY[2]}");
    await terminal.run("kestrel peers add ${IDENTITY[1]}@127.0.0.1:30421 --config node.toml");
    await terminal.repeat(
      guide.block("kestrel peers"),
      /Connected: 1\n.*:30422 \(pinned\): .*refused/s,
    );
    await finalizesMore();
  });
});
