package kestrel.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.joran.spi.JoranException;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import kestrel.node.activity.LogAllowance;
import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;

class StrangersInTheLogTest {
  private long nowMillis;

  @Test
  void aLineThatComesTooOftenIsLeftOutUntilTimeHasPassed() {
    LogAllowance allowance = new LogAllowance(() -> nowMillis);
    Stream<Level> flood = Stream.generate(() -> allowance.take(Level.WARN)).limit(10_000);
    assertThat(flood).filteredOn(Level.WARN::equals).hasSize(LogAllowance.BURST_LINES);

    nowMillis += 1000 * LogAllowance.SECONDS_PER_LINE;
    assertThat(allowance.take(Level.WARN)).isEqualTo(Level.WARN);
    assertThat(allowance.take(Level.WARN)).isEqualTo(Level.DEBUG);
  }

  @Test
  void textThatAStrangerChoseCannotBeginALineOrSteerATerminal() throws JoranException {
    LoggerContext logging = new LoggerContext();
    JoranConfigurator settings = new JoranConfigurator();
    settings.setContext(logging);
    settings.doConfigure(LogAllowance.class.getResource("/logback.xml"));
    var console =
        (OutputStreamAppender<ILoggingEvent>) logging.getLogger("ROOT").getAppender("console");
    LoggingEvent event = new LoggingEvent();
    event.setLevel(ch.qos.logback.classic.Level.WARN);
    event.setMessage("Refused x\r\nINFO Finalized\033[2J");

    assertThat(new String(console.getEncoder().encode(event), StandardCharsets.UTF_8))
        .endsWith("Refused x??INFO Finalized?[2J\n");
  }
}
