package kestrel.crypto;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/**
 * Marks a test that shows an open bug, by its name in the README. If the assertion that it names
 * fails, the test counts as skipped. Any other assertion or exception fails it. It is in this
 * module because every other can use this one's fixtures.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.ExpectedFailure.class)
public @interface KnownBug {
  String value();

  /** Words that only the expected assertion's message has, such as its description. */
  String failsWith();

  final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<@Nullable Void> test,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      KnownBug mark = call.getExecutable().getAnnotation(KnownBug.class);
      context.publishReportEntry("known bug", mark.value());
      run(mark.value(), mark.failsWith(), test::proceed);
    }

    static void run(String bug, String failsWith, Executable test) throws Throwable {
      try {
        test.execute();
      } catch (AssertionError shown) {
        if (failsWith.isBlank() || !String.valueOf(shown.getMessage()).contains(failsWith)) {
          throw shown;
        }
        Assumptions.abort("known bug " + bug + ": " + shown.getMessage());
      }
      System.out.println("Known bug " + bug + " did not show. If it is mended, remove the mark.");
    }
  }
}
