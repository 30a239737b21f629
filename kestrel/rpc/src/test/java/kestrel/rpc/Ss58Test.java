package kestrel.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import kestrel.crypto.Key;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Ss58Test {
  /** As polkadot.js writes them. */
  @ParameterizedTest
  @CsvSource({
    "d43593c715fdd31c61141abd04a99fd6822c8558854ccde39a5684e7a56da27d, 5GrwvaEF5zXb26Fz9rcQpDWS57CtERHpNehXCPcNoHGKutQY",
    "0000000000000000000000000000000000000000000000000000000000000000, 5C4hrfjw9DjXZTzV3MwzrrAr9P1MJhSrvWGWqi1eSuyUpnhM",
    "ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff, 5HrN7fHLXWcFiXPwwtq2EkSGns9eMt5P7SpeTPewumZy6ftb"
  })
  void anAddressIsWrittenAndReadAsWalletsDo(String hex, String address) {
    Key key = Key.fromHex("0x" + hex);
    assertThat(Ss58.of(key)).isEqualTo(address);
    assertThat(Ss58.account(address)).isEqualTo(key);
  }

  @Test
  void aMistypedAddressOrAnotherNetworksIsRefused() {
    assertThatThrownBy(() -> Ss58.account("5GrwvaEF5zXb26Fz9rcQpDWS57CtERHpNehXCPcNoHGKutQZ"))
        .hasMessageContaining("checksum");
    assertThatThrownBy(() -> Ss58.account("15oF4uVJwmo4TdGW7VfQxNLavjCXviqxT9S1MgbjMNHr6Sp5"))
        .hasMessageContaining("prefix");
    assertThatThrownBy(() -> Ss58.account("z".repeat(48))).hasMessageContaining("prefix");
  }
}
