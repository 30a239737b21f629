package kestrel.cli;

import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.scale.ScaleReader;
import kestrel.rpc.Ss58;
import kestrel.wallet.AccountState;
import kestrel.wallet.Amounts;
import kestrel.wallet.LastBlock;
import kestrel.wallet.Registration;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;

/** What {@code kestrel validator status} prints. */
record StakerStatus(RemoteBlock block, Key account) {
  List<String> lines() throws InterruptedException {
    BigInteger free =
        block
            .read(StorageItem.account(account))
            .map(AccountState::decode)
            .map(AccountState::free)
            .orElse(BigInteger.ZERO);
    BigInteger least =
        block
            .read(StorageItem.MIN_STAKE, Amounts::readU128)
            .orElse(BigInteger.valueOf(Amounts.MINIMUM_STAKE));
    Staker staker = block.read(StorageItem.staker(account)).map(Staker::decode).orElse(null);
    BigInteger stake = staker == null ? BigInteger.ZERO : staker.stake();
    String token = block.token();
    List<String> lines = new ArrayList<>();
    lines.add("Account     " + account);
    lines.add("Address     " + Ss58.of(account));
    lines.add("Free        " + Amounts.format(free, token));
    lines.add(
        "Stake       %s (the least that may stand is %s)"
            .formatted(Amounts.format(stake, token), Amounts.format(least, token)));
    if (staker != null && staker.incident() != 0) {
      lines.add(
          "Slashed     " + Amounts.format(staker.slashed(), token) + " so far, for signing twice");
    }
    if (staker == null) {
      lines.add("Standing    none: bond, and then register a voting key");
    } else if (staker.key().equals(Staker.NO_KEY)) {
      lines.add("Standing    " + withoutKey(staker));
    } else {
      long seen =
          Registration.decode(block.read(StorageItem.votingKey(staker.key())).orElseThrow()).seen();
      lines.add("Voting key  " + staker.key());
      lines.add("Reported    " + (seen == 0 ? "never" : "block " + seen));
      lines.add("Standing    " + withKey(staker, seen));
    }
    lines.add("As of       finalized block " + block.number() + nextElection());
    lines.add("--offline   " + SendOptions.termsOf(account, block.node()));
    return lines;
  }

  private String withKey(Staker staker, long seen) throws InterruptedException {
    if (isIn(StorageItem.VALIDATORS, staker.key())) {
      return "validating";
    }
    if (isIn(StorageItem.ELECTED, staker.key())) {
      return "elected: this key serves from the next epoch, and any old one until then";
    }
    if (staker.seated()) {
      return "rotating: the old key holds the seat, so keep both running";
    }
    return seen == 0 || block.number() > seen + 2 * block.epochBlocks()
        ? "not seen: a node that runs this key reports within an epoch"
        : "queued: the greatest stakes get seats, a few at each election";
  }

  String withoutKey(Staker staker) throws InterruptedException {
    if (staker.freeAt() == Staker.SERVING) {
      return "leaving: keep the node running until the lock starts";
    }
    long slot =
        block
            .read(StorageItem.LAST_BLOCK.key())
            .map(LastBlock::decode)
            .map(LastBlock::slot)
            .orElse(0L);
    long paused = block.read(StorageItem.PAUSED, ScaleReader::u64).orElse(0L);
    if (staker.isFreeAt(slot, paused)) {
      return "free: withdraw" + (staker.incident() == 0 ? ", or register a voting key" : "");
    }
    long until = staker.freeAt() + paused;
    return "locked until slot "
        + until
        + block
            .read(StorageItem.PARAMS, ChainParams::read)
            .map(params -> ", at " + Instant.ofEpochMilli(params.slotStartMillis(until)))
            .orElse("");
  }

  private String nextElection() throws InterruptedException {
    long epoch = block.epochBlocks();
    return epoch == 0
        ? "; this chain holds no elections"
        : "; the next election is in block " + (block.number() / epoch + 1) * epoch;
  }

  private boolean isIn(StorageItem set, Key key) throws InterruptedException {
    return block.read(set, in -> in.list(ScaleReader::key)).orElse(List.of()).contains(key);
  }
}
