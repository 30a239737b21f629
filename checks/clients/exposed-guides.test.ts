// The guides to nodes that face the public, run word for word against one network from `bin/lab up`.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { Checkout, Guide } from "./guide.js";
import { needs } from "./monitoring.js";
import { ROOT } from "./repository.js";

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
    await terminal.repeat(guide.block("kestrel peers"), /Connected: 1\n.*:30422 /);
    await finalizesMore();

    await terminal.run("kill -KILL ${SENTRY[2]}");
    await terminal.run("kestrel peers add ${IDENTITY[1]}@127.0.0.1:30421 --config node.toml");
    await terminal.repeat(
      guide.block("kestrel peers"),
      /Connected: 1\n.*:30421 .*\n.*\n.*:30422 .*refused/,
    );
    await finalizesMore();
  });
});
