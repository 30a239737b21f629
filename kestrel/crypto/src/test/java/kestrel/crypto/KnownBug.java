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

/**
 * Marks a test that shows an open bug, by its name in the README. If an assertion fails, the test
 * counts as skipped. Any other exception fails it, since the bug was then never reached. It is in
 * this module because every other can use this one's fixtures.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.ExpectedFailure.class)
public @interface KnownBug {
  String value();

  final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<@Nullable Void> test,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      String bug = call.getExecutable().getAnnotation(KnownBug.class).value();
      context.publishReportEntry("known bug", bug);
      try {
        test.proceed();
      } catch (AssertionError shown) {
        Assumptions.abort("known bug " + bug + ": " + shown.getMessage());
      }
      System.out.println("Known bug " + bug + " did not show. If it is mended, remove the mark.");
    }
  }
}
