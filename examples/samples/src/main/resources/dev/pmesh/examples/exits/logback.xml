<configuration>
  <appender name="file" class="ch.qos.logback.core.FileAppender">
    <file>${LOG_DIR}/app.log</file>
    <encoder><pattern>%level %msg%n</pattern></encoder>
  </appender>
  <appender name="guarded" class="dev.pmesh.exits.GuardedAppender">
    <sink>analytics-log</sink>
    <appender-ref ref="file"/>
  </appender>
  <root level="warn"><appender-ref ref="guarded"/></root>
</configuration>
