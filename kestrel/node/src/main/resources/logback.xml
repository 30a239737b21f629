<configuration>
  <!-- Standard output belongs to commands that answer there, such as `conform`. -->
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- A message may quote a stranger, who must not be able to begin a line of its own. -->
      <pattern>%date{yyyy-MM-dd HH:mm:ss.SSS} %-5level %replace(%message){'[\x00-\x1f\x7f-\x9f]', '?'}%n</pattern>
    </encoder>
  </appender>
  <appender name="counter" class="kestrel.node.activity.LogCounter"/>
  <logger name="io.netty" level="WARN"/>
  <!-- It warns of every peer that is dropped for not reading. -->
  <logger name="io.netty.handler.ssl.SslHandler" level="ERROR"/>
  <root level="${KESTREL_LOG:-INFO}">
    <appender-ref ref="console"/>
    <appender-ref ref="counter"/>
  </root>
</configuration>
