import { blockBomb } from "./block-bomb.js";
import { decodeBomb } from "./decode-bomb.js";
import { emptyBlocks } from "./empty-blocks.js";
import { falseInvalid } from "./false-invalid.js";
import { futureChain } from "./future-chain.js";
import { idleSockets } from "./idle-sockets.js";
import { junkHeaders } from "./junk-headers.js";
import { openSeedFile } from "./open-seed-file.js";
import { oversizedBody } from "./oversized-body.js";
import { poolSquat } from "./pool-squat.js";
import { privateAddresses } from "./private-addresses.js";
import { requestFlood } from "./request-flood.js";
import { rivalBlocks } from "./rival-blocks.js";
import { rivalsWithChildren } from "./rivals-with-children.js";
import { rpcFromAWebPage } from "./rpc-from-a-web-page.js";
import { smallSpam } from "./small-spam.js";
import { takePlaces } from "./take-places.js";
import { twinKey } from "./twin-key.js";

/** Those that leave a pool full come last, because short forms share a network. */
export const ATTACKS = [
  rpcFromAWebPage,
  idleSockets,
  openSeedFile,
  takePlaces,
  privateAddresses,
  junkHeaders,
  decodeBomb,
  requestFlood,
  blockBomb,
  oversizedBody,
  rivalBlocks,
  rivalsWithChildren,
  futureChain,
  twinKey,
  falseInvalid,
  emptyBlocks,
  smallSpam,
  poolSquat,
];
