package dev.pmesh.local.kafka;

import static net.bytebuddy.matcher.ElementMatchers.named;

import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.controller.ControllerRequestContext;

/**
 * Lets an adapter change a topic's settings only to keep its records from expiring, as a changelog
 * needs. An ACL allows all changes or none. Public for the code that it puts into Kafka.
 */
public final class SettingsHook {
  private static final Map.Entry<OpType, String> UNLIMITED = Map.entry(OpType.SET, "-1");
  private static final Map<String, Map.Entry<OpType, String>> ALLOWED =
      Map.of(
          TopicConfig.RETENTION_MS_CONFIG,
          UNLIMITED,
          TopicConfig.RETENTION_BYTES_CONFIG,
          UNLIMITED);

  private SettingsHook() {}

  static void install() {
    KafkaClasses kafka = new KafkaClasses();
    kafka.define(
        ControllerRequestContext.class,
        kafka
            .edit("org.apache.kafka.controller.QuorumController")
            .visit(Advice.to(Change.class).on(named("incrementalAlterConfigs")))
            .visit(Advice.to(Replace.class).on(named("legacyAlterConfigs"))));
  }

  /** For the hook. */
  public static void checkChanges(
      ControllerRequestContext request, Map<ConfigResource, Map<String, ?>> changes) {
    if (!changes.values().stream()
        .allMatch(topic -> ALLOWED.entrySet().containsAll(topic.entrySet()))) {
      refuseAdapters(request);
    }
  }

  /** For the hook. */
  public static void refuseAdapters(ControllerRequestContext request) {
    if (Principals.isAdapter(request.principal())) {
      throw new TopicAuthorizationException(
          "a service may only keep a changelog from expiring. Change other settings as an operator");
    }
  }

  private static final class Change {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.Argument(0) ControllerRequestContext request,
        @Advice.Argument(1) Map<ConfigResource, Map<String, ?>> changes) {
      checkChanges(request, changes);
    }
  }

  /** Kafka's older call resets every setting that it does not name. */
  private static final class Replace {
    @Advice.OnMethodEnter
    static void enter(@Advice.Argument(0) ControllerRequestContext request) {
      refuseAdapters(request);
    }
  }
}
