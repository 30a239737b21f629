package kestrel.wallet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.HexFormat;
import kestrel.crypto.Blake2b;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleWriter;

/** Where the program keeps things. Each item is one key, or the prefix of a family of keys. */
public enum StorageItem {
  ACCOUNT("26aa394eea5630e07c48ae0c9558cef7b99d880ec681799c0cf30e8886371da9"),
  REAPED_NONCE("26aa394eea5630e07c48ae0c9558cef78b0c1418943b169d04c986128d8bfaf6"),
  BLOCK_HASH("26aa394eea5630e07c48ae0c9558cef7a44704b568d21667356a5a050c118746"),
  NUMBER("26aa394eea5630e07c48ae0c9558cef702a5c1b19ab7a04f536c519aca4983ac"),
  LAST_BLOCK("26aa394eea5630e07c48ae0c9558cef7f14a0235fb533a56819d689bfe4cf36d"),
  EVENTS("26aa394eea5630e07c48ae0c9558cef780d41e5e16056765bc8461851072c9d7"),
  MORE_EVENTS("26aa394eea5630e07c48ae0c9558cef7c874b96bc7ecce46de790548f9f07438"),
  EVENT_PAGES("26aa394eea5630e07c48ae0c9558cef7aaa7fcb6c02c3d37ee5ab9865a10f118"),
  PACE("26aa394eea5630e07c48ae0c9558cef771a225b5e25477759736728ec08e65e8"),
  PARAMS("26aa394eea5630e07c48ae0c9558cef79a6912ecfeb5c6102fecac8201de0a8f"),
  TOTAL_ISSUANCE("c2261276cc9d1f8598ea4b6a74b15c2f57c875e4cff74148e4628f264b974c80"),
  SPONSORED_NONCES("603acca30c35543dae941e4e91d84434c20a534ea128e745456da234cda5e56d"),
  MULTIPLIER("3f1467a096bcd71a5b6a0c8155e20810c301f7fd14cfae58594ab1d1b631fe93"),
  FEE_TOTAL("3f1467a096bcd71a5b6a0c8155e20810f43d6436dec51f09c3b71287a8fc9d48"),
  FEE_TOTALS("3f1467a096bcd71a5b6a0c8155e20810b6e8d33e59707e1e401e3beccb5f223f"),
  USER_DATA("086fd2593b48142cda1860d38435034d7850a498d577ef1b372513343d03aee0"),
  EPOCH_BLOCKS("5f3e4907f716ac89b6347d15ececedca6226c5997b777e95782d1bae5c2f8f42"),
  VALIDATORS("5f3e4907f716ac89b6347d15ececedca88dcde934c658227ee1dfafcd6e16903"),
  VALIDATOR_COUNT("5f3e4907f716ac89b6347d15ececedca138e71612491192d68deab7e6f563fe1"),
  STAKERS("5f3e4907f716ac89b6347d15ececedca83e585bbc5fdcec57219c0dc81ef5ff4"),
  VOTING_KEYS("5f3e4907f716ac89b6347d15ececedca9f99a2ce711f3a31b2fc05604c93f179"),
  ELECTED("5f3e4907f716ac89b6347d15ececedca695a95f137c9dd8cea012412fe7d816d"),
  MIN_STAKE("5f3e4907f716ac89b6347d15ececedca7f899a1d853a23ed20401ee29d0be14d"),
  STALLED("5f3e4907f716ac89b6347d15ececedca7ddd013461b72c3004f9c0ca3faf9ebe"),
  PAUSED("5f3e4907f716ac89b6347d15ececedca51d47f736dfc5807b7a3033e859a8dfd"),
  MIX("5f3e4907f716ac89b6347d15ececedca0069b9b1914889ea9e3512d2b51d0a04"),
  COUNCIL("82ee77b80d303881dd76a679995fd15daebd463ed9925c488c112434d61debc0"),
  NOTICE("82ee77b80d303881dd76a679995fd15ddcee47eef65f1bc00ab7a84865da4026"),
  APPROVALS("82ee77b80d303881dd76a679995fd15d3c9c1284130706f5aea0c8b3d4c54d89"),
  UPGRADE_AT("82ee77b80d303881dd76a679995fd15d8fd67ef5ae5bdb5ba4cc9d6b38da65dc"),
  HIGHEST_VERSION("82ee77b80d303881dd76a679995fd15df5be5b558964e25df14f2ff7f7d66857"),
  CHUNKS("82ee77b80d303881dd76a679995fd15d737485130cb0c317722077c82dfd0ea9"),
  CODE(HexFormat.of().formatHex(":code".getBytes(US_ASCII))),
  NEXT_CODE(HexFormat.of().formatHex(":code:next".getBytes(US_ASCII)));

  /** How many of its ancestors' hashes a block's state holds. */
  public static final int KEPT_BLOCK_HASHES = 4096;

  private final byte[] prefix;

  StorageItem(String hex) {
    this.prefix = HexFormat.of().parseHex(hex);
  }

  public byte[] key() {
    return prefix.clone();
  }

  public static byte[] account(Key account) {
    return ACCOUNT.hashed(account);
  }

  public static byte[] reapedNonce(Key account) {
    return REAPED_NONCE.hashed(account);
  }

  public static byte[] sponsoredNonce(Key signer) {
    return SPONSORED_NONCES.hashed(signer);
  }

  public static byte[] chunk(int index) {
    return CHUNKS.start().u8(index).toBytes();
  }

  public static byte[] blockHash(long number) {
    return BLOCK_HASH.start().u32(number).toBytes();
  }

  /** Pages count from 1, after {@link #EVENTS}. */
  public static byte[] moreEvents(long page) {
    return MORE_EVENTS.start().u32(page).toBytes();
  }

  public static byte[] userData(Key owner, byte[] key) {
    return USER_DATA.start().key(owner).bytes(key).toBytes();
  }

  /** The prefix of all that an account has stored. */
  public static byte[] userData(Key owner) {
    return USER_DATA.start().key(owner).toBytes();
  }

  public static byte[] staker(Key account) {
    return STAKERS.hashed(account);
  }

  public static byte[] approval(Key member) {
    return APPROVALS.hashed(member);
  }

  public static byte[] votingKey(Key key) {
    return VOTING_KEYS.hashed(key);
  }

  private byte[] hashed(Key account) {
    byte[] bytes = account.toBytes();
    return start().raw(Blake2b.digest(16, bytes)).raw(bytes).toBytes();
  }

  private ScaleWriter start() {
    return new ScaleWriter(80).raw(prefix);
  }
}
