// The guides' shell blocks, run word for word against networks from `bin/lab up`.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { Checkout, Guide, PASSWORD } from "./guide.js";

const QUICK = "--kestrel 1 --ordo 3 --slot-millis 1000 --epoch-blocks 4 --rate 2";

describe("a reader of the guide to validating", () => {
  const checkout = new Checkout();
  const validating = new Guide("docs/validating.md");

  before(() => checkout.startNetwork(validating.block("bin/lab up"), QUICK));
  after(() => checkout.close());

  test("takes a seat, authors, rotates the key, leaves, and has the stake back", async (t) => {
    const terminal = checkout.terminal();
    t.after(() => terminal.close());
    const run = (words: string) => terminal.run(validating.block(words));
    const awaitStatus = (shows: RegExp) =>
      terminal.repeat(validating.block("validator status"), shows);

    await run("friend.key");
    const shown = await run("new-account");
    assert.match(shown, /Password of the keys: \nOnce more: \n/);
    assert.ok(!shown.includes(PASSWORD));
    assert.match(await terminal.run("stty -a"), / echo /);
    await run("cat > node.toml");
    await assert.rejects(
      terminal.run(`kestrel validator bond 1000 --account friend.key
        kestrel validator register $PROOF --account friend.key`),
      /another account/,
    );
    await run("validator register");
    await awaitStatus(/Standing +validating/);
    await terminal.repeat(validating.block("grep Authored"), /Authored/);
    await terminal.repeat(
      "curl --silent 127.0.0.1:9690/metrics | grep ^kestrel_stake_tsr",
      / 1000\.0/,
    );

    await run("--offline");
    await terminal.run(`echo ${PASSWORD} > typed
      kestrel validator bond 50 --account account.pem --password-file typed --offline $TERMS | cmp bond.txt`);
    const [newKey] = /0x[0-9a-f]{64}/.exec(await run("validator rotate"))!;
    const status = await awaitStatus(/Standing +validating/);
    assert.ok(status.includes(newKey), status);
    assert.match(status, /Stake +1050 TSR/);

    await run("step-down");
    await assert.rejects(run("withdraw"), /locked/);
    await awaitStatus(/Standing +free/);
    await run("withdraw");
    assert.match(await awaitStatus(/Stake +0 TSR/), /Free +1(099|10\d)\./);
    validating.assertFollowed();
  });
});

describe("a reader of the guides to operating and upgrading", () => {
  const checkout = new Checkout();
  const operating = new Guide("docs/operating.md");

  before(() => checkout.startNetwork("bin/lab up", QUICK));
  after(() => checkout.close());

  test("joins from a checkpoint, and runs a healthy full node", async (t) => {
    const terminal = checkout.terminal();
    t.after(() => terminal.close());
    // The network is up before its first slot, when there is nothing to join yet.
    await terminal.repeat("cat runs/up/kestrel-0/*.log", /Finalized #[1-9]/);
    assert.match(await terminal.run(operating.block("kestrel join")), /Ready to run from #[1-9]/);
    await terminal.repeat(operating.block("kestrel status"), /healthy/i);
  });

  test("schedules an upgrade, and rehearses it in both clients", async () => {
    const upgrading = new Guide("docs/upgrading.md");
    const terminal = checkout.terminal();
    assert.match(await terminal.run(upgrading.block("council schedule")), /after block 100000/);
    assert.match(await terminal.run(upgrading.block("kestrel rehearse")), /Passed/);
    upgrading.assertFollowed();
  });

  test("moves the key of a stopped Ordo to a Kestrel", async () => {
    const terminal = checkout.terminal();
    await terminal.run(`export PATH="$PATH:$PWD/bin"
      cd runs/up/ordo-0 && umask 077
      ORDO=$(node -p 'require("../network.json").nodes.find((node) => node.name == "ordo-0").pid')
      kill $ORDO && tail --pid $ORDO -f /dev/null
      cp node.toml ordo.toml
      sed 's|"data"|"../../full/data"|; s|../up/|../|' ../../full/node.toml > kestrel.toml
      echo 'validator.keys = "keys"' >> kestrel.toml`);
    const keys = new Guide("docs/keys.md");
    await terminal.run(keys.block("kestrel switch"));
    assert.match(await terminal.run("kestrel keys list --config kestrel.toml"), /0x[0-9a-f]{64}/);
    keys.assertFollowed();
    operating.assertFollowed();
  });
});
