package kestrel.txpool;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import kestrel.chain.NonceIndex;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.execution.TransactionName;
import kestrel.execution.Validity;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import org.jspecify.annotations.Nullable;

/** A chain whose state is only nonces, and whose transactions are a sender, a nonce and a tip. */
public final class ToyChain implements TransactionValidator {
  public final Header genesis =
      Header.genesis(ChainParams.preset(0, 6000), new ValidatorSet(List.of(account(0))), Hash.ZERO);
  public final Set<Integer> broke = new HashSet<>();

  /** These were signed for a block that has lost. */
  public final Set<Transaction> orphaned = new HashSet<>();

  /** An upgrade has made these unreadable. */
  public final Set<Transaction> malformed = new HashSet<>();

  /** Their senders cannot pay their tips. */
  public final Set<Transaction> tooDear = new HashSet<>();

  public final Map<Transaction, Long> weights = new HashMap<>();

  /** Whether the program can name transactions. */
  public boolean hasNames = true;

  /** Added to each tip, as the shipped program does once the price has changed. */
  public long date;

  public long lastBlock = Validity.Valid.NO_EXPIRY;

  private final Map<Hash, long[]> noncesAt = new HashMap<>(Map.of(genesis.hash(), new long[128]));
  private final Map<Hash, Block> blocks = new HashMap<>();
  private long slot;

  public static Key account(int sender) {
    byte[] bytes = new byte[Key.BYTES];
    bytes[0] = (byte) sender;
    return Key.fromBytes(bytes);
  }

  public static Transaction sentBy(int sender, int nonce, int tip) {
    return sentBy(sender, nonce, tip, 3);
  }

  public static Transaction sentBy(int sender, int nonce, int tip, int length) {
    byte[] content = new byte[length];
    content[length - 3] = (byte) sender;
    content[length - 2] = (byte) nonce;
    content[length - 1] = (byte) tip;
    return Transaction.ofContent(content);
  }

  /** In the usual layout (X7), with an era of 64 blocks. */
  public static Transaction bornAt(long birth, int sender, int nonce) {
    return bornAt(birth, sender, nonce, 0);
  }

  public static Transaction bornAt(long birth, int sender, int nonce, int tip) {
    byte[] content = new byte[106];
    content[0] = (byte) 0x84;
    ByteBuffer.wrap(content)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putShort(99, (short) (birth % 64 * 16 + 5));
    content[103] = (byte) sender;
    content[104] = (byte) nonce;
    content[105] = (byte) tip;
    return Transaction.ofContent(content);
  }

  public Block child(Header parent, Transaction... transactions) {
    long[] nonces = nonces(parent).clone();
    for (Transaction transaction : transactions) {
      nonces[fields(transaction)[0]]++;
    }
    Body body = new Body(List.of(transactions));
    Header header =
        new UnsealedHeader(
                parent.hash(), parent.number() + 1, Hash.ZERO, body.root(), ++slot, 0, null)
            .seal(Signature.fromBytes(new byte[Signature.BYTES]));
    noncesAt.put(header.hash(), nonces);
    blocks.put(header.hash(), new Block(header, body));
    return new Block(header, body);
  }

  @Override
  public Validity validate(Header at, Transaction transaction) {
    byte[] bytes = fields(transaction);
    int sender = bytes[0];
    long accountNonce = nonces(at)[sender];
    if (malformed.contains(transaction)) {
      return new Validity.Refused("malformed");
    }
    if (broke.contains(sender) || bytes[1] < accountNonce) {
      return new Validity.Refused(broke.contains(sender) ? "fee" : "stale");
    }
    if (tooDear.contains(transaction)) {
      return new Validity.Refused("fee");
    }
    if (at.number() == lastBlock || orphaned.contains(transaction)) {
      return new Validity.Refused("signature");
    }
    return new Validity.Valid(account(sender), bytes[1], accountNonce, date + bytes[2], lastBlock);
  }

  @Override
  public OptionalLong nonce(Header at, Key account) {
    return OptionalLong.of(
        account.equals(account(account.toBytes()[0])) ? nonces(at)[account.toBytes()[0]] : 0);
  }

  /** Each unit of a toy tip is enough to replace, up to 16. */
  @Override
  public List<@Nullable TransactionName> names(Header at, List<Transaction> transactions) {
    return transactions.stream()
        .map(ToyChain::fields)
        .<@Nullable TransactionName>map(bytes ->
            hasNames
                ? new TransactionName(account(bytes[0]), bytes[1], bytes[2] * Tips.MIN_RAISE)
                : null)
        .toList();
  }

  @Override
  public List<Long> weights(Header at, List<Transaction> transactions) {
    return transactions.stream().map(each -> weights.getOrDefault(each, 0L)).toList();
  }

  public NonceIndex.Use use(Key sender, long nonce, Header finalized) {
    for (Block block = blocks.get(finalized.hash());
        hasNames && block != null;
        block = blocks.get(block.header().parentHash())) {
      for (Transaction each : block.body().transactions()) {
        if (sender.equals(account(fields(each)[0])) && nonce == fields(each)[1]) {
          return new NonceIndex.By(each.hash(), block.header(), 0);
        }
      }
    }
    return new NonceIndex.Forgotten();
  }

  private static byte[] fields(Transaction transaction) {
    byte[] bytes = transaction.encode();
    return Arrays.copyOfRange(bytes, bytes.length - 3, bytes.length);
  }

  private long[] nonces(Header at) {
    return Objects.requireNonNull(noncesAt.get(at.hash()));
  }
}
