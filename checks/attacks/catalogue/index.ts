import { blockBomb } from "./block-bomb.js";
import { costlyBlocks } from "./costly-blocks.js";
import { costlyPrograms } from "./costly-programs.js";
import { deepTrie } from "./deep-trie.js";
import { decodeBomb } from "./decode-bomb.js";
import { emptyBlocks } from "./empty-blocks.js";
import { falseInvalid } from "./false-invalid.js";
import { flashStake } from "./flash-stake.js";
import { foreignEvidence } from "./foreign-evidence.js";
import { forgedHistory } from "./forged-history.js";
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
import { silentSeats } from "./silent-seats.js";
import { smallSpam } from "./small-spam.js";
import { stolenKey } from "./stolen-key.js";
import { takePlaces } from "./take-places.js";
import { twinKey } from "./twin-key.js";

/** Short forms share a network, so those that leave a pool or the seats full come last on theirs. */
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
  foreignEvidence,
  forgedHistory,
  stolenKey,
  flashStake,
  silentSeats,
  costlyBlocks,
  deepTrie,
  costlyPrograms,
];
