// A wallet signs over the last final block, which is often the parent of the block that takes its payment.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { ApiPromise, WsProvider } from "@polkadot/api";
import { sendUntilFinal } from "../../clients/payments.js";
import { CURRENT_VERSION, launcher, program } from "../../clients/repository.js";
import { person } from "../../clients/wallet.js";
import { unhex } from "../../history/scale.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";

const NEXT = program(CURRENT_VERSION + 1);

/** The next version, with `dispatch` bound to a query that aborts on its input. */
function abortingEachDispatch(): Buffer {
  const code = Buffer.from(unhex(NEXT));
  const functionOf = (name: string) =>
    code.indexOf(`${String.fromCharCode(name.length)}${name}\0`) + name.length + 2;
  const query = functionOf("TransactionPaymentApi_query_info");
  code.copy(code, functionOf("Tessera_dispatch"), query, query + (code[query] & 0x80 ? 2 : 1));
  return code;
}

/** The next version, whose metadata of this format claims one type too many. */
function withBrokenMetadata(format: number): Buffer {
  const code = Buffer.from(unhex(NEXT));
  code[code.indexOf(`meta${String.fromCharCode(format)}`, code.indexOf("runtime_version")) + 5] +=
    4;
  return code;
}

export const rehearsal: Case = {
  bug: "rehearse-skips-wallet-payments",
  title: "a rehearsal passes only a program under which a wallet's payment went through",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open({ slotMillis: 2000 });
    const node = site.add(client, { keys: site.keys }).start();
    const rehearse = (code: Uint8Array, ...flags: string[]) => {
      const file = `${node.home}/next.wasm`;
      writeFileSync(file, code);
      const against = `'${launcher("ordo")}' conform`;
      return node.command(
        "rehearse",
        "--against",
        against,
        "--code",
        file,
        "--blocks",
        "200",
        ...flags,
      );
    };
    await node.reach(2);
    await assert.rejects(rehearse(unhex(NEXT)), { code: 1, stdout: /no payment went/ });

    const provider = new WsProvider(node.url.replace("http", "ws"));
    const api = await ApiPromise.create({ provider, noInitWarn: true });
    await sendUntilFinal(
      person("payer 0"),
      api.tx.balances.transferKeepAlive(site.payers[1].id, 1),
    );

    await assert.rejects(rehearse(abortingEachDispatch()), { code: 1, stdout: /now aborts/ });
    assert.doesNotMatch(await rehearse(unhex(NEXT)), /left out/);
    await assert.rejects(rehearse(unhex(program(CURRENT_VERSION))), {
      code: 1,
      stderr: new RegExp(`is already ${CURRENT_VERSION}`),
    });
    assert.match(await rehearse(unhex(program(CURRENT_VERSION)), "--substitute"), /Passed/);
    const text = Buffer.from(unhex(NEXT)).toString("latin1");
    const unnamed = Buffer.from(text.replaceAll("tessera_metadata", "tessera_anything"), "latin1");
    await assert.rejects(rehearse(unnamed), { code: 1, stderr: /no section tessera_metadata/ });
    for (const format of [14, 15]) {
      await assert.rejects(rehearse(withBrokenMetadata(format)), { code: 1, stderr: /not decode/ });
    }
  },
};
