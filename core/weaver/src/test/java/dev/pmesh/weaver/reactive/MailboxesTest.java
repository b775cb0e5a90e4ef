package dev.pmesh.weaver.reactive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.weaver.MeshFixture;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.eventbus.DeliveryOptions;
import io.vertx.core.eventbus.MessageCodec;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.japi.pf.ReceiveBuilder;
import org.junit.jupiter.api.Test;
import org.quartz.Job;
import org.quartz.JobBuilder;
import org.quartz.JobDetail;
import org.quartz.Scheduler;
import org.quartz.TriggerBuilder;
import org.quartz.impl.StdSchedulerFactory;

class MailboxesTest extends MeshFixture {
  private final BlockingQueue<Object> got = new LinkedBlockingQueue<>();

  private void assertTakesOnlySealedData(Consumer<Object> send) throws Exception {
    send.accept("weather");
    assertThat(got.take()).isEqualTo("weather");
    request(
        () -> {
          String faith = readReligion();
          assertThatThrownBy(() -> send.accept(faith)).hasMessageContaining("Sealed.of");
          send.accept(Sealed.of(faith));
        });
    assertRaises(() -> assertThat(((Sealed<?>) got.take()).open()).isEqualTo("a faith"));
  }

  @Test
  void anActor() throws Exception {
    ActorSystem system = ActorSystem.create();
    AbstractActor.Receive collect = ReceiveBuilder.create().matchAny(got::add).build();
    ActorRef actor =
        system.actorOf(
            Props.create(
                AbstractActor.class,
                () ->
                    new AbstractActor() {
                      @Override
                      public Receive createReceive() {
                        return collect;
                      }
                    }));
    assertTakesOnlySealedData(message -> actor.tell(message, ActorRef.noSender()));
    system.terminate();
  }

  @Test
  void vertxsFutures() throws Exception {
    Promise<String> faith = Promise.promise();
    Promise<String> weather = Promise.promise();
    request(() -> faith.complete(readReligion()));
    request(() -> weather.complete("rain"));
    assertRaises(faith.future()::result);
    assertRaises(() -> faith.future().onSuccess(value -> assertHoldsReligion()));
    assertRaises(() -> faith.future().map(String::length));
    assertDoesNotRaise(weather.future()::result);
  }

  @Test
  void anEventBus() throws Exception {
    Vertx vertx = Vertx.vertx();
    vertx.eventBus().registerCodec(new AsItIs()).consumer("views", view -> got.add(view.body()));
    DeliveryOptions local = new DeliveryOptions().setCodecName("as it is");
    assertTakesOnlySealedData(message -> vertx.eventBus().publish("views", message, local));
    vertx.close().await();
  }

  @Test
  void aQuartzJobHasTheLabelOfJobData() throws Exception {
    Scheduler quartz = StdSchedulerFactory.getDefaultScheduler();
    Job job = context -> got.add(Custody.current().label().covers(religion));
    quartz.setJobFactory((fired, same) -> job);
    quartz.start();
    for (boolean sealed : List.of(true, false)) {
      request(
          () -> {
            String faith = readReligion();
            JobDetail detail = JobBuilder.newJob(Job.class).build();
            detail.getJobDataMap().put("faith", sealed ? Sealed.of(faith) : faith);
            quartz.scheduleJob(detail, TriggerBuilder.newTrigger().startNow().build());
          });
      assertThat(got.take()).isEqualTo(!sealed);
    }
    quartz.shutdown();
  }

  private static final class AsItIs implements MessageCodec<Object, Object> {
    @Override
    public void encodeToWire(Buffer buffer, Object message) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Object decodeFromWire(int position, Buffer buffer) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Object transform(Object message) {
      return message;
    }

    @Override
    public String name() {
      return "as it is";
    }

    @Override
    public byte systemCodecID() {
      return -1;
    }
  }
}
