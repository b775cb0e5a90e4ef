package dev.pmesh.weaver.jobs;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;

/**
 * Runs each of RabbitMQ's deliveries in a zone. The socket's guard has given the whole process the
 * label of all that the broker was sent.
 */
@AutoService(Weaving.class)
public final class RabbitListeners implements Weaving {
  private static final String ROUTE = "listener";

  @Override
  public void declare(Weaver weaver) {
    weaver.adviseIfPresent(
        "com.rabbitmq.client.impl.ConsumerDispatcher",
        named("executeUnlessShuttingDown"),
        Dispatch.class);
    weaver.adviseIfPresent(
        "org.springframework.amqp.rabbit.listener.AbstractMessageListenerContainer",
        named("executeListener"),
        Listen.class);
  }

  private static Job delivery() {
    return Job.begin(Custody.peek(), ROUTE, Label.PUBLIC);
  }

  static final class Dispatch {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static Runnable enter(@Advice.Argument(0) Runnable callback) {
      return () -> {
        try (Job job = delivery()) {
          callback.run();
        }
      };
    }
  }

  static final class Listen extends Job.Around {
    @Advice.OnMethodEnter(inline = false)
    static Object enter() {
      return delivery();
    }
  }
}
