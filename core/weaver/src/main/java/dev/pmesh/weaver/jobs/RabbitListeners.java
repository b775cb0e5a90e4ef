package dev.pmesh.weaver.jobs;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.internal.carry.Running;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;

/**
 * Runs each of RabbitMQ's deliveries in a zone. The socket's guard has given the whole process the
 * label of all that the broker was sent.
 */
@AutoService(Weaving.class)
public final class RabbitListeners implements Weaving {
  private static final String ROUTE = "listener";
  private static final Duration POLL = Duration.ofMillis(50);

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
    Enforcer enforcer = Running.enforcer();
    if (enforcer != null) {
      awaitLeave(enforcer);
    }
    return Job.begin(Custody.peek(), ROUTE, Label.PUBLIC);
  }

  /**
   * The client fetches ahead, so the policy may have changed since the socket's check. To skip the
   * message would lose it, as the broker may take it for delivered.
   *
   * @throws FlowException if the enforcer closes or the thread is interrupted first
   */
  private static void awaitLeave(Enforcer enforcer) {
    Gate gate = enforcer.gate();
    while (!Exits.isPublic(ofMessages(gate))) {
      Denial denial = gate.tryCheck(ofMessages(gate), gate.self(), Qualifier.ROUTE.name(ROUTE), "");
      if (denial == null) {
        return;
      }
      do {
        if (Running.enforcer() != enforcer || Thread.currentThread().isInterrupted()) {
          throw Exits.outcome(denial);
        }
        LockSupport.parkNanos(POLL.toNanos());
      } while (gate.hasLostLease()
          || !gate.letsThrough(gate.lastPolicy(), ofMessages(gate), gate.self()));
    }
  }

  private static Label ofMessages(Gate gate) {
    return gate.floor().join(gate.lastPolicy().source(Qualifier.ROUTE, ROUTE).orElse(Label.PUBLIC));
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
