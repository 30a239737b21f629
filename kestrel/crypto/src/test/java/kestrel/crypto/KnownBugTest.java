package kestrel.crypto;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class KnownBugTest {
  @Test
  void theNamedAssertionSkipsTheTest() {
    assertThatThrownBy(() -> judge("is late", new AssertionError("the alarm is late")))
        .isNotInstanceOf(AssertionError.class)
        .hasMessage("known bug a: the alarm is late");
  }

  @Test
  void anotherAssertionFailsIt() {
    AssertionError other = new AssertionError("a key signed twice");

    assertThatThrownBy(() -> judge("is late", other)).isSameAs(other);
    assertThatThrownBy(() -> judge("", other)).isSameAs(other);
  }

  @Test
  void aCrashFailsItWhateverItSays() {
    Exception crash = new IllegalStateException("the alarm is late");

    assertThatThrownBy(() -> judge("is late", crash)).isSameAs(crash);
  }

  private static void judge(String failsWith, Throwable failure) throws Throwable {
    Executable test =
        () -> {
          throw failure;
        };
    KnownBug.ExpectedFailure.run("a", failsWith, test);
  }
}
