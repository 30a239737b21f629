<!-- For `run` with its json-logs flag; otherwise logback.xml applies. -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder class="ch.qos.logback.classic.encoder.JsonEncoder">
      <withFormattedMessage>true</withFormattedMessage>
      <withMessage>false</withMessage>
      <withArguments>false</withArguments>
      <withContext>false</withContext>
      <withMDC>false</withMDC>
      <withNanoseconds>false</withNanoseconds>
      <withSequenceNumber>false</withSequenceNumber>
    </encoder>
  </appender>
  <appender name="counter" class="kestrel.node.activity.LogCounter"/>
  <logger name="io.netty" level="WARN"/>
  <root level="${KESTREL_LOG:-INFO}">
    <appender-ref ref="console"/>
    <appender-ref ref="counter"/>
  </root>
</configuration>
