package kestrel.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletionException;
import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;
import kestrel.store.api.UnknownState;
import org.junit.jupiter.api.Test;

class ActivityTest {
  private final Activity activity = new Activity();

  @Test
  void aLocalFaultMetByAReadIsRemembered() {
    activity.readFailed(new CompletionException(new LocalFault("a row is missing")));
    assertThat(activity.hasMetLocalFault()).isTrue();
  }

  @Test
  void aStateThatIsMerelyGoneIsNoFault() {
    activity.readFailed(new UnknownState(Hash.ZERO));
    activity.readFailed(new IllegalStateException());
    assertThat(activity.hasMetLocalFault()).isFalse();
  }
}
