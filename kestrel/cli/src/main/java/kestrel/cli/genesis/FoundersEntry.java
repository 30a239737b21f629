package kestrel.cli.genesis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.Objects;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.node.config.TomlTable;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.Address;
import kestrel.signer.Signer;
import kestrel.wallet.AccountKey;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.StringNode;

/**
 * A voting key's request for a seat in a network's first set. Its signature shows that somebody
 * holds the key, and that nobody has changed the account on the way. The account does not sign, so
 * its key can stay offline.
 *
 * @param address where other founders may dial its node, if it says
 */
public record FoundersEntry(
    String network, String name, Key key, Key account, @Nullable Address address) {

  /** The text of a signed entry's file. */
  public static String signed(
      byte[] votingSeed, String network, String name, Key account, @Nullable Address address) {
    FoundersEntry entry =
        new FoundersEntry(network, name, Signer.keyOf(votingSeed), account, address);
    return "# A founding validator. This holds no secret, and any change spoils its signature.\n"
        + line("network", network)
        + line("name", name)
        + line("key", entry.key)
        + line("account", account)
        + (address == null ? "" : line("address", address))
        + line("signature", Hex.encode(AccountKey.signEntry(votingSeed, entry.terms()).toBytes()));
  }

  /** Refuses one whose signature is not good. */
  public static FoundersEntry read(Path file) {
    TomlTable table = TomlTable.read(file, "entry");
    FoundersEntry entry =
        new FoundersEntry(
            table.value("network", Fields::name),
            table.value("name", Fields::name),
            table.key("key"),
            table.value("account", Fields::account),
            table.optionalAddress("address"));
    String signature = table.text("signature");
    table.refuseUnknown();
    if (!signature.matches("0x\\p{XDigit}{128}")
        || !entry.key.verifies(
            AccountKey.entryMessage(entry.terms()), Signature.fromBytes(Hex.decode(signature)))) {
      throw table.wrong(
          "signature",
          "does not match: the entry was changed or cut short. Its owner must run kestrel genesis entry again");
    }
    return entry;
  }

  private byte[] terms() {
    return new ScaleWriter()
        .bytes(network.getBytes(UTF_8))
        .bytes(name.getBytes(UTF_8))
        .key(account)
        .bytes(Objects.toString(address, "").getBytes(UTF_8))
        .toBytes();
  }

  /** JSON's quoting is also TOML's. */
  private static String line(String field, Object value) {
    return field + " = " + StringNode.valueOf(value.toString()) + "\n";
  }
}
