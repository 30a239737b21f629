package kestrel.node.activity;

import kestrel.protocol.block.Header;
import org.slf4j.Logger;
import org.slf4j.spi.LoggingEventBuilder;

/** Gives a line about a block the fields that a collector of JSON logs can search by. */
public final class BlockLog {
  private BlockLog() {}

  public static LoggingEventBuilder about(Header block, Logger log) {
    return log.atInfo()
        .addKeyValue("number", block.number())
        .addKeyValue("hash", block.hash())
        .addKeyValue("slot", block.slot());
  }
}
