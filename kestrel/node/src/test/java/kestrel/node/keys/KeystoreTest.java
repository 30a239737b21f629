package kestrel.node.keys;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.files.DurableFiles;
import kestrel.node.config.Config;
import kestrel.protocol.OperatorError;
import kestrel.signer.KeyFile;
import kestrel.signer.Signer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeystoreTest {
  private static final byte[] FIRST = Hash.of(new byte[1]).toBytes();
  private static final byte[] SECOND = Hash.of(new byte[2]).toBytes();
  private static final String PLAIN = "seed_file = 'seeds'";
  private static final String ENCRYPTED = "keys = 'keys', password_file = 'password'";

  @TempDir Path folder;

  @Test
  void aSeedFileKeepsEachSeedOnceUntilItIsRemoved() throws IOException {
    keystore(PLAIN).add(List.of(FIRST, SECOND));
    keystore(PLAIN).add(List.of(FIRST));
    assertThat(keystore(PLAIN).seeds()).containsExactly(FIRST, SECOND);
    keystore(PLAIN).remove(List.of(Signer.keyOf(FIRST)));
    assertThat(keystore(PLAIN).keys()).containsExactly(Signer.keyOf(SECOND));
  }

  @Test
  void aSeedFileIsNotChangedWhileAnotherCommandIsChangingIt() throws IOException {
    Keystore keystore = keystore(PLAIN);
    keystore.add(List.of(FIRST));
    try (FileChannel other = FileChannel.open(folder.resolve("seeds.lock"), CREATE, WRITE);
        var _ = other.lock()) {
      assertThatException().isThrownBy(() -> keystore.add(List.of(SECOND)));
      assertThatException().isThrownBy(() -> keystore.remove(List.of(Signer.keyOf(FIRST))));
    }
    assertThat(keystore.seeds()).containsExactly(FIRST);
  }

  @Test
  void aSeedFileThatOthersCanReadIsRefused() throws IOException {
    keystore(PLAIN).add(List.of(FIRST));
    Files.setPosixFilePermissions(
        folder.resolve("seeds"), PosixFilePermissions.fromString("rw-r-----"));
    assertThatThrownBy(keystore(PLAIN)::seeds).hasMessageContaining("chmod 600");
  }

  @Test
  void aMalformedSeedIsNotQuoted() throws IOException {
    Keystore keystore = keystore(PLAIN);
    String almost = Hex.encode(FIRST).substring(0, 60);
    assertThatThrownBy(() -> keystore.parse(almost, "input"))
        .isInstanceOf(OperatorError.class)
        .hasMessageNotContaining(almost);
  }

  @Test
  void anEncryptedKeyIsListedWithoutItsPasswordAndUsedOnlyWithIt() throws IOException {
    Key key = Signer.keyOf(FIRST);
    DurableFiles.writePrivate(folder.resolve("password"), "right\n");
    keystore(ENCRYPTED).add(List.of(FIRST));
    String file = Files.readString(folder.resolve("keys/" + key + ".pem"));
    assertThat(keystore(ENCRYPTED).parse(file, "input")).containsExactly(FIRST);

    DurableFiles.writePrivate(folder.resolve("password"), "wrong\n");
    Keystore locked = keystore(ENCRYPTED);
    assertThat(locked.isEncrypted(key)).isTrue();
    assertThatThrownBy(locked::seeds).hasMessageContaining("the password is wrong");
    assertThatThrownBy(() -> locked.add(List.of(SECOND)))
        .hasMessageContaining("the password is wrong");
    locked.remove(List.of(key));
    assertThat(locked.keys()).isEmpty();
  }

  @Test
  void aSeedFileKeepsItsComments() throws IOException {
    String typed = "\uFEFF# ours\n\n  " + Hex.encode(FIRST) + " # the first\n";
    DurableFiles.writePrivate(folder.resolve("seeds"), typed.replace("\n", "\r\n"));
    keystore(PLAIN).add(List.of(FIRST, SECOND));
    assertThat(keystore(PLAIN).seeds()).containsExactly(FIRST, SECOND);
    keystore(PLAIN).remove(List.of(Signer.keyOf(SECOND)));
    assertThat(Files.readString(folder.resolve("seeds"))).isEqualTo(typed);
  }

  @Test
  void anImportTakesEveryKeyOfAFileOrFails() throws IOException {
    DurableFiles.writePrivate(folder.resolve("password"), "right");
    char[] password = "right".toCharArray();
    String both = KeyFile.encrypt(FIRST, password) + KeyFile.encrypt(SECOND, password);
    Keystore keystore = keystore(ENCRYPTED);
    assertThat(keystore.parse(both, "input")).containsExactly(FIRST, SECOND);
    assertThatThrownBy(() -> keystore.parse(both.substring(0, both.length() - 60), "input"))
        .hasMessageContaining("damaged");
    assertThatThrownBy(() -> keystore.parse(both + Hex.encode(FIRST), "input"))
        .hasMessageContaining("apart");
    assertThatThrownBy(() -> keystore.parse("", "input")).hasMessageContaining("no key");
  }

  @Test
  void aByteOrderMarkIsNoPartOfAPasswordButWhatItSealedStillOpens() throws IOException {
    DurableFiles.writePrivate(folder.resolve("password"), "\uFEFFright\r\n");
    for (String password : List.of("right", "\uFEFFright")) {
      String key = KeyFile.encrypt(FIRST, password.toCharArray());
      assertThat(keystore(ENCRYPTED).parse(key, "input")).containsExactly(FIRST);
    }
  }

  @Test
  void aConfigurationWithNoPlaceForKeysTakesNone() throws IOException {
    assertThatThrownBy(keystore("")::prepareToAdd).hasMessageContaining("set validator.keys");
  }

  private Keystore keystore(String settings) throws IOException {
    String text = "genesis = 'genesis.bin'\ndata = 'data'\nvalidator = { " + settings + " }";
    return new Keystore(
        Config.read(Files.writeString(folder.resolve("node.toml"), text), Map.of()));
  }
}
