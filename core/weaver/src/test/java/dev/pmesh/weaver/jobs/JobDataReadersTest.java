package dev.pmesh.weaver.jobs;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quartz.JobDataMap;
import org.quartz.JobKey;
import org.quartz.Scheduler;
import org.quartz.impl.DirectSchedulerFactory;

@Timeout(60)
class JobDataReadersTest extends MeshFixture {
  /** Each has a category of its name, since the label of the jobs' data never falls. */
  private static final Map<String, BiConsumer<JobDataMap, String>> WRITES =
      Map.of(
          "put", (data, secret) -> data.put("value", secret),
          "key", (data, secret) -> data.put(secret, (Object) null),
          "replaced", (data, secret) -> data.replaceAll((key, old) -> secret),
          "wrapped", (data, secret) -> data.getWrappedMap().put("value", secret));

  @AutoClose("shutdown")
  private Scheduler quartz;

  @Test
  void whoeverReadsWhatAJobWroteHasItsLabel() throws Exception {
    mesh.apply(
        POLICY.replace(
            "categories:",
            WRITES.keySet().stream()
                .map(name -> "\n  " + name + ": {owner: privacy, allow: [matchmaking]}")
                .collect(joining("", "categories:", ""))));
    DirectSchedulerFactory.getInstance().createVolatileScheduler(1);
    quartz = DirectSchedulerFactory.getInstance().getScheduler();
    quartz.start();
    for (String way : WRITES.keySet()) {
      JobKey job = JobDataTest.add(quartz, "a text").getKey();
      Label label = mesh.label(way);
      run(
          job,
          data -> {
            Zone.current().join(label, "a test");
            WRITES.get(way).accept(data, "read as " + way);
          });
      // It begins only once the first run's data is stored.
      run(job, data -> {});

      assertGains(way, false, () -> JobDataTest.add(quartz, "another"));
      assertGains(way, true, () -> quartz.getJobDetail(job).getJobDataMap().getString("value"));
      JobDataMap any = new JobDataMap();
      assertGains(way, true, () -> any.getString("value"));
    }
  }

  private void assertGains(String category, boolean expected, Step step) throws Exception {
    request(
        () -> {
          step.run();
          assertThat(sendTo("ranker").contains(category)).as(category).isEqualTo(expected);
        });
  }

  private void run(JobKey job, Consumer<JobDataMap> work) throws Exception {
    Semaphore ended = new Semaphore(0);
    quartz.setJobFactory(
        (fired, same) ->
            context -> {
              try (var scope = enforcer.enter("home")) {
                work.accept(context.getJobDetail().getJobDataMap());
              }
              ended.release();
            });
    quartz.triggerJob(job);
    ended.acquire();
  }
}
