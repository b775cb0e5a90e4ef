<!-- Injected faults would fill the log with warnings. A replay prints its own trace. -->
<configuration>
  <root level="OFF"/>
</configuration>
