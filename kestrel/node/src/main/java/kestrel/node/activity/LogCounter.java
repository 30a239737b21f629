package kestrel.node.activity;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.util.concurrent.atomic.LongAdder;
import kestrel.protocol.OutOfMemory;

/**
 * Counts the process's warnings and errors, so that an exception that is only logged still shows in
 * the metrics. Logback makes it, as {@code logback.xml} says.
 */
public final class LogCounter extends UnsynchronizedAppenderBase<ILoggingEvent> {
  static final LongAdder WARNINGS = new LongAdder();
  static final LongAdder ERRORS = new LongAdder();

  @Override
  protected void append(ILoggingEvent line) {
    // A library may log that, and carry on.
    if (line.getThrowableProxy() instanceof ThrowableProxy thrown) {
      OutOfMemory.escalate(thrown.getThrowable());
    }
    if (line.getLevel().equals(Level.ERROR)) {
      ERRORS.increment();
    } else if (line.getLevel().equals(Level.WARN)) {
      WARNINGS.increment();
    }
  }
}
